# Which directory a node obeys

**Problem.** Any node can come to lead a directory, and a node that obeys the wrong one erases its replicas
([702](../bugs/702-nodes-erased-themselves-for-a-stranger.md)). But a directory that has lost its disks must be obeyed in the end.

| Option | Why not, or why |
|---|---|
| Refuse a lower version | Every directory counts from one, and each restart adds to the count |
| A random name for each founding | An old copy of the disks has the same name |
| Obey only a confirmed directory | After a power loss no node would know its place, and the status could not list what the shards wait for |
| **For each history of the directory, the last version that the map has** | It tells a stranger and an old copy alike from a directory that has only restarted |

A directory that lacks some of what the node has seen is obeyed once it is in force, since the lease confirms one only in place of the last.
So the node's wait ends with its directory's, and needs no word of its own.

The ancestry is in the node's saved map, which is written up to a second late and may be damaged. So a second rule needs no memory:
a placement that takes a replica from a node is obeyed only from a directory that is in force.

**What it does not cover.** An operator can put an empty directory in force with a false word, or with `homeport init` when both regions are empty.
A real node that has no directory of its own within reach then joins it, and its writes go to the ledger.
