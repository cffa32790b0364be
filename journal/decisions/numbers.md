# Numbers

2027-01-10.

## The problem

A shop kept its order number in a record, and added one in each order's commit. A cut and a takeover gave 96 numbers to two buyers each, since the survivor's counter lacked the stranded adds. With `both`, no order was taken until the dead region returned.

## Options

| Option | Why not |
|---|---|
| Reserve blocks, each with a safe write | A cut ends the orders once the block is used up. And a region on old disks would use a block again |
| Odd numbers in East and even ones in West | They do not rise by one, and East's second history meets its first |
| Skip a fixed gap at each takeover | Two rivals skip to the same place. With a gap for each region, the loser's block comes up again at its next takeover |
| Put the epoch in the high bits | After a recovery by date an epoch needs all 53 bits by itself |
| Raise the counts when the ledger is filed | The survivor has been giving numbers since long before, and lost disks file nothing |
| **Add a shift that follows from the epoch** | Chosen. Epochs already pass rivals, forgotten takeovers and lost disks, and that has been modelled and simulated at length |

## The argument

A number is its sequence's count plus the tenant's shift. Call a change of epoch a *break* unless it is a move. Each break adds 5,198,503 to the shift for each epoch that it passes, and 5 × 10⁷ for each generation. [One that loses takeovers for a generation](../bugs/2656-a-takeover-shifted-no-number.md) counts from the last generation's start. It is worked out at the next `next`, from the tenant's history, so a takeover does no work, and a tenant that takes no numbers stores nothing.

1. **Within one history** counts and the shift only rise. A move hands over the whole log, so it needs no shift.
2. **Two histories that have parted** differ in their counts by at most 5,000,000, because an owner refuses to give more numbers than that which the other region lacks. That is over an hour at 1,250 orders a second for one tenant.
3. **At most one of them goes on without a break,** and breaks in different histories never have the same epoch. So their shifts differ by at least one step, which is more than their counts do.
4. **The winner passes the loser.** If a stranded rival had the higher epoch, filing its entries raises the tenant past that, which is a break.
5. **A forgotten history** is passed by an epoch bump. The first is worth 10¹³, which passes anything. A later one passes eight forgotten epochs. A recovery by date adds 10⁷ for each second, which is more than a tenant can use.
6. **A replay** keeps the numbers in its write's results, and leaves the counts alone. A command that was rescued from a Raft log has none, and takes new ones.
7. **A restore into another tenant** cannot know what the first has given since the backup, so it counts as a recovery on that date. It does so even if the backup shows no numbers, since the first may have come a moment later. That costs each restored tenant one write. A restore in place needs nothing.

The counts are a table of their own, and the entry carries their old and new values. Hidden records would have saved the table, but the ledger, the feed, the logs and salvage would each have had to leave them out.

## What the simulator found

| Seeds | What | Done |
|---|---|---|
| 1000002, 1000011 and others | After a false word both regions created one tenant, and each began at 1. A replay would have put two orders with one number into the winner | The write records its tenant's first epoch. Its replay into any other is refused, with the conflict `guard` |
| 2001000002 | A leader was cut off with an uncommitted order, and its successor gave the same number in the same epoch. When the successor's disks were lost, the old leader's order was filed with that number | A replay is refused too if the tenant's own order went on under the write's epoch |
| 17000019 | The same, but the successor's order was lost before it had crossed the link. The old leader's was then replayed with the number that the lost one's buyer had seen | [A replay is refused](../bugs/1801-a-replay-gave-a-lost-orders-number.md) if only one disk had the write. At first the checker excused it |
| 11000013 | After more moves than a tenant's history holds, its first number had a gap | A shard that has never had a takeover or a bump needs no history |

## What it costs

A put of 400 bytes took 131 µs of the servers' CPU from the Go client, and 232 with a number. Over HTTP it was 311 and 556. That is one run of 2 s each, on three cores of a crowded machine, by `go run ./benchmarks/interfaces -only 'put 400 B|numbered put' bin/homeport` at `089b75bc`.

Later, on the same cores and three times each in turn, a put took 147 to 162 µs and a numbered one 270 to 283. The causes are those of any commit that is worked out:

- A put that is not its record's last change is kept a second time, uncompressed, in what was asked. A trial without that copy took 226 to 243 µs. It was not kept, since a ledger's item could then not show the put as it was sent.
- Each of three replicas parses, edits and compresses the document, where a plain put is compressed once. That was a tenth of a profile over all the interfaces.

## Where it ends

- **No design can** do these three, while numbers start at 1, rise by one through elections, and are given in a cut. In each, every machine that is asked sees just what it sees in a run where that number is the only right answer.
  - *Two writers on a false word,* in one epoch: copies of a region count on from one state. The loser's replay is refused if the winner wrote under that epoch.
  - *Rivals that each create the tenant* each begin at 1, as they must if the other never heard of it. The loser's replay is refused.
  - *An uncommitted write that outlives its successor's disks, with no takeover.* It may have been acknowledged by those very disks, so it must come into force with its number. A shift at each election would part the two, and leave a gap at each node's crash.
- **A restore rests on a date.** If both its machine's calendar and the node's are wrong, it may go on near an earlier restore.
- **A write that is salvaged from three damaged replicas** keeps its numbers. Its replay is checked against rivals', [unless only its record is left](../bugs/2612-a-salvaged-write-gave-a-rivals-number.md).
- **A later bump [passes only eight forgotten epochs](../bugs/2704-a-bump-passes-only-eight-forgotten-epochs.md),** and a forgotten takeover from old records has 10,000 more. Dates use up the 53 bits, so a generation cannot be worth more. The forgotten numbers then lie far ahead, and are met only if a later shift and count add up to exactly one of them. The step is a golden part of a generation so that small counts of the two never coincide.
- **After 32 moves before a tenant's first number,** in a shard that has had a takeover, that number was not 1. [Neither it](../bugs/2703-a-first-number-after-many-moves.md) nor [a later one](../bugs/2315-three-small-wrong-answers.md) has such a gap now.
- **A power loss leaves a gap of 10¹³** in every tenant, since the first epoch bump is worth that. Counting it as an ordinary generation would give shorter numbers, but would pass only eight epochs in the one state that most clusters are in.
- **A restore and a later recovery by date add up,** and from 2038 can pass 2⁵³. `next` then [fails with `overflow`](../bugs/2702-a-restore-and-a-recovery-use-up-the-numbers.md).
