# What the checker and the simulator demand

2027-01-08. [testing.md](../../docs/development/testing.md) says how to run them. This is how it stood at `25bedfdd`.

## What the checker demands

When the faults are undone the cluster must recover: every tenant is written through both regions, in the simulator every operation ends, and
then logs, ledger, takeovers, records and digests are read in both. From these each tenant gets a *trunk*
of writes that survived and *branches* of writes that did not. Every answer must be true of one of them. If a region's disks were rolled back, the token of every
write that it had acknowledged is presented too, since its log may then hold [another attempt at the same write](../findings/four-loose-ends.md#a-lost-write-and-its-first-attempt).

| Promise | Rules |
|---|---|
| P1 | An acknowledged write is on the trunk or in the ledger, and the final records are what the trunk leaves. A `both` write, or one that the other region showed itself, is on the trunk. The ledger has each stranded write once, with the right `before`, `current` and key. No item is resolved, and nothing is merged, unless a client asked. A replay without force undoes no later write, and an open item's `conflict` is true. A later branch may follow the replay of an earlier one, and a discard closes every replay of its write or request. A tenant that was created exists, or its creation is in the ledger. |
| P2 | An epoch is written by one region, and none of its `seq`s is acknowledged again a lease later. Once a write is acknowledged under an epoch, nothing sent later is acknowledged under a lower one. That includes a repeat of a write that ends in the ledger, unless the later epoch was built on that write. `Homeport-Epoch` is obeyed. Each move of a tenant has an order of its own that was under way at the time. After `done` the former owner writes no more, and the target has the tenant. An operation that `failed` moved no more than it admits, and moves nothing later, unless both regions lose their disks. An outcome never changes. |
| P3 | Sequence numbers have no gap or duplicate. Each write was asked for, is applied at most once for its key, and found its conditions true. Adds, merges and their replays leave what a model does, and give its results. Writes and failed preconditions are linearizable. A read or a page shows one prefix. A token is honoured, or refused for a true reason. Tokens and ETags are unique, and a log's entries never change. Nothing shows a tenant whose deletion is done, and the tenants of one name share nothing. |
| P4 | A write answered `not_applied` is never applied, nor is a remote write sent into a cut. In a cut with no other fault near it, both regions serve, the link is reported down and lag grows. The simulator also holds every status, in any state, to the true lag. |
| P5 | Both regions list the same tenants, records, ledger, takeovers and logs, and have the same digest. |
| P6 | A node shows no less after a restart, even in a read that it passes on. What it showed of the other region binds only the reads that it passes on again. A write is lost only if its region lost a majority of disks, and then both regions list a loss window for its log. |

A write whose outcome is unknown may be applied or not, at any later time. Some faults change what is promised,
and only the history can declare them: `lost_disks` allows a reported loss in that region; `old_disks` beside it
lets it be listed as a possible loss, with no takeover, and lets an earlier proposal of a lost write survive in its place; and `false_word` (a false `confirm_down` or `vouch`) suspends P2 until the regions are back in contact.
`given_up` says that an operator let old disks take over from that region: what only that region had may go to the ledger, and P2 still holds.
`presumed_gone` says that a node got an empty disk under `vouch-after`: an unanswered write that only its former disk has may be filed.
An `incomplete` item may lack its key, its deletes and any put that was replaced, but only if the region that wrote it lost its disks.
Without `lost_disks`, an item of unknown outcome is allowed only for a call that may have been applied, and only if a possible loss names its tenant and was not yet listed when the call was sent, and its shard took no later write before that loss. It never stands in for an acknowledged write.
What was safe may be undone by one region's `lost_disks` only if that region was a survivor, which only the simulator can rule out.
`record` takes `lost_disks` and `false_word` as flags. It infers crashes, but knows of no cut unless you add the line.

After a rival takeover (`false_word` or `rivals`), a write that was called `stranded` may survive, if the answer was
provisional or disks were lost since. Without a rival it may survive only if the region that called it so lost its disks, and lists a loss that names the tenant. Rivals come of a `confirm_down` against a region that had itself taken over, or of putting back such a region's old disks
after it was re-seeded without them. A `both` write may be cut off only if both regions lost their disks,
or one did and then had a `vouch disks` or an abandoned log. A false `vouch region` is not enough.
The later of two true rivals may also repeat the answers of its own history, even if the loss of its disks or the earlier rival's abandoned log (`abandoned_log`) then undoes them.

Lost disks do not excuse a fall of epochs, nor a `seq` that is used twice under one, unless a `vouch region` called old disks current. A takeover that is lost with its disks
may have judged a repeat afresh, or have been built on a write whose answer is then repeated. The conditions that these allowances test are in
allowances.go and fencing.go. [The journal](../findings/loose-ends-sweep.md) argues those that are seldom needed.

What a client cannot see, this cannot judge. An answer that was decided under a lapsed lease looks like one
that was slow to arrive, if the request was sent before the takeover; and SIGKILL does not drop unsynced
writes. The simulator covers those, since it owns the clock and the disks. That a real process makes the syncs that the core asks for
is checked by [asking the kernel](../findings/planted-bugs.md#a-real-disk). The tests of that and of full disks need Linux, and say why if they are skipped.

## The operator

The planner of `homeport recover` chooses every word. The simulator judges each assumption by what it did to the machines, and withholds a word that would be false.
Or it first makes the word true: it powers former machines off, keeps a region down, restarts the witness, or discards backups.
The operator looks in at random moments during the faults. Afterwards it runs the command, and within 90 s every tenant must be writable and the regions equal.

It says nothing if the faults call for nobody: a fault of one machine, cuts, restarts of processes, or a region's return on any disks while the other region and the witness remember.
The cluster must then recover by itself. So it must after reboots in turn, and after a brief restart between two sites.
[Strict checks of waits](../findings/strict-checks-of-waits.md) has the rule.

## Copies

Some nodes are started again while the originals run: one, two or all of a group or a region, in one region or both, up to three times in a run.
The copies have current, old or empty disks, and the same or new addresses. The witness and each other node reach the originals, the copies or both, and that changes as the run goes on.
Clients keep writing through the originals, which may also hang or restart. Later one side is powered off, in three runs of ten the copies.
Before the command, the operator replaces a machine that was destroyed, and restarts any node that is out of touch, if no settings bring it together with some other node.

## Stories

Every word that the operator gives in them is true. `go test ./test/simulation -run TestStories -told 100` tells each alone a hundred times.

| Story | The bug that it finds, if the fix is taken out |
|---|---|
| A replica misses a move, and the other two come back on empty disks | [25](../bugs/25-a-group-went-on-from-one-stale-replica.md) |
| A region is founded again while its first founding still reaches the witness and the clients | [26](../bugs/26-a-region-was-founded-twice.md) |
| A region returns on old disks while the other is slow to commit its move, or to receive it | [27](../bugs/27-a-shard-was-confirmed-by-a-peer-that-had-more-to-come.md) |
| A node with other settings leads its directory, or a whole region has them, and a region is cut off | [28](../bugs/28-one-nodes-settings-decided-for-its-region.md) |
| A region's disks hang while an operator's word waits, and the other region is started again | [29](../bugs/29-a-word-waited-for-hung-disks.md) |
| Both regions lose power, one machine's write is torn, and another machine stays down | [55](../bugs/55-a-torn-write-counted-as-damage.md) |

## Hostile callers

`test/hostile` starts four nodes a region with 512 MiB each, fills them, and makes 33 attacks in turn: answers left unread, requests half sent,
endless headers, requests that swell as they are decoded, large reads and writes, floods of creations, floods of probes from strangers, and reads that wait through a cut and are all due at once.
An attack fails the test if any node's resident memory passes its budget by more than a quarter, or if a bystander is refused: a neighbour
who reads, writes and opens new connections, another who is a second late with each request, an operator, or a monitor. The bystanders run in a process of their own, so that they do not wait behind the attackers' goroutines. Latencies are printed and not judged. It needs Linux, and its nodes run without the race detector.

A second test there has honest callers do what the defences could mistake for an attack: 400 Go clients, a pool of 600 HTTP connections, several of the largest commits at once, clients that stall
in mid-frame, and clients beside 1,000 strangers. None may be refused or lose its connection.

## Fuzzing

| Bytes from | What is decoded | Targets |
|---|---|---|
| A client | HTTP requests, gRPC batches | `api`: `FuzzHTTP`, `FuzzBatch`, `FuzzTheLeanServerAnswersAsNetHTTPDoes`; `rest`: `FuzzString` |
| | Adds, merges and conditions, beside `evanphx/json-patch` and `encoding/json` | `edit`: `FuzzAdd`, `FuzzMerge`, `FuzzIf` |
| | Tokens, cursors, ledger and operation ids | `ownership`: `FuzzToken`; `core`: `FuzzTokensCursorsAndIDs` |
| The network | Handshakes, frames | `process`: `FuzzHello`, `FuzzFrame` |
| | Raft's messages | `replica`: `FuzzEnvelope` |
| | Every other topic: heartbeats, snapshots, the directory, leases, calls, the mirror, remote writes, re-seeds | `core`: `FuzzMessage`, `FuzzMangledMessages`; `call`: `FuzzPacket`; `lease`: `FuzzMessage`; `witness`: `FuzzAsk` |
| | The other region's log entries | `shard`: `FuzzEntry` |
| A disk | The Raft log; records, rows and idempotency records; documents and dictionaries | `wal`: `FuzzReplay`; `replica`: `FuzzAlignment`; `shard`: `FuzzStoredValue`; `compression`: `FuzzDecompress`; `phrases`: `FuzzTrain`, `FuzzDecode` |
| An operator | Settings, imports, workloads, histories | `homeport`: `FuzzSettings`; `archive`: `FuzzLines`, `FuzzRoundTrip`; `workload`: `FuzzParse`; `history`: `FuzzFile` |

A peer has shown a certificate and is trusted to tell the truth: nonsense must not crash a node, but a well-formed lie may
mislead it, and Raft stops on one. Files that are only a library's JSON or protobuf (`cluster.json`, a benchmark's raw results,
a data folder's identity, the directory's saved cluster map) have no target.
