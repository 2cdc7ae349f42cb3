# shellcheck shell=bash
# Installs what a fresh Debian or Ubuntu machine lacks. The other scripts source this file.

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
target=$(cd "$root" && realpath -m "${CARGO_TARGET_DIR:-target}")
missing=()

# need PACKAGES COMMAND...: notes PACKAGES as missing unless COMMAND succeeds.
need() {
    local packages
    read -ra packages <<<"$1"
    "${@:2}" >/dev/null 2>&1 || missing+=("${packages[@]}")
}

as_root() { if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi; }

apt_get() { as_root env DEBIAN_FRONTEND=noninteractive apt-get -y -qq "$@"; }

install_missing() {
    [ ${#missing[@]} -gt 0 ] || return 0
    if ! command -v apt-get >/dev/null; then
        echo "Install your system's equivalent of: ${missing[*]}. Then run this again." >&2
        exit 2
    fi
    echo "Installing ${missing[*]}" >&2
    apt_get update && apt_get install "$@" "${missing[@]}" || return
    missing=()
}

# Rust, and what it takes to build SQLCipher and OpenSSL from source.
install_build_tools() {
    need build-essential command -v cc
    need ca-certificates test -s /etc/ssl/certs/ca-certificates.crt -o ! -e /etc/debian_version
    need make command -v make
    need perl perl -MFindBin -MIPC::Cmd -e 1
    install_missing

    local oldest
    oldest=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
    PATH=$PATH:$HOME/.cargo/bin
    has_rust "$oldest" || install_rust "$oldest" || true
    has_rust "$oldest" && return
    echo "Install Rust $oldest or later (see https://rustup.rs), and run this again." >&2
    exit 2
}

# install_rust VERSION: gets that version of Rust or a later one.
install_rust() {
    if ! command -v rustup >/dev/null; then
        command -v apt-get >/dev/null && apt_get update || return
        # Debian 12 keeps a recent compiler for its browsers, under another name, among its security
        # updates. Debian 13 and Ubuntu 24.04 have rustup.
        if is_at_least "$1" "$(apt_candidate rustc-web)"; then
            missing=(rustc-web cargo-web rust-web-clippy rustfmt-web)
            install_missing
            return
        fi
        missing=(rustup)
        install_missing || return
    fi
    rustup toolchain install "$1" --profile minimal -c clippy -c rustfmt && export RUSTUP_TOOLCHAIN=$1
}

# What builds the phone's program. It changes PATH, so call it in a shell of its own.
install_phone_tools() {
    install_phone_packages
    if ! has_wasm_library && command -v rustup >/dev/null; then
        rustup target add wasm32-unknown-unknown 2>/dev/null || true
    fi
    if has_wasm_library; then
        :
    elif is_debians_rust; then
        # Debian's ready library is for an older compiler, so this one builds its own.
        export RUSTC_BOOTSTRAP=1 CARGO_UNSTABLE_BUILD_STD=std,panic_abort CARGO_UNSTABLE_BUILD_STD_FEATURES=optimize_for_size
        export CARGO_TARGET_WASM32_UNKNOWN_UNKNOWN_LINKER=wasm-ld-$(rusts_llvm)
    elif command -v micromamba >/dev/null; then
        [ -d "$target/phone/rust/lib/rustlib/wasm32-unknown-unknown" ] ||
            micromamba create --quiet --yes --prefix "$target/phone/rust" --override-channels --channel conda-forge \
                rust=1.96.0 rust-std-wasm32-unknown-unknown=1.96.0
        PATH=$target/phone/rust/bin:$PATH
    else
        echo "The phone's program needs Rust's library for browsers: rustup target add wasm32-unknown-unknown" >&2
        exit 2
    fi
    CC_wasm32_unknown_unknown=$(find_clang)
    AR_wasm32_unknown_unknown=$("$CC_wasm32_unknown_unknown" -print-prog-name=llvm-ar)
    export CC_wasm32_unknown_unknown AR_wasm32_unknown_unknown
}

# The system's part of that. Clang builds SQLite, and Debian 12's usual one is too old.
install_phone_packages() {
    if ! has_clang; then
        if grep -qs bookworm /etc/os-release; then missing+=(clang-19 llvm-19); else missing+=(clang llvm); fi
    fi
    if ! has_wasm_library && is_debians_rust; then
        need "rust-web-src lld-$(rusts_llvm)" dpkg --status rust-web-src "lld-$(rusts_llvm)"
    fi
    install_missing --no-install-recommends
}

find_clang() { command -v clang-19 || command -v clang; }
has_clang() { find_clang >/dev/null && command -v "$("$(find_clang)" -print-prog-name=llvm-ar)" >/dev/null; }
has_wasm_library() { [ -d "$(rustc --print sysroot)/lib/rustlib/wasm32-unknown-unknown" ]; }
is_debians_rust() { [ "$(rustc --print sysroot)" = /usr ] && dpkg --status rustc-web &>/dev/null; }
rusts_llvm() { rustc --version --verbose | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p'; }

# The program that writes the JavaScript around the phone's. It must be of just the version in Cargo.lock.
install_wasm_bindgen() {
    local version
    version=$(sed -n '/^name = "wasm-bindgen"$/ { n; s/version = "\(.*\)"/\1/p }' "$root/Cargo.lock")
    [ "$("$target/phone/tools/bin/wasm-bindgen" --version 2>/dev/null)" = "wasm-bindgen $version" ] ||
        env -u CARGO_TARGET_DIR CARGO_PROFILE_DEV_DEBUG=false cargo install --locked --quiet --debug \
            --root "$target/phone/tools" --bin wasm-bindgen "wasm-bindgen-cli@$version"
}

apt_candidate() { LC_ALL=C apt-cache policy "$1" | sed -n 's/^ *Candidate: \([0-9]\)/\1/p'; }

has_rust() { command -v cargo >/dev/null && is_at_least "$1" "$(rustc --version 2>/dev/null | cut -d' ' -f2)"; }

# is_at_least OLDEST VERSION
is_at_least() { [ -n "$2" ] && printf '%s\n' "$1" "$2" | sort --version-sort --check=quiet; }

# What the tests of real nodes need besides.
install_test_tools() {
    need_venv
    need libfaketime has_faketime
    need openssl command -v openssl
    # The tests on real networks, if they may make their namespaces.
    if unshare -n true 2>/dev/null; then
        need "iproute2 nftables iputils-ping" env PATH="$PATH:/usr/sbin" sh -c 'command -v ip && command -v nft && command -v ping'
        install_missing
        unpack_yggdrasil || echo "Yggdrasil could not be had, so its test will be skipped." >&2
    fi
    install_missing
}

# Node.js, and the packages that web/package-lock.json pins.
install_web_packages() {
    need "nodejs npm" command -v npm
    install_missing || return
    # Playwright and ESLint refuse the Node.js 18 of Debian 12 and Ubuntu 24.04, so npm fetches a later one.
    if ! is_at_least 20.19 "$(node -p process.versions.node)"; then
        [ -x "$target/node/node_modules/.bin/node" ] || npm install --silent --prefix "$target/node" node@20
        PATH=$target/node/node_modules/.bin:$PATH
    fi
    (cd "$root/web" && { [ node_modules/.package-lock.json -nt package-lock.json ] || npm ci --silent; })
}

install_browsers() {
    need chromium command -v "${CHROMIUM:-chromium}"
    need firefox-esr command -v "${FIREFOX:-$(command -v firefox-esr || echo firefox)}"
    need libnss3-tools command -v certutil
    install_missing
    install_web_packages
}

install_nextest() {
    local oldest=0.9.143
    PATH=$target/nextest-program/bin:$PATH
    is_at_least $oldest "$(cargo-nextest --version 2>/dev/null | awk 'NR == 1 { print $2 }')" && return
    env -u CARGO_TARGET_DIR cargo install --locked --quiet --root "$target/nextest-program" cargo-nextest@$oldest
}

need_venv() { need "python3 python3-venv" python3 -c 'import ensurepip, venv'; }

# install_python_packages FOLDER PACKAGE...: a virtual environment of that name in the target folder.
install_python_packages() {
    local venv=$target/$1
    [ "$(cat "$venv/installed" 2>/dev/null)" != "${*:2}" ] || return 0
    need_venv
    install_missing && python3 -m venv "$venv" &&
        "$venv/bin/pip" install --quiet --disable-pip-version-check "${@:2}" &&
        echo "${*:2}" >"$venv/installed"
}

# Installing the package would enable its service, and so put this machine on an overlay network.
unpack_yggdrasil() {
    local folder=$target/yggdrasil
    PATH=$PATH:/usr/sbin:$folder/usr/sbin:$folder/usr/bin
    command -v yggdrasil >/dev/null && return
    mkdir -p "$folder"
    (cd "$folder" && apt-get -qq download yggdrasil && dpkg-deb --extract ./*.deb .)
}

has_faketime() {
    [ -n "$(find /usr/lib* /usr/local/lib -maxdepth 3 -name libfaketimeMT.so.1)" ]
}
