# A re-seed keeps the old records

2027-01-04

> Partly superseded by [Repair never destroys](repair-never-destroys.md): a damaged replica is no longer erased.

**The problem.** East stayed away past `--log-budget` and returned, and West died for good during the re-seed. East then had none of 8,000 `both`
records, though its disks had never been harmed: the first piece of a snapshot wiped the shard. We had known, and had written it into the runbook and into a test,
`TestAVouchLetsAHalfSeededShardGoOnEmpty`. The simulator could not find it, for two reasons. It always brought a region back, and its shards fitted in one piece,
so the wipe and the end of the snapshot were one command.

## Where the pieces go

Only the last of these was built. The others fail on reasoning, and have no numbers.

| Option | Verdict |
|---|---|
| Files beside the store, swapped in as a Raft snapshot is | The files are outside the replicated state. A replica that restarts or gets a Raft snapshot half way would lack them at the switch. It also ties us to Pebble's ingestion |
| Stage under a prefix, and then copy the keys over | The copy is too large for one command, so there is again a time when the shard is half replaced. It also writes everything twice |
| Overwrite in place, and keep an undo | An undo as large as the shard, and a long way back just when the operator is in a hurry |
| Two banks of keys, and a bit in the shard's state that says which is in use | Taken. The switch is one bit and one range deletion, in the command of the last piece |

The bank is the top bit of the byte that names a table, so no key is longer than before. Checkpoints and Raft snapshots carry both banks without
knowing of them. The store's cache now covers two ranges in place of one.

The Bloom filters of idempotency keys used to be filled as the pieces came. A replica that restarts half way would rebuild them from the old bank, and after the switch
take a repeated write for a new one. So they are rebuilt after the switch.

## A few at a time

We considered granting turns, from the directory or in the shard's state. A turn that is granted must be taken back from a leader that died. So there are none:
a leader counts the replicas on its own node that are staging, and have a leader. A broken transfer is never resumed, since the survivor's snapshot lives only in one
process. So a leader that finds pieces and has no transfer deletes them at once. That one rule frees the disk and the turn, whether a leader, the link or the survivor died.

It costs time where round trips are the limit. On simulated machines 70 ms apart, with 48 shards of 1 MB on three nodes
(`returnPastTheBudget` in `test/stories/mirroring/staging_test.go`, from the first piece to the last switch, in simulated time):

| At once | Time | Extra room |
|---|---|---|
| All, wiping first, as before | 0.74 s | none |
| All | 0.65 s | as much again |
| A quarter | 1.9 s | a quarter |
| **An eighth** | 3.7 s | an eighth |

We took an eighth, because a node counts as full with only a sixteenth of its disk left, and a region that returns from a long cut is the likeliest to be near that. Processors and disks
take no time in the simulator, so on real machines the gap should be smaller; we have not measured it. Shards that lost their disks do not wait their turn.

A leader whose disk is full gives up its transfer and waits for room. Before, the wipe would have made room. That is a real price, and we prefer it.

## The rest of the class

| What discards data | Finding |
|---|---|
| Salvage | It discards nothing itself, but the switch trusted that it had been filed. A survivor that went back to older disks in between would send a snapshot without it, and waiting for a turn makes that window minutes long. The switch now checks the snapshot against every entry that the shard holds, and salvages again if one is missing |
| A survivor that returns on empty disks amid a re-seed | With both sides empty, the regions never came to rest. Now the old records take over, with no operator |
| A survivor that surrenders to a shard that it was re-seeding | That shard was empty and always gave way. With its old records it would have won, though the survivor may have more. So it is compared like a shard that has surrendered |
| A Raft snapshot | Already sound: it is written beside the store, and replaces the replica in one step |
| Erasing a replica | Left as it is. A replica that has moved, or holds a rival history, is erased only on the word of a group that has gone on without it. A damaged one is erased at once, with its undamaged keys, since it may neither vote nor answer. If all three are damaged while the other region is dead, what could have been dug out by hand is gone |

## The simulator

It now sends most snapshots in pieces of 1 to 8 KiB, and 18 of the first 200 seeds lose the survivor at about the time of a re-seed. With the wipe planted again, 9 of those fail.
In seven of the others the shard had switched just before. The checker needed no new rule. It caught one of the nine as a `both` write that did not survive, and the
check on lag stopped the other eight earlier.

The small pieces found one more bug at once, in seed 40: a node that was stopped while it sent a snapshot could not close its store.

Our simulated operator was wrong twice. If the survivor dies within a moment of the region's return, nobody has confirmed that restart, and the failover is refused until
a `vouch region` (seed 762). The runbook now says so. And that vouch says that the region was not taken over, which is false: for 70 ms the region holds a lease in its
old term, with the survivor dead. The simulator's watch saw that in 2 of 1,000 runs of region faults, and the history now declares the false word.
