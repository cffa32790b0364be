# What the models found

2027-01-04

The starting design had been checked with a region as one process, and listed what was only reasoned. We wrote those
parts in Promela while the code was being written, and then changed each model to follow the code.

Seven small models, not one. The first model of old disks alone passed 50 million states and 4 GiB without finishing,
and a trace through everything at once would be unreadable. Each message that was ever sent may arrive at any later
time, so there are no channels, and a cut is a step put off. Real time is in one model only.

| Model | States | Rules, each caught when dropped |
|---|---|---|
| `clocks` | 774,792 | 8 |
| `votes` | 4,429,702 | 13 |
| `lives` | 660,686 | 7 |
| `twosites` | 1,480 | 7 |
| `log` | 208,416 | 9 |
| `reseed` | 2,287,354 | 8 |
| `disks` | 7,387,174 | 8 |

## Holes

Most of the holes in the right to write showed while writing its promise down, before spin ran; each is now a mutant.
They are in [right-to-write-mended.md](right-to-write-mended.md). Spin found one that nobody had seen: a ruler that
comes back from old disks and grants its own lease on a vote that it has given up.

The design's recovery of a copy from a leader was wrong twice. A copy that has just started must not even acknowledge
appends, or a replaced leader commits with it. And "caught up" must mean the leader's last entry, not its last committed
one, since an acknowledgement from the copy's earlier life may be counted later. The code has no such path: every copy
compares with all the others. There, adopting the highest term is not enough; the vote in that term must count as spent.

The log, moves, rival takeovers and the undo held as first written. The re-seed did not:

| The run | The mend |
|---|---|
| A shard gave up halfway through an undo, and then the ruler lost its disks. Each surrendered to the other, for ever, though one had everything. | Finish the undo first. |
| A salvage changed the ruler's ledger by no entry of any log. Disks from before it compared as sound, and the ledgers differed for ever. | A salvage leaves an entry. |
| A ruler from old disks lacked entries of its own that the other held, and the re-seed wiped them. We first excused this in the model as a double fault. The simulator then lost a `both` write that way. | Salvage the inbox too. |
| A ruler past its budget drops its log, the deposed region takes over, and those writes reach no ledger, with no disk lost. | The shard that abandoned its log wins. See [the last gaps](closing-the-last-gaps.md). |

## Mutants that survived

A surviving mutant is a rule that is not needed, or a promise that is too weak.

- "The attempt does not rise while ruling" is not needed: the witness takes up a vote whenever it reads a decision.
- "Re-seed if the ruler lacks its own entries" is not needed in the model: after a rejoin the ruler sees it, and surrenders.
- "A cut below a salvage means a re-seed" needs two takeovers and a restore, which is beyond the bounds. It is only reasoned.
- "The unborn move in a takeover" and "leave a term out" survived weak promises, which we strengthened.

`twosites` also hid a real bug. To avoid ties, it let a region pick a term above one that it had never heard of. The
simulator found what happens when it cannot; see [bugs-found-by-simulation.md](bugs-found-by-simulation.md).
