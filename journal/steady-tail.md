# The tail of steady chat

**These changes to the network are [not merged](network-combined.md).**

On `main.toml`, half of the slowest readings' time is the repair of losses, and the shared disk adds some 40 ms. These changes were aimed at that. What each gained by itself was not recorded.

| change | reason | cost |
|---|---|---|
| Shorthand: a fixed prefix code for Latin letters | A relay sends each text two dozen times. The drill's take 55% of their bytes | Other scripts gain nothing, and a message's size says more of its letters |
| Earlier repair where a node has air of its own | One loss on the first hop delays a whole range | More repeats |
| Fewer and lighter syncs for messages that are only shown | The disk counts requests | |
| [The rule for stalls](real-processes.md#a-mass-restart) | A node that waits for a core took its peers for absent | |

The branch `real-tried` also sends a push's last copies twice.
