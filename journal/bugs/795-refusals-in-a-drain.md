# 795. Refusals in a drain

**The story of a slow drain hides no bug of the reads.** It refused reads under the older model of the link, `ShareLink`. We ran it with no reads at all, on 192 KiB a second:

| Model | Backlog after 8 s | After 33 s |
|---|---|---|
| `ShareLink` | 1,176 | 1,958 |
| `ShareLinkButForHeartbeats` | 1,088 | 81 |

With reads the figures are within two entries of those. In the older model a message keeps the share that it had when it was sent, so heartbeats waste much of the link. The backlog then truly grows, and a region is meant to stop passing reads on (`mirror/outrun.go`).

**A takeover and a rejoin refuse nothing on machines with time to spare.** We ran a cut, a region's death, its return with 3,325 stranded writes and a failback once, on real processes on three cores, at 300 writes and 2,000 reads a second. No request was missed. The only refusals were of tokens that were stranded or had not crossed the cut.

**What stands.** At full size they do refuse requests, as the README's figures show. There [the survivor's followers were nearly out of processor time](../findings/the-worst-day-at-full-size.md). That misses a target of speed, and gives no wrong answer. It was not run again.

**Found by** the project, which had admitted it.
