# The console asks other nodes for what its own cannot say

**The problem.** The verdict depended on the way by which a status came ([2360](../bugs/2360-the-consoles-headline-flipped.md)). A region without a directory refuses a named
token, but answers the other region, which has judged that token. With two of East's three nodes dead, West's headline changed 8 times in the 33 s after the takeover.

**Options.** Only the last was built.

| Option | Why not, or what came of it |
|---|---|
| Hold a headline until the new one has lasted some seconds | A timer that hides the cause, and delays true news |
| Ask directly first, as the command did | Steady, but on the worse verdict: amber, "until it has rejoined", for a region that needs its nodes started |
| Give the verdict without a token | A stranger could have a node parse a megabyte |
| Probe each node's `/healthz` before linking to it | A second mechanism, where a status already names the nodes that answered |
| Take the first status that any way gives | No change of headline after the takeover, at either console, and the command prints the same one |

**The rule.** A node asks every holder of the other directory in turn, 300 ms apart, as it already did for a strange token. The command asks over the link when a region cannot
judge its token. The page asks other nodes of both regions when its own node gives no status, and has one of them judge. It also asks them when its node says `fenced` and misses
others, so the console does not repeat [1114](../bugs/1114-commands-did-not-go-around-a-cut-off-node.md).

**A wrong guess.** The first version linked to whichever node had answered first, and the button changed almost every second. It takes the first in the list that answers.
