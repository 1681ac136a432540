# What belongs in the manual

**Problem.** Each fix had added a sentence to the page of its subject, and each attempt to shorten the manual had compressed sentences instead of removing them.
At 2994ad41, `wc -w` gave about 45,000 words. A reader could not tell the rule from its exceptions: the page on workers gave audits over 1,200 words, most of them on thresholds that no user can set.
The target was 22,000 words, without losing a fact that is still true.

| Option | Outcome |
|---|---|
| Compress further | Not tried again. It had caused the problem. |
| Move the pages into a directory for each part | Rejected. It removes no word, and breaks the links of released changelogs. The README's table groups the pages instead. |
| Keep the detail in pages on internals | Rejected. It would stay far from the code whose changes outdate it. |
| Give each fact to its reader | Chosen. |

**The rule.** A page keeps what changes a user's or an operator's decision. The thresholds of a mechanism go to the docstring of its module, options to `--help`,
and measurements to the performance page or to [this journal](manual-figures.md). The pages on the matcher, replication and the data plane became sections of the architecture.

**Result.** About 27,500 words remain, without table bars, the generated reference and most of the performance page. That misses the target.
The physical model has 3,900 of them. It is the specification of the [independent simulator](timing-simulator.md), so none of its rules could go. Most of the rest is tables of keys, fields, limits and repairs.

**A wrong guess.** A new example captured a sweep's ID with `$(qpunet submit ...)`, because the help says that the command prints the ID. Running it showed that the default format is JSON.
