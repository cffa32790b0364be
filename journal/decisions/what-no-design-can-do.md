# Which exceptions to one writer could be closed

2027-01-04

**The problem.** `docs/promises.md` listed cases in which P2 broke although nobody had said anything false. We adopted a rule: an exception
may stand only if no design could avoid it, and then the system must tell the operator. We went through the list with it.

## Two writers after a true `confirm_down`

East is frozen. West cannot reach the witness, and takes over on a true word. East thaws, and the witness, which knows nothing, renews its lease.
Seed 2003122 is the same with a ruler that restarts. We had written that nobody can tell this from West being dead, "where going on is right".
The first half is true. The second is a choice of P4 over P2, and we had promised the opposite.

| Option | Why not, or why |
|---|---|
| Refuse `confirm_down` while a witness may be alive | The survivor cannot tell a dead witness from one out of reach, and a dead one is what the command is for |
| Never renew a lease that has lapsed | A region that was only cut off for a while would need an operator, though nobody could truly have called it down |
| **Track whether the region was down** | Chosen. It costs availability only when a region was down for 5 s *and* the other can be reached by nobody |

That is the rule that two sites already had, made general. We call it presence. The witness passes on the other region's word that it has not taken over,
so a freeze during a cut costs no more than before.

What it does cost: a ruler that is down for over 5 s while the other region is dead now needs a `vouch`. That is forced. The ruler and the witness see the same
whether the other region is dead, or is cut off from both and has been told, truly, that the ruler is down.

Looking for the class, we found two more, and each failed as a story first:

- **A true `vouch` gave two writers.** A region cut off from everyone was vouched for, and granted its own lease. Three seconds later the other region took over
  with the vote, as it must when a region dies. A vouch now replaces the witness only at a ruler.
- **Rivals overlapped as they met.** The winner's wait had ended long before, and the loser granted to it at once, while its other nodes still had their shares.

Short leases in the simulator then showed that presence narrows another exception. In seed 7417 two true rivals had both lost their leases, so both left one term out, and the
later got the lower epochs. But the later of two true rivals has always been down, and the earlier had not. An absent region now leaves out more terms, and wins.
With that promise added, `model/words.pml` found that a region which knows that it is deposed must leave a term out too: it may have been reinstated unawares, and deposed again.

Our first version failed the two stories in which a ruler restarts at once. They were right to fail it: a region that is back within 5 s cannot have been
down throughout the other's wait. The witness now carries presence through such a restart.

## A forgotten takeover

West takes over, writes under epoch 2, and comes back from older disks. East was down all along. Every machine is now in the state that a power loss in both
regions would leave, so no design can know that there was a takeover. But it need not know: it can act in both cases as if there had been one.

| Option | Why not, or why |
|---|---|
| Give the witness a disk | Two sites have none, and a takeover on an operator's word may never reach it |
| Wait for a `vouch` after every such restart | A power loss in both regions would need an operator, who knows no better |
| Have one region take over | It strands writes and needs a failback, after a fault that lost nothing |
| **Raise every epoch** | Chosen. It is one entry a shard. Clients that name an epoch are refused once |

The first version of the raise [had three holes](epochs-that-still-fell.md). Disks that the watermark proves current need no raise, so restarting every process changes no epoch.

We first let the lost takeover win if its disks were put back, and raised it past the other region. `model/epoch_bumps.pml` refuted that in 16 steps: raises and moves
stack, so no fixed margin will do. Now it gives way, and its writes go to the ledger, which is also what an operator would want.
That rule was at first too broad. A survivor that merely restarted gave way to a region which had rejoined its takeover and then raised its epochs, before the survivor had heard from it again.
In a sweep in which every run loses a region's disks, that region then lost its own once more, and writes that both regions had held went to the ledger.
Our first mend (ef063f3) spared every survivor whose peer shard was in the same term. That was too narrow, because a region that has forgotten a takeover uses its term again.
The forgotten disks then re-seeded a sound region, and a write that both regions had held went to the ledger. A survivor is now spared only if its peer shard has the entry of that very takeover.
No model covers that refinement; `ownership/reconcile_test.go` has the cases, and `test/stories/olddisks/forgotten_test.go` the story.

The simulator had excused its lease invariants for the rest of any run in which a region lost its disks, and the checker ignored the epochs of lost writes.
Both now judge these runs. Of the first 600 seeds two failed, both with a false word as well: the other region never stopped, so it has no cause for doubt.

Seed 2020269 had a forgotten takeover too, but it failed on something else: the takeover had refused a repeat of a write that it had stranded, and the write was in force
again once the takeover was lost. That refusal was right when it was given. The checker allowed it of a takeover that loses to a rival, and now allows it of one that is lost, on the same conditions.

## What stands

Each argument gives two runs that some region cannot tell apart, and that demand different things of it.

| Exception | One run | The other | The operator is told by |
|---|---|---|---|
| A false `confirm_down` or `vouch` | The other region is dead; the word is true, and must be obeyed | It is cut off, and the word is false | An alarm, while the region rests on the word and cannot reach the other |
| The loser of true rivals is undone | East never returns, so West must serve without its last writes | East returns alone, and is told to serve without West's | That alarm in both; `provisional`; the ledger |
| The later rival has the lower epoch | Both have been down; East takes over and goes down, then West takes over | The same, West first. Each sees the same in both runs and picks the same epoch, so in one run it falls. Only wall clocks could order them, so [the orders now have dates](../bugs/32-a-reseed-was-given-up-under-old-epochs.md), and it falls only if those are wrong | The same |
| A `both` write in the ledger | West restarts with nothing lost and East dies, so West must take over | West's disks were old | The possible loss; the ledger |
| `before_unknown` | West's disks are sound, so East must at some time drop what it overwrote | They are replaced by older ones just after | The item |
| A creation refused in a cut | Only East is asked for the name | Both are. If each accepted when asked alone, both accept here | The refusal |

The last is proved only for two sites. With a witness, the region that owns the name could cede it through the witness. That needs a second path between the shards,
and a record of what was ceded that survives takeovers, moves and old disks. We have not built it, and the promises say so.
