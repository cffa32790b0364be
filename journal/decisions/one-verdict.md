# One verdict for the command and the console

**The problem.** `homeport status` had 29 findings in Go, and the console had 14 of its own in JavaScript. A tester who watched both
through faults saw them disagree ([bug 1320](../bugs/1320-the-console-judged-by-its-own-rules.md)). Each new finding would have widened the gap.

| Option | Outcome |
|---|---|
| Keep both, and test that they agree | Not built. Every finding is written twice |
| Put the verdict in each region's status | Not built. Several findings need both regions' statuses |
| `GET /v1/verdict`: the node asks both regions | Not built. In a cut a node hears only its own, so it would say "west does not answer" where the command, which reaches both, says "do not fail over". It also doubles the console's surveys |
| `POST /v1/verdict`: the browser gathers the statuses, and the node only judges them | Chosen. The browser asks the other region directly when the link is down, as it already did before a failover. The headline rests on the same statuses as the figures beneath it |

**Cost.** Two small requests a second from each open console, which the node answers without asking any other. While the link is down,
the token goes each second to the other region's three directory nodes. The console's own rule that a disk is short at a tenth is gone:
only an alarm says that now.

**What can still differ.** The two may stand in different places. A browser that cannot reach the other region in a cut gives the verdict
that the command would give from there. And a page whose own node is silent, or refuses its token, can only say so.

**A wrong guess.** Staged regions of one node each showed the two agreeing on a region that refuses a token. Real processes did not
([bug 1322](../bugs/1322-a-region-that-refused-a-token-was-misjudged.md)), so the staged regions now have dead nodes too.

**The test.** Package `verdicttest` has statuses for each finding, and a unit test fails if one has none. `test/console` serves each example
through the real API to the real command, and to the console of each region that answers, and compares the lines.
