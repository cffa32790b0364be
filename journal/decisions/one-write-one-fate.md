# One write, one fate

2027-01-05

**The problem.** A review of `ddda5ad` found three wrong answers about stranded writes, which are the writes that a takeover cuts off and files in the ledger.
Each needs a second takeover or a second loss, and our stories had stopped at the first. We also owed an answer to two doubts of our own.

## A put and a delete, stranded by successive takeovers

East puts a record, and West's takeover strands that. West deletes the record, and East's takeover strands that too. An operator replays the ledger in order.
The put was made, and the delete was refused as `written`, so the record that its buyer had last deleted was back. The rule excused the replay of an earlier write
only within one branch, which is the writes that one takeover cut off one log.

We weighed three rules on paper, and built the last.

| Option | Why not, or why |
|---|---|
| Refuse the put, since the ledger has a later write to its record | It needs an index of the ledger by record. A commit's other operations would be refused with it, and if the delete is discarded the put is wanted after all |
| Excuse whatever remade any earlier item | It is wrong for a client's retry. That was acknowledged *after* the delete, so the delete's replay would undo it |
| **Excuse an operator's replay of an earlier item** | Chosen. A replay stands for the old write, and keeps its place in time. A retry is a new act |

One replay can close several items, since an earlier replay or retry of the same write may have been stranded too. Our first idea was that all of them must be earlier.
That refuses the delete when a third takeover has merely stranded the put's first replay. But to ignore such items is wrong when West forced the put over its own delete.
So a later item counts if it is a client's retry, or is of the delete's own branch. `successive_test.go` has each of these stories.

## A discarded item that was still applied

West replays an item and dies. East takes over, so the item is open again, and the replay becomes a second item. An operator who discarded the first
still got the write from `homeport stranded replay --all`. Making one of these items again had always closed the others, and discarding one had not. Now one function finds
the items of one write for both, and for creations of tenants, which had the same hole.

The second item may arrive after the discard, when West returns. So an item remembers which item it is a replay of, and is discarded as it is filed if that one was.
We did not do the same by idempotency key. A client may retry a write after an operator has discarded it. If that retry is stranded, it is an acknowledged write that nobody has seen, and it must stay open.

## What the checker had missed

The history checker agreed with the first bug, since it had the same rule as the server, and it had no rule about the second. It now demands both mends.
With the two old behaviours planted again, 13 of the 600 seeds from 7001000 fail: 12 for the order and 3 for the discard. So the simulator had been reaching both cases all along.
With the mends, those seeds and the next 600 pass.

## A stranded write that came back

West takes over, answers a token with a provisional `stranded`, and loses its disks before East has rejoined. East returns with the write still in force.
The documents allowed that only after a rival takeover.

No design that gives the answer can keep it. Compare two runs. In one West took over and answered; in the other it did neither. In both East is down throughout, West's disks are then replaced,
and the witness restarts or does not exist. Every machine ends in the same state, and in the second run East must keep its write.

| Option | Why not |
|---|---|
| Say `not_caught_up` until East has rejoined | That is the design that does not give the answer. A client would not learn for the whole outage that it should repeat its write |
| Strand whatever East has not seen delivered, whenever West has lost its disks | After every power loss of one region, it would undo writes that the other had acknowledged and nobody had called stranded |
| Have the witness keep how far each shard had received | It has no disk, two sites have no witness, and every shard's takeover would wait for a third site |

So the operator is told. Both regions already listed a possible loss, and its alarm and runbook now say that this may have happened. The loss names the tenant.
The checker used to excuse the revival whenever disks were lost; it now does so only if such a loss is listed. A client that repeats the write with its key gets one write either way.

## Could a rejoin finish an abandoned salvage?

A salvage files a deposed shard's writes before a snapshot replaces the shard, and it knows when a piece continues a branch. An ordinary rejoin does not. We feared that a shard which gave up
half way, and later rejoined, would file one branch as two, so that a replay overlooked a delete.

It cannot. The survivor marks each salvage with an entry of its own log, and a shard whose inbox lacks that entry is never allowed an ordinary rejoin. That rule was made to keep the two ledgers
equal, and nothing recorded that it does this too. `TestAnAbandonedSalvageIsNeverFinishedByARejoin` passed as first written. Without the rule it fails just as we feared, so that is now a planted bug.

## Matching older items, in steps

After a second takeover, a shard looks through its ledger for items whose clients have retried them. It did so in the one command that ended the rejoin, however many millions of items there were.
It now takes steps of 2,048 items or 1 MiB, as an undo does, and keeps its place in its state. Idempotency records do not expire meanwhile, and the other region is not reinstated until it has finished.
An item that has yet to be reached is listed as open, but a replay asks the same question first, so it cannot be made twice.
