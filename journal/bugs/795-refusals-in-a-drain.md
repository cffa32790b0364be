# 795. Refusals in a drain

**The story of a slow drain hides no bug of the reads.** It refused reads under the older model of the link, `ShareLink`. We ran it with no reads at all, on 192 KiB a second:

| Model | Backlog after 8 s | After 33 s |
|---|---|---|
| `ShareLink` | 1,176 | 1,958 |
| `ShareLinkButForHeartbeats` | 1,088 | 81 |

With reads the figures are within two entries of those. In the older model a message keeps the share that it had when it was sent, so heartbeats waste much of the link. The backlog then truly grows, and a region is meant to stop passing reads on (`mirror/outrun.go`).

**Open:** at full size, a takeover and a rejoin refuse requests, as the README's figures show. That takes many machines, so it has no marked test.

**Found by** the project, which had admitted it.
