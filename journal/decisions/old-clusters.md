# Tests meet old clusters

2027-01-10

**The problem.** [Bug 1301](../bugs/1301-a-rejoin-condemned-sound-replicas.md) needs a shard older than 15.5 minutes and a filter that is not yet rebuilt. A simulated run lasts a few minutes, and its filters are rebuilt in a millisecond.
So the simulator compared checksums ten times a second in every run, and never saw it.

## What changes with age or count

| What | After | Old seeds get there |
|---|---|---|
| Logs are trimmed | 5 minutes by default | Yes |
| A second generation of idempotency keys | 15.5 minutes | All |
| A purge trims the logs whatever their retention | 30 minutes | With deletions |
| Keys expire, and the oldest generation is dropped | 61 to 78 minutes | Most |
| Generations are postponed in a cut, or held for a deposed region | A cut or an outage across a generation | Most |
| A replica counts as long behind, and its keys are in doubt | 58 minutes | Some |
| Closed items of the ledger are emptied | 24 hours | A third. The checker is shown the operations that they had |
| Words, recoveries and leases' overlaps lapse | 1 minute to 1 hour | Yes |
| A tenant's history forgets epochs | 32 | Three quarters |
| A tenant forgets earlier quotas | 32 | Half |
| A shard forgets orders | 64 | Half |
| The directory forgets operations | 1,000 | An eighth |
| A replica forgets the ends of Raft terms | 32 | A quarter |
| Dictionaries are made and renewed | 16 and 64 documents | With dictionaries |
| An idle Raft log is started afresh; a node stops counting as unsteady or slow | 1 hour; 5 minutes; 4 minutes | No. These count ticks of the loop, which do not leap |
| Foundings, lost entries, keys of deletions, the witness's retired histories | 16, 64, 64, 1,024 | No |
| Tombstones and marks of a watched tenant; references of an undo | 100,000; 65,536 entries | No |
| Margins of epochs run out | 20 million | No |

## How a run grows old

| Option | Cost or flaw |
|---|---|
| Let the time pass | About 5 s of a core for 16 idle minutes, so minutes for a day |
| Shorter constants in tests | They depend on each other, and the code that ships would not be the one tested |
| Ticks that claim more time than has passed | A shard's age would pass its bound on the true time, which no fault can bring about |
| **All clocks leap ahead together** | Chosen. It is what a pause of every machine looks like. The only setting lets one tick count more than 20 s |

Seeds with 10,000,000 added first go through many moves, quotas and elections, then a long outage with leaps in the cut and after the takeover, and then more generations. Their usual ordeals follow. No kept seed has that digit.
One node of each region rebuilds its filters at once, one after 5 s, and one never. The buyers repeat no write from before a leap, since the checker does not know that keys expire. The stories of `test/stories/retries` cover that.

## What it found

With the deletion of bug 1301 put back, 11 of the first 12 old seeds fail.

On the mended code, about 250 old seeds showed no replica in doubt. They showed that the checker knew nothing of emptied items, which a full disk brings about too. And they found [bug 1480](../bugs/1480-a-conflict-differs-while-a-key-expires.md).
