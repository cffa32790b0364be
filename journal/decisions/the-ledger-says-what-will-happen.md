# The ledger says what will happen

2027-01-10

**The problem.** A trial as a new user followed the ledger's advice, and went wrong three ways. Force restocked an order that both
regions had cancelled ([1303](../bugs/1303-a-replay-restocked-twice.md)). A good order said `guard`, and one that force could not make
said `written` ([1304](../bugs/1304-a-conflict-misled-a-reconciler.md)). The conflict came from a judge that stopped at its first
reason, while a forced replay skipped that judge and had refusals of its own.

## What force may do

In a commit that has an add, every condition is a guard. Options were weighed, and only the last was built.

| Option | Why not |
|---|---|
| Force puts the stranded documents | It would undo every add since, and take stock past its `min` |
| Every `if_match` is a guard | A put under an ETag could then never be forced, and to put twice does no harm |
| A condition fails if its record has a conflict | This left unforced replays as they were. But a later branch may follow an earlier one's replay, so two stranded cancellations both passed (1500) |
| **A condition is judged as a `check` is** | Kept. It holds on the record as it is, or on the named write made again |

The price: if two stranded adds are replayed in reverse, an ETag of the second no longer matches. That item needs a commit in its place.

## Where a conflict comes from

A listing runs the code of the replay over a snapshot, as a summary already did. It first tries force now, and stops short of the write.
If the item has a conflict, and has a guard or a quota to fail, it forces the earlier items in memory and tries again.

The rule asked for was: `guard` exactly when force would be refused once the earlier items are made. It holds with two exceptions,
where it would contradict what a replay does.

- **An item that would replay now has no conflict.** With 3 crates and two orders of 2, both are `null` until one is made. To call the
  second `guard` would break promise F8, since its replay succeeds. To refuse that replay would take a rehearsal of all earlier items for
  each replay by id, which is quadratic.
- **An item that a bulk replay would make is never `guard`,** though forcing an earlier one would take its stock. The summary calls it clean.

The first design said `guard` only if force failed both after the clean items and after all. Then two `written` orders for the same
crates both advised force. So the bulk rehearsal is now only a veto. The checker caught another wrong guess: a stranded commit was `guard`
because the rehearsal had forced the very write that it resolves.

A page rehearses at most 10,000 earlier items, or 64 MiB. Beyond that it says `earlier`, which loses nobody an order.

Processor time to list an item, in µs, for 5,000 items of one tenant in pages of 1,000. These are three runs each, on a crowded machine:

| Items | Before | After |
|---|---|---|
| Clean puts | 12 to 17 | 20 to 26 |
| Clean orders of one line | 28 to 35 | 55 to 65 |
| Orders that are all `written`, with stock for half | 24 to 28 | 323 to 354 |

The last row paid for each page rehearsing from the tenant's first open item. Three changes, not timed apart, took it from 314 to 100, 101 and 112:

- A node keeps the last page's rehearsals for 3 s. The next page goes on with them if the tenant's row and the shard's stored state are the same, and answers as it would have anyway.
- An item is made in its turn at once, where it was first tried and later made.
- No bulk replay makes an item that is `written`, so that rehearsal is left out. The tests still run it, and assert that.

That is still four times what it was before rehearsals, since an item is worked out three times: for its verdict, for force now, and for force in its turn. The profile is flat.
A tenant that is written between two pages gains only from the last two changes. To go on with an older snapshot would help there, but could call an order `guard` after its stock had been refilled.

## Before an upgrade is finished

Replicas must apply a replay as 0.3.0 does. So a new leader rehearses it under the new rules, after a barrier, and answers a refusal itself.

- A client may write between that rehearsal and the entry. So the leader adds `if_current`, which 0.3.0 obeys. A busy stock may then refuse a sound force, which can be repeated.
- A step of a bulk replay is cut short before such an item, and the next passes over it. To refuse the step would have failed the whole operation.
- Not covered: a leader that still runs 0.3.0. Two operators who decided two cancellations within one proposal's time were not, until [2308](../bugs/2308-a-replay-made-a-guard-true-again.md).
