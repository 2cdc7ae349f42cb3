# Trying the documents

A language model that had not seen the project did this trial, by reading only. From the README it was to find the winner rule, follow one message to its reader's screen, and state the promises, figures and limits.
The rule took two links, and the promises one. The message needed a search of the code. No link that it followed was dead.

| stumble | mended by |
|---|---|
| The winner rule lacked its exception for a lead of 2^32 | Stating it |
| `claims.rs` was said to apply the rule, but `Keys::follow` makes the move | Linking both |
| The route calls `Node::send_with`, and not `Node::send` | That name |
| `push.rs` only plans, and nothing led from there to the reader | Links to `spreading.rs` and `Node::receive` |
| The way ended at the inbox, short of the screen | Links to the events and the timeline |
| *Brief*, *seal* and *gate* each had a second meaning | The glossary, and "send gate" in full |
| "The three rules", *thin link* and, in the README, MLS were unexplained | A few words each |
| The README did not say that most targets are missed, or that some figures are from earlier code | One sentence |

Left as it is: [the performance page](../docs/performance.md) says "agreement in ten seconds" for Convergence, though Agreement is another promise.
Not checked: the figures themselves, the waits of 30 s and 2 s, and the bodies of the functions for receipts and fetching.
