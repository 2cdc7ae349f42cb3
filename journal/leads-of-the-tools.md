# What became of the leads about the tools and outside formats?

Two outside tests, of the operator's tools and of real work, ended with things that they had seen once or only read. Each was then tried on the program, by hand or by the test that is named.

| lead | result |
|---|---|
| A restore for the service fails as documented | Showed in two ways. [Fixed](bugs/bug-a-restore-for-the-service-could-not-be-read.md). The package still makes no folder, since a kit's folder would be moved into it |
| `FALSE` in `register.csv` blocks `charter revoke` | No longer shows |
| `provision` founds a "Direct message" | Refused, with its cell |
| A name of 70 four-byte letters fails the kit | No longer shows |
| An old folder that is copied over an upgraded one | Both releases refuse it, and this one runs on it with nothing lost. With the folder moved away first, as the guide says, both run |
| Under the unit, an `identity` elsewhere is read-only | Shows on a read-only mount. The node runs; with a passphrase file and a plain identity it stops, and says why. The guide now has the unit's setting. Not run under systemd |
| `ProtectHome` hides a passphrase file | The error names the file. The guide now says so |
| `identity lock` as root | [Fixed](bugs/bug-small-faults-of-the-tools.md) |
| A lost kit can't be made again | Showed. [There is now a way](bugs/bug-a-lost-kit-could-not-be-made-again.md) |
| The keys of a gate and a desk in a backup | [Fixed](bugs/bug-keys-that-were-shut-out-came-back.md) |
| `desk joins` goes by name | [Fixed](bugs/bug-admit-went-by-a-groups-name.md) |
| Paired phones through an upgrade | Held: the tests in `upgrades` demand the token of each release's folder |
| `map atak --package`, `mail write` and `--identity` make parents | They don't. `--data` still does, since the default folder and existing scripts need that |
| `charter certify` signs a revoked card | Refused |
| .ods and .xls from real programs | Held. Five sheets as LibreOffice 7.4 saves them in three formats: hidden rows and columns, a struck name, and conditional formats that strike and that don't. Excel was not run |
| A stick with FAT | A backup and its restore held, on fusefat |
| Real power cuts | Not tried. The tests cut writes in a shim |
| Six forms of position are refused | Showed. [Fixed](bugs/bug-small-things-of-typed-input.md) |
| The command line takes no minutes, letters or grid | No longer shows: one table holds both readers |
| `group add` counts a card twice | [Fixed](bugs/bug-small-faults-of-the-tools.md) |
| Two rows that differ in Phone only are one person | Showed, and for Officer too. [Fixed](bugs/bug-small-things-of-typed-input.md) |
| Someone alone is not on their own map | Showed. [Fixed](bugs/bug-someone-alone-was-not-on-their-own-map.md) |
| A `--data` that begins with `file:` | No longer shows |
| U+202E reaches the terminal; a PDF is called a voice note | [Fixed](bugs/bug-small-things-of-typed-input.md) |
| A removed feeder's markers pass for current | Showed. [Fixed](bugs/bug-a-removed-feeder-gave-old-markers.md) |
| The feed refuses TLS 1.2 | Showed. [Fixed](bugs/bug-the-feed-refused-tls-1-2.md) |
| Its package displaces a TAK server's certificates | Not by ATAK's source: where a server is set up already, `ImportCertSort.java` ties the general certificates to the new connection alone. ATAK was not run |
