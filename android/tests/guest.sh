#!/bin/busybox sh
# shellcheck shell=dash disable=SC2317
# The first process of the arm64 machine that ../test.sh boots. It has no network card: all is on its own loopback.
# Each test goes on from the one before, so the first failure ends the run.
/bin/busybox --install -s /bin
mount -t proc none /proc && mount -t devtmpfs none /dev && mount -t tmpfs none /tmp
ip link set lo up && ip link set lo multicast on && ip address add 10.0.0.1/24 dev lo
cd /tmp || exit
export NO_COLOR=1 TMPDIR=/tmp

caged() { /sandbox /calls.txt "$@"; }
tw() { caged /tidewater --data "$@"; }
pid_of() { grep -o '"pid": *[0-9]*' "$1/api.json" | tr -dc 0-9; }
get() { wget -qO- --header "Authorization: Bearer $(cat "$1/api-token")" "$(grep -o 'http://[0-9.:]*' "$1/api.json")$2"; }
# gives NODE PATH TEXT
gives() { get "$1" "$2" | grep -qF "$3"; }

eventually() {
    for _ in $(seq 300); do
        if "$@"; then return; fi
        sleep 1
    done
    echo "It never came about that: $*"
    return 1
}

# start NODE PORT
start() {
    rm -f "$1.link"
    tw "$1" node --listen "[::]:$2" --api 127.0.0.1:0 --interfaces lo --sleeps >"$1.link" 2>>"$1.log" &
    eventually grep -qs '^http' "$1.link"
}

stop() {
    pid=$(pid_of "$1")
    kill "-$2" "$pid"
    eventually test ! -e "/proc/$pid"
}

pages_have_16_kb() { grep -m1 -q 'KernelPageSize: *16 kB' /proc/self/smaps; }

a_static_glibc_program_is_killed_as_on_android() { caged /bin/busybox true | grep -q '^SIGSYS'; }

the_node_starts_and_serves_the_app() {
    start base 4001
    start boat 4002
    tw base name Base
    tw boat name Boat
    gives boat / '<html'
}

it_finds_its_address_and_subnet_without_watching_the_links() {
    eventually grep -q 'they are polled' boat.log
    gives boat /v1/me/address '"addresses":["10.0.0.1:4002"]'
    gives boat /v1/me/address '"subnets":["10.0.0.0/24"]'
}

it_finds_who_is_nearby() { eventually gives boat /v1/nearby '"Base"'; }

it_follows_a_new_address() {
    ip address add 10.0.1.1/24 dev lo
    eventually gives boat /v1/me/address 10.0.1.1:4002
    ip address del 10.0.1.1/24 dev lo
    eventually gives boat /v1/me/address '"addresses":["10.0.0.1:4002"]'
}

an_order_with_a_photo_arrives_and_rings() {
    tw base group create River
    tw base group add River "$(tw boat card)"
    eventually gives boat /v1/groups River
    tw boat group accept River
    head -c 200000 /dev/urandom >photo
    tw base send River "The bridge is out" --acknowledge everyone --file photo
    eventually gives boat /v1/alarms '"text":"The bridge is out"'
    order=$(get boat /v1/alarms | sed 's/.*"id":"\([0-9a-f]*\)".*/\1/')
    tw boat fetch River "$order" --out fetched
    cmp photo fetched
}

chat_goes_on_after_a_refresh() {
    tw base group refresh River
    tw boat send River "Under the new key"
    eventually gives base /v1/events "Under the new key"
}

mail_and_the_log_are_written() {
    tw base mail write stick.mail
    tw boat mail load stick.mail
    tw base log --format csv | grep -q "The bridge is out"
}

the_doctor_knows_this_machines_address() {
    tw boat doctor >doctor.txt || true
    grep 10.0.0.1:4002 doctor.txt
    if grep -e 'no network link' -e SIGSYS doctor.txt; then return 1; fi
}

a_map_is_copied_where_it_may_not_be_linked() {
    printf 'Name,Groups\nAna,Boats\nBen,Boats\n' >people.csv
    caged /tidewater provision people.csv --out kit --map /map.pmtiles
    cmp /map.pmtiles kit/0002-ben/map.pmtiles
}

a_kill_loses_nothing() {
    stop boat KILL
    tw base send River "While you were dead" --urgent
    start boat 4002
    eventually gives boat /v1/alarms "While you were dead"
    gives boat /v1/alarms "The bridge is out"
}

# A node that takes its folder for a copy deletes the keys of its feed, and draws a new token.
a_relabel_is_not_taken_for_a_restore() {
    stop boat TERM
    touch boat/atak.json
    token=$(cat boat/api-token)
    chmod -R go-rwx boat
    start boat 4002
    test -e boat/atak.json
    test "$token" = "$(cat boat/api-token)"
}

a_copy_still_is() {
    stop boat TERM
    mv boat original
    cp -a original boat
    start boat 4002
    test ! -e boat/atak.json
    test "$token" != "$(cat boat/api-token)"
}

no_node_has_made_a_forbidden_call() {
    stop boat TERM
    stop base TERM
    if grep SIGSYS ./*.link; then return 1; fi
}

(
    set -eu
    for test in pages_have_16_kb a_static_glibc_program_is_killed_as_on_android the_node_starts_and_serves_the_app \
        it_finds_its_address_and_subnet_without_watching_the_links it_finds_who_is_nearby it_follows_a_new_address \
        an_order_with_a_photo_arrives_and_rings chat_goes_on_after_a_refresh mail_and_the_log_are_written \
        the_doctor_knows_this_machines_address a_map_is_copied_where_it_may_not_be_linked a_kill_loses_nothing \
        a_relabel_is_not_taken_for_a_restore a_copy_still_is no_node_has_made_a_forbidden_call; do
        echo "$test" >test.txt
        "$test" >output.txt 2>&1
        echo "ok $test"
    done
    rm test.txt
)
if [ -e test.txt ]; then
    echo "FAILED $(cat test.txt)"
    tail -n 30 output.txt ./*.link ./*.log
    # The kernel has noted the number of each forbidden call.
    dmesg | grep syscall=
else
    echo "The guest has passed."
fi
poweroff -f
