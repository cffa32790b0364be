# Generation counters, and words in the code

2027-01-08. [architecture.md](../../docs/development/architecture.md) has the main ones. This is how it stood at `25bedfdd`.

## Generation counters

Anything here can be replaced while its predecessor still runs, or still has messages on their way. Each such thing has a number that tells the new from the old.
Some numbers **rise**, so the higher one wins. Others are **random**, because they must survive the loss of the disk on which a count would be kept; those can only be compared for equality.

| Counter | Of | Who changes it, and when | What it guards against | Code |
|---|---|---|---|---|
| **Epoch** | A tenant | Rises. The shard raises it through its log, at each move, takeover or epoch bump. East's are odd and West's even | A write under a former owner. Even rival takeovers never give one epoch two writers | ownership |
| **Failover term** | The two regions | Rises. The survivor's directory raises it at each takeover, and skips terms in which it may have been deposed unawares | A deposed region getting a lease, or acknowledging an earlier write. It also decides between two regions that have each taken over | lease |
| **Shard term** | A shard and its peer shard | Rises. It is the failover term that the shard last carried out, plus a *round* that the shard raises when it takes over alone, to re-seed its peer shard | The two picking different winners, or mirroring entries before they have agreed on the fork offset | ownership |
| **Takeover ID** | A takeover | The survivor's directory derives it from its own incarnation and the term | A shard taking a new takeover for a forgotten one that had the same term, and so writing under its old epochs | lease |
| **Epoch bumps** | The two regions | Rises. A region that restarted on unproved disks proposes one, and both directories agree to it. A recovery sets their count, the *generation*, from the operator's date | Epochs that fall, and decisions that return, because their successors were lost with their disks | generation, lease, shard |
| **Attempt** | A region's vote requests | Rises. The region's directory raises it when it reinstates the other region, adopts another failover term, or no longer wants a vote | A late request winning a vote that nobody will use, or an old vote being used for a new takeover | lease, witness |
| **Boot ID** | A process | Random. A node or the witness draws one each time it starts | A message, promise or clock reading that was meant for an earlier run. Only the witness boot named in the lease record may grant or vote, so a restart cannot undo a vote | machine, witness |
| **Raft term** | A Raft group | Rises. A candidate raises it at each election. A group that may have lost entries raises it too, and by a large amount if it goes on without a voter | Two leaders of one group, and a former leader's messages | replica |
| **Recovery generation** | A Raft group | Rises. The remaining replicas raise it when `vouch disks` lets them go on without some voters | A voter that returns with committed entries that contradict theirs. Replicas of different generations exchange no Raft messages | replica |
| **Lineage** | A Raft group | A list of random *restart IDs*, of which the last is its **history**. A new leader adds one when it cannot be proved that the group still has all that it committed | An old disk that comes back with a rival history under the same Raft terms and indexes, which Raft cannot tell apart | replica |
| **Incarnation** | A shard's log, or a directory | Random. A shard takes a new one whenever its history could fork: under each new leader that was not handed the whole log, after a restart that may have lost entries, and at a re-seed. A directory takes one when it may have lost entries | An offset that is used twice, so that a token would name the wrong write. A directory whose lease record names an earlier incarnation waits to be confirmed | shard, lease |
| **Inbox key** | A shard | Random. A shard draws one as it records a restart of its peer shard, before it confirms that | A batch from before that restart, arriving after the confirmation | shard |
| **Disk ID** | A node's disk | Rises, with a random name to break ties. A node takes one whenever it starts on a disk that it cannot prove current, or is told of a later one. Its peers record it | A former disk being proved current, and a machine that was replaced counting as a second voter | replica |
| **Founding** | A region | Its directory's incarnation, and the addresses of that directory's voters. The other region's lease record names one | A region that was founded twice having two leases | lease, witness |
| **Cluster map version** | A region | Rises. The directory raises it with each change of members, placement or credentials | A restarted directory acting on a stale placement: it first recalls the later map from the nodes | directory |
| **Document version** | The lease record | Rises. The directory raises it at each compare-and-swap | A former leader changing the lease record on the strength of what it read earlier | directory |

A tenant's *seq* and a log's *offset* are not generations: they count writes and entries, and give their order.

## Words in the code

api.md defines the words that clients see, ownership.md those of the lease, and the table above the counters.

| Word | Means |
|---|---|
| group | A Raft group: a shard, or the directory |
| replica | One node's part of a group, with its Raft log and its keys |
| peer shard | The same shard in the other region |
| remote | In the other region. A remote write is one that was sent to the region that is not the owner. The API and the flags call this `far` |
| shard state | What a shard tells its peer shard about itself: its term, its phase and the ends of its logs |
| reconcile | To compare two peer shards' states, and decide whether they go on, or one of them undoes its writes or is re-seeded. (To reconcile the ledger is another thing: `operate/reconcile` does it as a client, and `failover/replay.go` on the servers.) |
| lag probe | A proof that a log had got no further than some entry at some instant. Lag is the age of the newest probe that the inbox has reached |
| uncreated tenants | The tenants of a shard that do not exist yet. They have an owner too, so that both sides of a cut cannot create the same tenant |
| quota account | One tenant under one credential, which is charged for the memory and time that its requests take |
| idempotency record | The stored answer to an idempotency key. An `expiry` entry of the log ends it in both regions (`shard/expiry.go`), or its age does if its write is not known to have arrived (`shard/key_ages.go`). A survivor refuses a key that the other region may have used again (`shard/key_doubts.go`) |
| undo | What a write overwrote. It is kept until the other region has the write |
| undo floor | The offset up to which the other region has the log, so that no undo is kept |
| run | Consecutive entries of a log, or their undos, stored under one key |
| edit, mark | An add or a merge; what a watch keeps of it for each field (`shard/marks.go`) |
| watch | What a shard keeps of a tenant's deletes, edits and replays, from a takeover until its stranded writes are all closed, so that a replay can tell a later write |
| salvage | The writes that a shard hands to its peer shard's ledger before a re-seed replaces it |
| cluster map | A region's members, its credentials and the placement of its shards, as the directory keeps them |
| topology | The cluster map as the rest of a node sees it |
| credential lease | The controller's permission for a node to judge callers by its list of credentials, for a few seconds |
| controller, agent | The part of the directory that runs at its leader; the part that runs on every node |
