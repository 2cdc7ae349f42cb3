# The Android app

**The problem.** Nobody could be woken. A locked phone suspends a web app, and only a push service on the internet wakes one. A service of a native app may run on. But no Android could be had to test on:
Debian has no runtime, emulator or system image. So the design is whatever leaves the least code unrun. **The app has never been installed.**

## The node

| option | outcome |
|---|---|
| The packages' program, static on glibc | Dies at once under Android's filter of system calls. The guest's tests keep that as their control |
| A library, called through JNI | Not tried. It needs the NDK and Rust's library for Android, and nothing at hand could run the result |
| **The same program on musl, as a child process** | Runs on an emulated arm64 kernel under that filter. Android may kill a child, which loses nothing |

## Mobile data

On a Wi-Fi with no internet, Android's rules send whatever names no interface by mobile data. A child does not inherit `bindProcessToNetwork`.

| option | outcome |
|---|---|
| `SO_BINDTODEVICE` | It is root's before Linux 5.7, which many phones predate, and takes one interface |
| Java tells the node which networks are mobile | It is not told of the carrier's private ones, and the phone's own hotspot is no network to it |
| Tell them by their flags | Needs an `ioctl` that no safe library has |
| **`--interfaces`, by the starts of names, and `IP_PKTINFO`** | One flag, and no route. A maker's odd name for Wi-Fi would cut the phone off: that is for a real phone to show |

With Android's rules laid out in a namespace, a node with the flag chats with a neighbour and across a router in both families, and sends no UDP by the mobile link.
The price is that a phone never uses mobile data, even to reach a box that has a public address.

## A relabel

Rust's library gives no time of birth on musl, so the store went by the time of change, which a relabel sets. It now calls `statx` itself, which costs Android 10.
That cures a store that was closed, and the service closes it at a shutdown. It does not cure one that was killed, nor a file system with no times of birth, as f2fs can be.
To trust the inodes alone on a phone would cure those too, and would let a rooted phone's backup pass for the original. A needless wait is the lesser harm.

## Enrolment

A browser finds the desk by its name, and trusts it by a certificate that its owner has installed. The app has neither.

| option | outcome |
|---|---|
| The node calls the desk, on a route of its own | TCP has no `IP_PKTINFO`, so on an older kernel it leaves by mobile data. And the API would dial whatever a request names |
| The WebView calls it | It needs the certificate, and a hole in the page's policy. Android 11 has no multicast DNS |
| **The page keeps its steps, and Java carries them on the Wi-Fi's own sockets** | The desk's code gains a digest of its certificate and up to four addresses: 28 to 44 characters. To the desk and to older pages it is only a longer code |

## The sound

An insistent notification ends when the shade is pulled down, is muted on a silenced phone, and needs a permission. So the service plays a tone on the alarm stream itself.
A full-screen intent was left out: behind the lock it would show nothing, and over it everything. These are from Android's documents, and none was tried.

## The tests

The trial build optimises only the cryptography in Rust. With the other libraries built already, its C and our own crates took 750 processor seconds, once, on a machine at a load of about 70.
A whole cold build was not timed, nor what leaving OpenSSL unoptimised gains by itself.
A release from a fresh clone took 2,970 processor seconds, and has 12.9 MB. It passed the package's checks and the guest's, the latter in 20 processor seconds.

The guest's clock goes by its instructions (`-icount`), so no timeout in it depends on the host's load. Its run of the trial build takes about 100 processor seconds.
Two cures were taken out to see their tests fail: with `statx` refused the relabelled folder is a copy, and without `--interfaces` the phone never enters its group.

**A wrong guess:** that the first list of system calls was all that the program makes. Copying a map died of `copy_file_range`, which Android does allow. Code that the guest does not reach may hold more such calls.
