# Expiry

**The problem.** To expire carts took a job that scanned every tenant for 50 s. An index of their times already sorts them, so the owner can delete what is due.
It must never delete early, by a time that was put off or by a wrong calendar, and a takeover must not hand an operator a million deletes to decide on.

## Finding what is due

| Option | Why not, or why |
|---|---|
| Hide a record on reading | The regions would differ by their calendars, and a page would no longer equal a scan |
| A table of the shard's tenants by their next time | Every write to such an index would keep it up, and both regions would have to clear it. The undo, the purge and the digest would all meet it |
| A replicated cursor, as a build has | Each look would be a command, though nothing is due |
| **The leader looks through the indexes every 10 s, in a reader** | Chosen. The state gains one bit, so a shard that has never had such an index does nothing. It costs one seek for each such index in each survey |

The leader proposes the rows that it found, and applying checks that each is still there. No row is ever stale, so that is as good as `if_match`, and a record that was
rewritten with the same time still goes. One that has changed is left out, where `if_match` would have refused the whole step.

## The date

The first plan was to sweep only while another voter's calendar agrees within 30 s, and to take those 30 s off. That spends half of the promised minute, and a leader
with a wrong calendar would expire nothing until it was noticed. The second latest of the voters' calendars needs no tolerance, and one wrong calendar moves it in neither direction.
A voter's word counts for 5 s, and is not carried forward: two machines that were wrong one after the other must not pass for two at once.

## A stranded expiry

| Option | Why not, or why |
|---|---|
| File it, closed and unlisted | The ledger would keep every expired document, and each listing would pass over them. Its counts, emptying and salvage would all need a new state |
| **Undo it, and note only where its branch began** | Chosen. Only the fork needed it: after rival takeovers, a branch that begins with expiries would seem to have seen the winner's delete. A story shows that |

A stranded put over such a delete says `earlier`, and needs force, which is never wrong, only needless.

## What is settled

A write that puts a time off may be stranded, and its replay needs the record ([2302](../bugs/2302-expiry-deleted-a-record-whose-time-was-put-off.md)).

| Option | Why not, or why |
|---|---|
| Wait while the count of open items falls | The fix of bug 1960. It missed the survivor, a pause, and the first 10 s after a rejoin. A timer cannot know |
| Bring the record back when the write is replayed | The ledger would need every expired document, and readers would have seen a deletion that nobody asked for |
| Wait until the tenant has no open item | One forgotten item would stop its expiry for good |
| A table of open items by record | It would need a feature level, so it would protect nothing during an upgrade, and it would lack the items that were filed before. Every rejoin would write one more key for each operation |
| **The leader waits for a complete ledger, and reads which records the open items name** | Chosen. Nothing is stored. The leader reads a page of 2,048 items in a tenant's turn, and keeps the hashes until an item is opened or the tenant has nothing due |

The wait covers the survivor's own tenants too, since a rival may have taken those. The first plan read the items at each survey. With 3.9 million open, that would have been 4 GB every 10 s.
Past 65,536 records for one index the leader keeps no hashes, and spares them all.

## What the tests found

No client is told of an expiry, so the simulator is told of each as it is applied, and the checker places it by its token. Seeds from 8,000,000 have carts whose times fall within 15 s,
and a calendar in each region that steps by 20 s, a day or 1,000 days. 240 seeds made 5,189 expiries, of which 263 were stranded. None was early, late or filed.

- The checker at first joined an expiry to any branch that ended just before it, even one of an earlier founding. It is now told which write each follows.
- It then could not tell which takeover had cut off a branch that ends in an expiry (seed 18000100). It now goes by the branch's last item.
- Seed 1008000002 showed [a rule of the checker that was too strict](../findings/checks-that-became-looser.md), and has nothing to do with expiry.
- Seed 150008000022 met a stated limit of indexes: a tenant that the loser of rival takeovers created alone is replayed without them.

## Speed

`go run ./benchmarks/indexes -only-large bin/homeport` has 200,000 orders with three indexes fall due at once. In one run at e4905ed2, on 20 quiet cores, 45,000 went a second. A neighbour's
write p50 and p99 were 2.3 and 6.8 ms, and 1.6 and 2.8 before. A million went in 26 s after their survey, at 38,000 a second, with a p50 of 2.5 ms and a p99 of 7.3 (`d16e8054`, once). So the neighbours' tail is **over 1.5 times.** It waits
[where it does behind a build](indexes.md#where-the-neighbours-wait). With all six nodes on three crowded cores the rate was 11,000, and 16,000 once a step was read beside the last and sized by admission.

## What is left

- Expiries after a rejoin count among the 100,000 deletes that a tenant with open items keeps tombstones for. Past that, that tenant's stranded puts of new records have the conflict `unknown`.
  That is true, and force passes it. An expiry could go without a tombstone, since records that open items name are spared. But not those that an item needs absent, so such an item would be called clean over a client's put.
- A region of one node goes by its one calendar.
- No metric says how far behind the sweep is.
