#!/usr/bin/env bash
# Builds a static program and a Debian package for x86-64 and for arm64, in out/packages, after
# installing the compilers. It runs on x86-64 Debian.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/needs.sh
umask 022

declare -A CPU=([amd64]=x86_64 [arm64]=aarch64)
out=out/packages
work=$(realpath -m "${CARGO_TARGET_DIR:-target}/packages")
version=$(sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)

has_arm_library() { [ -d "$("$1" --print sysroot)/lib/rustlib/aarch64-unknown-linux-gnu" ]; }

# Rust's library for arm64 must come from where the compiler does. Whoever has not run
# `rustup target add aarch64-unknown-linux-gnu` gets both from Debian.
install_compilers() {
    install_build_tools
    need "gcc-aarch64-linux-gnu libc6-dev-arm64-cross" command -v aarch64-linux-gnu-gcc
    if ! has_arm_library rustc; then
        export RUSTC=/usr/bin/rustc
        if ! has_arm_library $RUSTC 2>/dev/null; then
            as_root dpkg --add-architecture arm64
            missing+=(rustc-web libstd-rust-web-dev:arm64)
        fi
    fi
    install_missing
}

compile() {
    CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc \
        CARGO_PROFILE_RELEASE_DEBUG=false CARGO_PROFILE_RELEASE_STRIP=true \
        CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1 \
        RUSTFLAGS="-C target-feature=+crt-static" \
        cargo build --locked --release --package tidewater --target-dir "$work" \
        --target x86_64-unknown-linux-gnu --target aarch64-unknown-linux-gnu
}

# put FILE [MODE]: writes standard input to that file of the package.
put() { install -D -m "${2:-644}" /dev/stdin "$root/$1"; }

package() {
    local arch=$1 root=$work/$1 native=$work/x86_64-unknown-linux-gnu/release/tidewater
    local program=$work/${CPU[$1]}-unknown-linux-gnu/release/tidewater
    install "$program" "$out/tidewater-$arch"

    rm -rf "$root"
    put usr/bin/tidewater 755 <"$program"
    for file in "$target"/share/tidewater/phone/*; do put "usr${file#"$target"}" <"$file"; done
    put lib/systemd/system/tidewater.service <packaging/tidewater.service
    "$native" completions bash | put usr/share/bash-completion/completions/tidewater
    "$native" completions zsh | put usr/share/zsh/vendor-completions/_tidewater
    "$native" completions fish | put usr/share/fish/vendor_completions.d/tidewater.fish
    "$native" manual --out "$root/usr/share/man/man1"
    gzip -9n "$root"/usr/share/man/man1/*
    put usr/share/doc/tidewater/config.toml <packaging/config.toml
    for file in docs/*.md docs/images/*; do put "usr/share/doc/tidewater/${file#docs/}" <"$file"; done
    tail -n +1 LICENSE web/vendor/*/LICENSE | put usr/share/doc/tidewater/copyright
    for script in postinst prerm; do put "DEBIAN/$script" 755 <"packaging/debian/$script"; done
    sed "s/@VERSION@/$version/; s/@ARCH@/$arch/; s/@SIZE@/$(du -sk "$root" | cut -f1)/" \
        packaging/debian/control | put DEBIAN/control
    dpkg-deb --root-owner-group -Zxz --build "$root" "$out/tidewater_${version}_$arch.deb"
}

scripts/build-phone.sh
install_compilers
compile
rm -rf "$out" && mkdir -p "$out"
for arch in "${!CPU[@]}"; do package "$arch"; done
(cd "$out" && sha256sum tidewater* | tee SHA256SUMS)
