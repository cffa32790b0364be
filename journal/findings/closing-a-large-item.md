# Closing a large item

2027-01-04

## The problem

An outside checker strands three commits of 1,000 small operations, puts 1 MiB under 300 of their keys, and then has an operator
replay everything. Its other callers stalled for 1.1 to 1.4 s in every run. In two runs of three a neighbour's put was
`unavailable`, and an operator's dry run had no answer in 8 s.

Our guess was that judging those commits read a gigabyte. It was wrong: judging stops at the first record that was written since.
We ran the steps apart, with a watchdog that printed the loop's stack after 150 ms. The stall came from another stranded write,
which had no conflict at all: a commit of 23 deletes, each of a record of 1 MiB. Its item held the 23 MiB that it overwrote.
The replay read that item three times and the records twice, unpacked both to compare them, wrote the item again with its new
state, and stored an undo. Those 46 MiB were more than a small node keeps unsaved, so the loop then waited for a checkpoint too.
The leader's turn took 245 ms, and then each follower's took 350.

The failures followed from the stall. When a shard replaces a silent leader, a node gives up on all that it had passed there.
A put without an idempotency key is then `unavailable`, rightly. But a dry run was treated as a real failover, which may not be
repeated, and so waited out its 15 s.

## What we did

- **An item over 4 KiB is stored in three parts:** its state, its operations, and what it overwrote. To close it rewrites only the
  first. We did not split every item, since a rejoin may file millions and the store charges by the key.
- **A replay leaves its old records unread,** as a commit does, and a forced one does not judge them. Documents that are stored alike
  are not unpacked. Admission counts a replay as able to read 24 MiB, so a tenant has two under way at most.
- **An order that changes nothing goes to the directory's new leader** as soon as there is one.
- **Unread records are bounded in bytes.** Reading the code for others of the kind, we found that 1,024 undos could wait with their
  records unread. In a cut, the next checkpoint would read and store up to a gigabyte at once. The bound is now 48 MiB, by each tenant's
  largest record. So a tenant with one huge record has its small ones read sooner than before; we did not measure what that costs.

For a stranded delete of 24 records of 1 MiB (`TestResolvingALargeItemReadsItOnceAndWritesLittle`, before we made its records smaller), at the leader:

| MiB read, and written | Before | After |
|---|---|---|
| A discard | 72, 24 | under 0.5 of each |
| A replay | 120, 48 | 48, and under 0.5 |
| A forced replay | 120, 48 | under 0.5 of each |

In the checker's replay step, run by itself once each on a busy machine, the neighbour's slowest put fell from 606 ms to 43.

## A bystander's connection

`test/hostile` failed once meanwhile, on a machine with four times more work than cores: in two floods of connections, the
bystanders' new ones were closed. We found one way for that to happen. An eviction weighed the connections once, and then closed them
until the *live* total was low enough, while the flood went on raising it. It could go through its whole list. It now frees only what
was too much when it began. We have a test of that race, but no proof that it was the cause of that run: 16 more floods failed once
before the change, and 16 after it never.

## What remains

- A step of an undo takes at least one entry, and one such as this stores its 24 MiB three times. That held a returning node's loop for 260 ms.
- When a rejoin ended after a second takeover, `matchEarlierTerms` read every item of the shard's ledger in one command. It has since been
  divided into steps (`matchStep`), which `shard/watch_test.go` tests.
- A tenant is not charged for the records that are read later for its undos.
