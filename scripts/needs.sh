# shellcheck shell=bash
# Installs what a fresh Debian or Ubuntu machine lacks. The other scripts source this file.

missing=()

# need PACKAGES COMMAND...: notes PACKAGES as missing unless COMMAND succeeds.
need() {
    local packages
    read -ra packages <<<"$1"
    "${@:2}" >/dev/null 2>&1 || missing+=("${packages[@]}")
}

as_root() { if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi; }

install_missing() {
    [ ${#missing[@]} -gt 0 ] || return 0
    if ! command -v apt-get >/dev/null; then
        echo "Install your system's equivalent of: ${missing[*]}. Then run this again." >&2
        exit 2
    fi
    local apt=(as_root env DEBIAN_FRONTEND=noninteractive apt-get -y -qq)
    echo "Installing ${missing[*]}" >&2
    "${apt[@]}" update
    "${apt[@]}" install "${missing[@]}"
    missing=()
}

# Rust, and what it takes to build SQLCipher and OpenSSL from source.
install_build_tools() {
    need build-essential command -v cc
    need make command -v make
    need perl perl -MFindBin -MIPC::Cmd -e 1
    install_missing

    local oldest
    oldest=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
    PATH=$PATH:$HOME/.cargo/bin
    has_rust "$oldest" && return
    if ! command -v rustup >/dev/null; then
        # Debian 13 and Ubuntu 24.04 are the first to package rustup.
        missing=(rustup)
        (install_missing) || true
        missing=()
    fi
    if ! command -v rustup >/dev/null ||
        ! rustup toolchain install "$oldest" --profile minimal -c clippy -c rustfmt; then
        echo "Install Rust $oldest or later (see https://rustup.rs), and run this again." >&2
        exit 2
    fi
    export RUSTUP_TOOLCHAIN=$oldest
}

has_rust() {
    local version
    version=$(rustc --version 2>/dev/null) || return 1
    printf '%s\n' "$1" "$(cut -d' ' -f2 <<<"$version")" | sort --version-sort --check=quiet
}

# What the tests need besides. web/test.sh sees to Node.js and Chromium.
install_test_tools() {
    need "python3 python3-venv" python3 -c 'import ensurepip, venv'
    need libfaketime has_faketime
    # The tests on real networks, if they may make their namespaces.
    if unshare -n true 2>/dev/null; then
        need "iproute2 nftables iputils-ping" env PATH="$PATH:/usr/sbin" sh -c 'command -v ip && command -v nft && command -v ping'
        install_missing
        unpack_yggdrasil || echo "Yggdrasil could not be had, so its test will be skipped." >&2
    fi
    install_missing
}

# Installing the package would enable its service, and so put this machine on an overlay network.
unpack_yggdrasil() {
    local folder=$PWD/target/yggdrasil
    PATH=$PATH:/usr/sbin:$folder/usr/sbin:$folder/usr/bin
    command -v yggdrasil >/dev/null && return
    mkdir -p "$folder"
    (cd "$folder" && apt-get -qq download yggdrasil && dpkg-deb --extract ./*.deb .)
}

has_faketime() {
    [ -n "$(find /usr/lib* /usr/local/lib -maxdepth 3 -name libfaketimeMT.so.1)" ]
}
