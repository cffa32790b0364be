# A directory that may have forgotten

2027-01-04

**The problem.** A node forms a group wherever it is placed on three empty nodes, and deletes copies
that are placed elsewhere. So a stale placement is not a stale hint: it can make a second group. And
the directory's own disks can be lost or old like any others.

**The rules** are in the package comment of `internal/core/region/directory`. In short: a chart from disk finds
nodes and places nothing; a node obeys only a leader that passed a quorum read after the node asked;
and a directory that restarted doubts every placement until the nodes have shown where each group
is. A new region, a wiped one, a lost directory and an old one all take that one path.

Comparing version numbers alone would be simpler, but a wiped node has no number to compare, and a
directory from old disks issues the same numbers twice.

## Bugs found in the simulator

1. **Wiped founders founded the region again** while six later nodes held its shards. They waited
   1.5 s for strangers to call, and the later nodes took just as long to notice that their leader
   was gone, although it was answering "I do not lead". That answer now ends a session at once.
2. **Old disks overwrote a live shard.** It had moved from nodes 0-2 to 3-5. Nodes 0-2 came back from
   old disks, elected a leader in a higher term, were told the true placement, and dutifully sent
   their old copy there. A leader with no voter in its placement now steps down.
3. **A power cut just after the directory's copies were created** left it without a leader for ever:
   a node with an empty copy on disk thought that it had nothing to convene.
4. **A drain was refused during a handover**, because a shard had no leader for a moment. The check now
   counts the voters that are down.
5. **Founders that had been removed, wiped and started** founded a second region, since nobody called
   them any more. The leader now goes on calling the first three.

We then broke six rules on purpose, one at a time. Three broke a test. For the other three (place
from disk; confirm a shard that nobody reports; move without waiting for the last move) no test
failed, so each was given one. (The last fails only if the limit on moves at once is lifted too, since
that also holds a second step back.) 500 schedules of kills, pauses, partitions, and wiped and old disks
during moves lost no shard and formed none twice.

## What is left

- If every founder is wiped at once *and* cut off from all later nodes for the first seconds, they
  cannot tell that from a new region, and found one.
- A new region needs all its founders up, and a shard that no running node has is not formed again
  after a restart of the directory until every member has reported. The way out of both is to start
  the missing nodes, on empty disks if need be. The log says so.
- A node that restarts from an old disk accepts the credentials of that time until it hears the directory.
