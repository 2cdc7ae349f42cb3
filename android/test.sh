#!/usr/bin/env bash
# Tests the Android app as far as that can be done without Android, after installing what the tests need.
#
#     android/test.sh [STEP...]    shell, build, apk, guest and jvm; the default is all
#
# TIDEWATER_BIN names a folder that already holds a native program, and APK another package than the trial one.
set -euo pipefail
cd "$(dirname "$0")/.."
source android/tools.sh

apk=${APK:-$work/android-trial/tidewater.apk}
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

# expect WHAT COMMAND...
expect() { if "${@:2}"; then echo "ok $1"; else echo "FAILED $1" && return 1; fi; }

step_shell() { expect "the scripts pass ShellCheck" shellcheck --external-sources android/*.sh android/tests/*.sh; }

step_build() { nice android/build.sh --trial; }

has_each_component() {
    local name names
    names=$(grep -o 'android:name([^)]*)="\.[A-Za-z]*' "$scratch/manifest" | cut -d'"' -f2)
    for name in ${names:?}; do grep -q "Class descriptor.*Lorg/tidewater/app/${name#.};" "$scratch/dex" || return; done
}

# A WebView shows the page only those methods whose annotation is kept for the run.
has_the_pages_bridge() {
    diff <(grep -B1 'VISIBILITY_RUNTIME Landroid/webkit/JavascriptInterface' "$scratch/dex" | grep -o "'.*'" | tr -d "'" | sort) \
        <(sed -n 's/^ \* @property {.*} \([a-zA-Z]*\).*/\1/p' web/js/android/bridge.js | sort | grep .)
}

may_use_the_local_network() {
    grep -q ACCESS_LOCAL_NETWORK "$scratch/badging" ||
        [ "$(sed -n "s/^targetSdkVersion:'\(.*\)'/\1/p" "$scratch/badging")" -lt 37 ]
}

step_apk() {
    aapt2 dump badging "$apk" >"$scratch/badging" 2>/dev/null
    aapt2 dump xmltree --file AndroidManifest.xml "$apk" >"$scratch/manifest"
    dexdump -a "$apk" >"$scratch/dex"
    expect "the APK is signed" apksigner verify "$apk"
    expect "it is aligned" zipalign -c 4 "$apk"
    expect "its resources are not compressed, as Android 11 demands" grep -q 'Stored .* resources.arsc' <(unzip -v "$apk")
    expect "its code is well formed" dexdump -c "$apk"
    expect "it has each class that its manifest names" has_each_component
    expect "it has just the bridge that the page calls" has_the_pages_bridge
    expect "it needs Android 11, which allows statx" grep -qx "sdkVersion:'30'" "$scratch/badging"
    expect "it may use the local network" may_use_the_local_network
    expect "its node is for arm64" grep -qx "native-code: 'arm64-v8a'" "$scratch/badging"
    expect "its node is unpacked, so that it may be run" grep -q 'extractNativeLibs([^)]*)=true' "$scratch/manifest"
    expect "its folder is in no backup" grep -q 'allowBackup([^)]*)=false' "$scratch/manifest"
    expect "its service is for a connected device" grep -q 'foregroundServiceType([^)]*)=0x00000010' "$scratch/manifest"
    for permission in WAKE_LOCK REQUEST_IGNORE_BATTERY_OPTIMIZATIONS RECEIVE_BOOT_COMPLETED FOREGROUND_SERVICE_CONNECTED_DEVICE; do
        expect "it asks for $permission" grep -q "android.permission.$permission'" "$scratch/badging"
    done
}

# The node from the APK, on a real arm64 kernel with 16 KB pages. With -icount the guest's clock goes by its
# instructions, and skips its waits, so a busy machine only makes the run longer.
step_guest() {
    local guest=$scratch/guest
    once guest fetch_guest
    once qemu fetch_qemu
    once zig fetch_zig
    mkdir -p "$guest"/{bin,proc,dev,tmp}
    unzip -p "$apk" lib/arm64-v8a/libtidewater.so | install /dev/stdin "$guest/tidewater"
    install "$tools/guest/usr/bin/busybox" "$guest/bin"
    install android/tests/guest.sh "$guest/init"
    install android/tests/calls.txt "$guest"
    install web/tests/maps/green.pmtiles "$guest/map.pmtiles"
    ZIG_GLOBAL_CACHE_DIR=$work/zig-cache "$tools/zig/bin/python" -m ziglang cc -std=c23 -O2 -Wall -Wextra -Werror \
        -target aarch64-linux-musl -static android/tests/sandbox.c -o "$guest/sandbox"
    chmod -R a+rX "$guest"
    (cd "$guest" && find . | cpio --quiet --create --format newc) >"$guest.cpio"
    qemu -M virt -cpu cortex-a76 -icount shift=0,sleep=off -rtc clock=vm -m 1024 -nic none -display none -serial stdio \
        -monitor none -no-reboot -kernel "$tools"/guest/boot/vmlinuz-* -initrd "$guest.cpio" \
        -append "console=ttyAMA0 quiet panic=-1" </dev/null | tee "$guest.log"
    grep -q '^The guest has passed' "$guest.log"
}

step_jvm() {
    local json=/usr/share/java/json-android.jar
    [ -n "${TIDEWATER_BIN:-}" ] || cargo build --locked --quiet --workspace --bins
    javac -encoding UTF-8 -Xlint:all -Werror -classpath $json -d "$scratch/classes" android/src/org/tidewater/node/*.java android/tests/*.java
    # A desk opens only if it has a program for browsers, which no test here asks it for.
    touch "$scratch"/{node.js,node_bg.wasm}.gz
    TIDEWATER_PHONE_PROGRAM=$scratch java -classpath "$json:$scratch/classes" NodeTest "${TIDEWATER_BIN:-$target/debug}/tidewater" "$scratch"
}

[ $# -gt 0 ] || set -- shell build apk guest jvm
install_android_test_packages
for step; do "step_$step" | tee -a "$scratch/results"; done
echo "android: $(grep -c '^ok ' "$scratch/results") passed, 0 failed"
