# A lease is given to a history

**The problem.** The lease belonged to a region, and any machine that passed for one of its nodes got it. Five detectors guessed from addresses, disk IDs and
cluster maps whether a shard's machines had been replaced. They missed some (bugs 3, 185 and 192), and stopped healthy shards (124, 169, 190, 192 and 208).

**The decision.** The directory records which history of each shard is the present one, and grants time only to that.
[ownership.md](../../docs/development/ownership.md#the-five-rules-of-recovery) has the rules.

## The choices

The alternatives in this table were weighed, and not built.

| Chosen | Instead of | Why |
|---|---|---|
| A document for each shard | A table inside the lease record | That record goes to the other region and the witness six times a second |
| Grants ride on a node's share, and count from the leader's quorum read at each beat | A read for each ask | No packet, read or commit is added |
| A follower relays an ask to the leader | Any node passing grants on | A node has only its own shards' grants. Without the relay, one bad link stops a shard |
| A history's first write waits for a second commit, which notes that it serves | Noting that with the history | An interrupted first start would list a loss |
| A restart ID of disk format 16 keeps its 32 bits, and a flag marks a new Restart | Widening old IDs from their nonces | A replica whose log is trimmed no longer has the nonce |
| Proposals keep a 32-bit tag | The whole ID | Four bytes on every write, for a tag that is only compared within one lineage |

## What it costs

In the simulator, on `59cbc9ed` and `779b4266`, one run each. The times are the longest gap between acknowledged writes, with six nodes a region.

| | Before | After |
|---|---|---|
| A region's lease traffic, 3 nodes and 256 shards | 12 messages, 1.7 kB a second | 12 messages, 29 kB |
| The same, 150 nodes and 512 shards | 476 messages, 70 kB | 425 messages, 116 kB |
| A shard's leader dies | 436 ms | 435 ms |
| The directory's leader dies | 12 ms | 12 ms |
| Both die | 434 ms | 435 ms |
| A region's processes restart | 0.90 s | 0.98 s |
| A shard loses power | 3.5 s | 4.2 s |
| A region loses power | 3.6 s | 3.6 s |

The bytes grow with the replicas, and not with the machines. 1,000 machines were not run. A write looks its grant up twice and a read once, with no lock.

Safety cost some service. A shard whose directory has no leader no longer replicates, rejoins or confirms its peer shard. A shard meets its peer only after its
directory is confirmed or has waited 5 s, so a death of the other region in those seconds needs a word. And a word given before a history became the present one must be repeated.

## Wrong guesses

- **A shard without its grant ignored its peer shard altogether.** A region that woke from a pause then dropped entries that a dead region had sent it. It now takes them, and only says nothing.
- **A surrender needed a confirmed directory.** That held up a re-seed for as long as the directories could not talk, and the wait for the old grants already covers it.
- **Every shard of a retired directory began a history** (on main at `72ea67f7`). A rehearsal's disks then made a region that had never stopped give way. Now only a shard that has
  restarted does, and a lease clears a restart only once the witness has answered.
- **A restart beside a missing voter left no entry,** once it was no longer lossy. Between two sites the shard then passed for one that had run on, and no loss was listed.
- **A grant alone seemed enough for a new history.** But its predecessor may write after the new replicas have opened. So an epoch bump, a takeover or a word from that time does not count.
  A grant names the term and count that its holder may use, so a history that is being waited out uses no later one. At first the page also kept the last of those (`584c5922`), which proved needless.
- **Any new history could replace the present one.** With `vouch-after`, a retired history's machines then rebooted, listed no loss and wrote in a cut. Such a history must now descend from the present one.

## What stays of the old guards

`replica/rival.go` still serves the directory, and forks that 0.1.0 had noted. A directory with no witness in reach still suspects a loss beside a missing voter.
`lease/share.go` still keeps the region's lease from machines that the cluster map has elsewhere. No shard's safety rests on it.
