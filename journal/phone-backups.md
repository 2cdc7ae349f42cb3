# A phone's backup, and a phone that is lost

## The problem

A browser may erase a page's storage, and Android erases an app's when it is uninstalled. The person then had to be reported lost and enrolled anew, by an officer, and confirmed in each group.
A computer had `tidewater identity backup`, and a phone has no command line.

## What a backup is

| option | why not, or why |
|---|---|
| Leave the secret with colleagues, as the settings are | They would hold what a passphrase alone protects, and could guess at it for ever. An erased phone would not know whom to ask |
| Words to write down | The secret alone finds nobody. The papers, with colleagues' addresses, are too long for that |
| In the browser, WebCrypto in the page | It has no Argon2, so there would be two formats, and the page would hold the secret |
| On Android, Java runs the two commands | More Java that has never run, and other screens than the browser's |
| **The identity file, made and read by two routes** | One format, one dialog, and a backup moves between a browser, the Android app and a computer |

The file's text moved into the API's crate, which both programs have. Each gives its secret by one small trait.

**The routes are off on a computer.** A token can be replaced and a phone unpaired, but a secret can't be taken back. So a bot or a paired phone must not get it, and only the Android app passes `--backups-in-app`.

## Restoring

The node is already running as somebody new when the user taps. To change its identity in place would need every task to start again, which is what a restart does.
So the backup is written beside the identity, the node ends, and the next start erases the store and then takes it. A crash at any point repeats that. It is refused if the new person has a group, a certificate or mail to carry.
From there on it is an ordinary lost disk, with its wait for every member.

## A device that is lost

It showed a strip, above all its messages. Now the app shows one screen and nothing else, and nothing rings, since a notification has the text.
Nothing is erased: a thief with an officer's device can report anyone, and the organisation can overturn that. So this stops whoever picks the phone up, and not someone who reads its files or calls its API. It also needs the device to hear of the report.

## Not tried

A real phone. Argon2 takes 64 MB, which a browser's worker keeps until its next start.
