# Both regions lose power

2027-01-05

**The problem.** Both regions lose power, and East's machine A does not return. East must wait, since the disk of B or C may be old. West waits too, although
all its machines are back, because only East can confirm that West's disks are current. [An earlier entry](what-needs-a-human.md) said that safety does not demand
West's wait, and sketched a way out: B and C tell West what they hold, West is confirmed, and it takes over.

We set out to build that. **It is not safe, and we found that no design is,** unless every write waits for a third site or somebody vouches for a disk.

## The two runs

Take copies of all six disks at one instant, T.

1. The power fails at T. Five machines return, and A is gone for good. Every disk is current, and waiting never ends.
2. The cluster runs on after T. West acknowledges a write with `Durability: both`, and clients read it in East. Then the power fails. The same five machines
   return on their copies from T, and A, whose disk is current, is slow to boot.

The five machines are the same in both runs, to the last byte, so no message between them can tell the runs apart. Whatever West does in the first, it does in the second.
There it answers `not_found` for a write that both regions had, and its takeover then strands that write. If it waits, A returns, West's shard finds that it
lacks entries of its own log and is re-seeded, and the write is served again. P6 says that a node on an old disk catches up before it answers, so West must wait.

The second run is what restoring a cluster from snapshots looks like, if one machine is overlooked. It also needs less than that: three old disks are enough,
two in West and one in East, when each region's third replica was a moment behind. `model/check blackout formed` prints that run.

Our wrong guess was to follow only East's last write, which does reach the ledger. But West waits for the sake of *its own* writes, and B and C are
no better witnesses to those than they are to East's.

## The options

| Option | Why not, or why |
|---|---|
| B and C confirm West | The second run. We put its effect into the simulator, as a vouch that nobody gave, and 8 of 90 runs broke P1 or P3 |
| The same, and assume that old disks are all in one region | The model's promise then holds (`-DOLD_REGIONS=1`). But that is a word about disks, like `vouch-after`, and we would give it on the operator's behalf. It would be a new exception to P1 and P6, which waiting avoids |
| The same, as a setting | Whoever can say that can nearly always say `vouch-after`, which brings back both regions and strands nothing |
| Acknowledge on all three replicas, or record in West when one of East's drops out | Those records are on the same five disks, and go back to T with them |
| The witness remembers how far each log had come at the last lease | It would catch copies that are older than a beat, if it kept its power. A write in the last beat is still lost |
| The witness is told before a write is acknowledged as `both`, or shown in the other region | A proof, while the witness stays up. But all replication would wait for one process at a third site, and two sites have none |
| A counter in hardware, which a restored disk cannot take back | A proof, as the watermark is. We cannot require the hardware, and did not measure whether it can count every sync |
| **Wait, and let the operator choose the smallest word** | Chosen |

## The smallest word did not work

An operator who knows only that West's disks are current should be able to say just that, and leave East's disks alone. West's alarm even names the command. But a story showed that
`vouch region` did nothing here. A shard used the vouch only while the link was down, and B and C answer the link's probes.
The only way on was `vouch disks` for East, or to stop B and C.

A shard now uses the vouch whenever its peer shard has been silent for a second. West then writes its own tenants, and if East's directory is waiting for A, the witness votes and West takes over.
That is the outcome which the sketch wanted, on one command. The price is that a false vouch now has its effect even if the other region's nodes are up, and would soon have had a leader.

## A vouch that lost a write

`vouch disks` begins a new era, and a replica that was left out of it was erased as soon as it heard so. A doubt from reading turned out to be real, and worse than we had thought:

1. A write is on A and C. All three lose power, A stays down, and the operator vouches. Both disks really are current.
2. C's disk dies before B has been sent the write.
3. A returns after all, and is erased. The vouch holds for 30 s, so B goes on at once with the empty A. The write is lost with no second word.

The same happened if A returned first and C died afterwards.

| Option | Why not, or why |
|---|---|
| No eras, as with `vouch-after` | If the word is false and A had only been cut off, two leaders can share a term |
| A keeps its log, but tells the heirs that it is empty | If C comes back on a new disk, B and C go on without the write, and A is erased after all |
| The heirs go back to the old era | One may already have written in the new one, and the number of the era would be used twice |
| **A stays out of Raft until the heirs have committed the era's `Restart`, and joins with its log if they cannot** | Chosen. It needs no new message, and nothing new on the disk |

Only the last was built. If every heir that remains holds the `Restart` without knowing whether it is committed, A is erased, since they may have acknowledged writes that A contradicts.
They then have all that any heir had, but perhaps on one disk until A has been sent it. `model/heirs.pml` breaks without any one of these three rules.

## What the tests found

The simulator now ends some runs with one machine late after a power loss, in one of three stories: the second run above, the lost heir, and a true vouch for the whole region.
Our first version of the lost heir could not fail, because the writes had crossed the link and a re-seed brought them back. With the link cut, the old rule fails 10 of 300 runs that have only this ending.

Seed 9300668 found one more wait that safety does not demand, with `vouch-after` set. A node booted too late for a `Restart`, and so was erased. It then passed for an emptied disk, which
the standing word does not cover, and another machine had died meanwhile. But the two that committed the `Restart` hold all that it had acknowledged. So a replica that is erased
for that reason now hands its term, and its record of having caught up, to its successor.

Seed 9301522 failed in the same way, and no other of that sweep did. With the mend, `make simulate FROM=9320000 SEEDS=2200` and `FROM=9330000 SEEDS=1100` failed none.
On real processes, `TestWestAloneIsVouchedForAfterBothRegionsLosePower` covers the vouch for West. The lost heir has run only on simulated machines.
