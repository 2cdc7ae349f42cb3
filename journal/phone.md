# The phone

## The problem

Responders carry phones, and the app ran only in a browser on the node's own Linux machine. `--api` on another address did reach a phone, but
sent the token and every message in the clear, and a page that is not a secure context has no camera, position, clipboard or notifications.
That flag now refuses anything but loopback.

A native app would ring on a locked phone, which a web page can't. It also needs two more toolchains, two stores and real phones to test on,
and we had none of those. So the node stays on Linux, in a pocket, and the phone is its screen.

A phone can now also [run a node of its own](gate.md), for which a team does have one authority.

## What the phone trusts

Only the last of these was built. The others were ruled out by what browsers and phones are known to do, not by trial.

| option | why not, or why |
|---|---|
| Tap through the browser's warning | Chromium registers no service worker on such a page, and it teaches the one habit that defeats TLS |
| A public certificate for a real name | It needs the internet every few weeks, and DNS on every pocket's Wi-Fi |
| One authority for the organisation | Its key would be the server that we don't have, and opens every phone's traffic |
| A self-signed leaf | Phones install only authorities. A leaf that says it is one has a key on the node that can sign for any site |
| An authority on the node, with name constraints | It could follow a change of address, but rests on every phone enforcing a root's constraints |
| **A constrained authority that signs once, and whose key is never written** | Safe on either ground alone |

The price is that a new address, or the end of 790 days, means pairing again. The node refuses to replace a certificate while a phone is paired,
and to make one while its clock says a year before 2026.

**The weak step is the first.** The phone has nothing with which to check the certificate that it downloads, a camera app opens no
certificate out of a QR code, and any script that did the check would come over the same air. So a person compares a fingerprint, and
[the threat model](../crates/tidewater-hostile/README.md#a-paired-phone) says what happens if they don't. That is why there are two codes: the first holds no
secret, and the second is not made until the person has pressed Enter. The plain page is served by the command, so the node itself never speaks in the clear.

Each phone has a token of its own, which can't pair or unpair. Checking tokens alone would leave an unpaired phone's event stream open, so unpairing
ends every TLS connection, and the other phones come back by themselves.

## Out of range

A node that stops closes its connections. A radio just falls silent, and a call into it hangs. The tests' Wi-Fi does the same. Three things follow:

- The worker serves its copy first, and does not try the node and fall back. The node writes a digest of the files into the worker, so an
  upgrade is a new worker, and the page reloads. No test covers that reload.
- The event stream has a heartbeat every 4 s, and after 13 s of silence the page ends all its calls and says so.
- Unsent messages used to live in the page's memory behind a "leave this page?" prompt, which a phone does not show. They now wait in
  the browser's storage with their retry keys, but only while the node is not taking them or the page is out of sight.

The phone keeps no conversation. Reading while out of range would be useful, but then a lost phone would hold what unpairing can't take back.

## Packages

The programs are static against glibc, since Debian has Rust's library for arm64 with glibc and a cross compiler to match. A package can't
contain itself and dpkg does not keep it, so `tidewater share` puts it together again from the installed files. `packaging/test.sh` checks that
the copy installs the same files. The two release builds took 4 min 9 s on ten cores of a busy machine, so that test is `scripts/test.sh packages`, and
is in neither the default run nor CI.

## A wrong guess

The test of notifications failed now and then. We blamed a message that came before the page followed its node, closed that gap, and it still failed once in 16 runs.
The cause was the test's own polling. On a bare page, Chromium lost 13 of 40 notifications from its list when it was asked for the list while one was being shown,
and none of 40 otherwise. The test now waits, and asks once.

## Never tried

A real phone, Safari, a real camera, a real home screen, a locked screen, a real ARM board, and the service under systemd. In particular we have
not seen Android or iOS accept this certificate. Chromium, Firefox, OpenSSL and rustls do. It keeps to the rules that Apple
has published: at most 825 days, the server's purpose, and the address as an alternative name.
