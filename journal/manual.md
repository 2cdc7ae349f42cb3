# A short manual

**The problem.** The documents had 615 KB, and the glossary about 150 private words. The field guide gave a rare case the same room as the first step, and no page took an operator from nothing to a camp.
The list of known issues mixed bugs with limits that no design avoids.

**What was chosen.** Each fact goes where the person who needs it is already looking.

| what | was | now |
|---|--:|---|
| The manual: the top pages and docs/ | 430 KB | About 90 KB, written anew |
| The protocol | 186 KB | docs/spec/, under 140 KB. The vectors are a data file. Tuning, the waits after a start and the theft analysis are beside their code |
| The field guide's rare cases | | Twelve commands' `--help` and manual pages, which are on the device when there is no internet |
| The API's routes | | The OpenAPI document, whose introduction has the rules that span routes |
| Each attack and each promise's edge, with its test | | READMEs beside those tests |
| The seam, the drill, the verdict and the app's details | | Their own folders' READMEs |
| Each open bug's conditions and test, all runs, all fixes | | [open.md](bugs/open.md), [figures.md](figures.md), [releases.md](releases.md) |

**What this did not do.** Most of the saving is a move, and the project's documents together are no shorter. The specification and the pages beside the code keep the old, dense sentences:
they are exact rules, and a rewrite in other words could have changed one unnoticed.

**Rejected.**

- Counting the evidence in the specification. The catalogue of attacks alone has 99 KB, of which over a third is names of tests. Only dropping claims would have made it fit.
- Naming each bug's test on the page of known issues. That doubles the page, and users have no use for it. `scripts/check_docs.py` keeps the two lists in step instead.
- New names for the pages that stayed. They would have broken links for no gain.
