#!/usr/bin/env bash
# Builds the Android app, after fetching what that needs. It runs on x86-64 Debian.
#
#     android/build.sh KEYSTORE    makes out/tidewater.apk, signed with the one key in that keystore
#     android/build.sh --trial     makes target/android/android-trial/tidewater.apk, for the tests: its node is
#                                  slow, and its key is thrown away
#
# It asks for the keystore's password, unless TIDEWATER_KEY_PASSWORD has it. README.md says how to make a key.
set -euo pipefail

if [ "$*" = --trial ]; then
    profile=android-trial
    export TIDEWATER_KEY_PASSWORD=throwaway
elif [ $# = 1 ] && [ -f "$1" ]; then
    profile=android keystore=$(realpath "$1")
    [ -n "${TIDEWATER_KEY_PASSWORD:-}" ] || read -rsp "The password of $1: " TIDEWATER_KEY_PASSWORD
else
    echo "Name the file that has your signing key, or give --trial. See android/README.md." >&2
    exit 2
fi
# No compiler or build script is to see it.
password=$TIDEWATER_KEY_PASSWORD
unset TIDEWATER_KEY_PASSWORD

cd "$(dirname "$0")/.."
source android/tools.sh
made=$work/$profile
sdk=$tools/sdk/usr/share
version=$(sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)

with_password() { PASSWORD=$password "$@"; }

# Android kills a program that makes a call which it does not allow, as a static glibc does at once. musl does not.
build_node() (
    install_cross_tools
    # OpenSSL is optimised whatever the profile, unless it is told.
    [ $profile = android ] || export CFLAGS_aarch64_unknown_linux_musl="-O0 -g0"
    RUSTC_BOOTSTRAP=1 cargo-zigbuild rustc --locked --package tidewater --bin tidewater --target aarch64-unknown-linux-musl \
        --config android/profiles.toml --profile $profile --target-dir "$work/build" -Zbuild-std=std,panic_unwind \
        -- -C link-self-contained=no
    # Android runs only what its installer has unpacked, and that unpacks only what is named as a library.
    install -D "$work/build/aarch64-unknown-linux-musl/$profile/tidewater" "$made/lib/arm64-v8a/libtidewater.so"
)

build_app() {
    local major minor patch
    IFS=. read -r major minor patch <<<"$version"
    aapt2 compile --dir android/res -o "$made/res.zip"
    aapt2 link -I "$sdk/android-framework-res/framework-res.apk" --manifest android/AndroidManifest.xml \
        --version-name "$version" --version-code $((major * 1000000 + minor * 1000 + patch)) \
        --java "$made/java" -o "$made/unsigned.apk" "$made/res.zip"
    # dx takes Java 8, without lambdas.
    javac --release 8 -encoding UTF-8 -Xlint:all,-options -Werror -d "$made/classes" -sourcepath "$made/java" \
        -classpath "$tools/sdk/stubs.jar:$sdk/java/com.android.android-23.jar" android/src/org/tidewater/*/*.java
    java -classpath "$sdk/java/com.android.dx.jar" com.android.dx.command.Main --dex --output="$made/classes.dex" "$made/classes"
}

install_android_packages
rm -rf "$made" && mkdir -p "$made/classes"
if [ $profile = android-trial ]; then
    keystore=$made/key.p12 apk=$made/tidewater.apk
    with_password keytool -genkeypair -keystore "$keystore" -storepass:env PASSWORD -alias trial -keyalg EC -dname CN=trial
else
    apk=out/tidewater.apk
    # A wrong password should not wait for the build.
    with_password keytool -list -keystore "$keystore" -storepass:env PASSWORD >&2
fi
once sdk fetch_sdk
build_app
build_node

(cd "$made" && zip --quiet unsigned.apk classes.dex lib/arm64-v8a/libtidewater.so)
zipalign 4 "$made/unsigned.apk" "$made/aligned.apk"
mkdir -p "$(dirname "$apk")"
with_password apksigner sign --ks "$keystore" --ks-pass env:PASSWORD --v4-signing-enabled false --out "$apk" "$made/aligned.apk"
apksigner verify --print-certs "$apk" | grep SHA-256
sha256sum "$apk"
