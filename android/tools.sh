# shellcheck shell=bash
# Fetches what pins.txt lists into target/android/tools. It changes none of the machine's package sources.
# The other scripts here source this file, from the repository's root.

source scripts/needs.sh

work=$target/android
tools=$work/tools

# The packages that the machine's own release has.
install_android_packages() {
    need default-jdk-headless command -v javac
    need aapt command -v aapt2
    need apksigner command -v apksigner
    need zipalign command -v zipalign
    need zip command -v zip
    need xz-utils command -v xz
    need debian-archive-keyring test -e /usr/share/keyrings/debian-archive-keyring.gpg
    need_venv
    install_missing --no-install-recommends
}

install_android_test_packages() {
    need dexdump command -v dexdump
    need unzip command -v unzip
    need cpio command -v cpio
    need shellcheck command -v shellcheck
    need libandroid-json-org-java dpkg --status libandroid-json-org-java
    install_android_packages
}

# pinned NAME COLUMN: 1 is its source, 3 its version and 4 its checksum.
pinned() { awk -v name="$1" -v column="$2" '$2 == name { print $column }' android/pins.txt; }

# once NAME COMMAND...: runs the command in an empty folder of that name, unless it has run with these pins.
once() {
    local folder=$tools/$1 stamp
    stamp=$(cat android/{pins.txt,stubs.py} | sha256sum)
    [ "$(cat "$folder/stamp" 2>/dev/null)" != "$stamp" ] || return 0
    rm -rf "$folder" && mkdir -p "$folder"
    "${@:2}" "$folder"
    echo "$stamp" >"$folder/stamp"
}

# apt_of RELEASE FOLDER ARGUMENT...: apt-get for that release on arm64, with a state of its own, run in FOLDER.
apt_of() (
    # shellcheck disable=SC2016 # The format is apt's own.
    mirror=${DEBIAN_MIRROR:-$(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' | head -1)}
    [ -n "$mirror" ] || { echo "Run apt-get update, or name a mirror of Debian in DEBIAN_MIRROR." >&2 && exit 2; }
    state=$2/apt/$1
    options=(-qq -o "Dir::State=$state" -o "Dir::Cache=$state" -o "Dir::Etc::sourcelist=$state/sources"
        -o Dir::Etc::sourceparts=- -o Dir::State::status=/dev/null -o APT::Sandbox::User=root -o Acquire::Retries=3
        -o APT::Architecture=arm64 -o APT::Architectures::=arm64 -o Acquire::Languages=none)
    if [ ! -d "$state" ]; then
        mkdir -p "$state/lists/partial"
        for kind in deb deb-src; do
            echo "$kind [arch=arm64 signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $1 main"
        done >"$state/sources"
        apt-get "${options[@]}" update
    fi
    cd "$2" && apt-get "${options[@]}" "${@:3}"
)

# check_sum NAME FILE
check_sum() { echo "$(pinned "$1" 4)  $2" | sha256sum --check --quiet; }

# download NAME FOLDER
download() {
    apt_of "$(pinned "$1" 1)" "$2" download "$1=$(pinned "$1" 3)" || return
    check_sum "$1" "$2/$1"_*.deb || exit 1
}

fetch_sdk() {
    local name base=android-platform-frameworks-base
    for name in dalvik-exchange libandroid-23-java android-framework-res; do
        download $name "$1"
        dpkg-deb --extract "$1/$name"_*.deb "$1"
    done
    apt_of trixie "$1" source --download-only "$base=$(pinned $base 3)" >/dev/null
    check_sum $base "$1/$base"_*.orig.tar.xz
    tar --extract --occurrence --directory "$1" --file "$1/$base"_*.orig.tar.xz ./core/api/current.txt
    python3 android/stubs.py "$1/core/api/current.txt" "$1/stubs.jar"
    rm -r "$1"/{apt,*.deb,"$base"_*}
}

fetch_zig() {
    python3 -m venv "$1"
    awk '$1 == "pip" { print $2 "==" $3 " --hash=sha256:" $4 }' android/pins.txt >"$1/requirements.txt"
    "$1/bin/pip" install --quiet --disable-pip-version-check --require-hashes --requirement "$1/requirements.txt"
}

fetch_rust() {
    local name
    micromamba create --quiet --yes --prefix "$1/env" --override-channels --channel conda-forge \
        "rust=$(pinned rust 3)" "rust-src=$(pinned rust-src 3)"
    for name in rust rust-src; do
        grep -q "$(pinned $name 4)" "$1/env/conda-meta/$name"-[0-9]*.json ||
            { echo "$name does not have the checksum in pins.txt." >&2 && exit 1; }
    done
}

has_rust_source() { [ -d "$(rustc --print sysroot)/lib/rustlib/src/rust/library" ]; }

# What builds the node. Rust's library for musl is built too, since few sources have it ready. It changes PATH.
install_cross_tools() {
    install_build_tools
    once zig fetch_zig
    PATH=$tools/zig/bin:$PATH
    export CARGO_ZIGBUILD_PYTHON_PATH=$tools/zig/bin/python ZIG_GLOBAL_CACHE_DIR=$work/zig-cache
    if has_rust_source; then
        :
    elif command -v micromamba >/dev/null; then
        once rust fetch_rust
        PATH=$tools/rust/env/bin:$PATH
    elif is_debians_rust; then
        need rust-web-src false
        install_missing --no-install-recommends
    else
        rustup component add rust-src
    fi
}

fetch_guest() {
    local kernel
    kernel=$(awk '$2 ~ /^linux-image/ { print $2 }' android/pins.txt)
    download busybox-static "$1" || apt_of trixie "$1" download busybox-static
    if ! download "$kernel" "$1"; then
        apt_of trixie "$1" download linux-image-arm64-16k
        apt_of trixie "$1" download "$(dpkg-deb --field "$1"/linux-image-arm64-16k_*.deb Depends | cut -d' ' -f1)"
    fi
    dpkg-deb --extract "$1"/busybox-static_*.deb "$1"
    dpkg-deb --fsys-tarfile "$1"/linux-image-[0-9]*.deb | tar --extract --directory "$1" ./boot
    rm -r "$1"/{apt,*.deb}
}

# Installing it would remove a backported qemu-utils. So it is unpacked, with the libraries that the machine lacks.
fetch_qemu() {
    local package
    mkdir "$1/partial"
    apt-get -y -qq install --download-only --reinstall --no-install-recommends -o Debug::NoLocking=true \
        -o "Dir::Cache::archives=$1" -o APT::Sandbox::User=root qemu-system-arm
    for package in "$1"/*.deb; do dpkg-deb --extract "$package" "$1"; done
    rm "$1"/*.deb
}

# qemu ARGUMENT...
qemu() {
    LD_LIBRARY_PATH=$tools/qemu/usr/lib/x86_64-linux-gnu:$tools/qemu/lib/x86_64-linux-gnu \
        timeout 3000 "$tools/qemu/usr/bin/qemu-system-aarch64" "$@"
}
