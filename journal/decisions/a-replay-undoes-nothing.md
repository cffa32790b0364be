# A replay undoes nothing

2027-01-04

**The problem.** A replay without force compared each record's bytes with what the stranded write had found. A put was stranded,
the buyer deleted the order in the new epoch, and `homeport stranded replay --all` brought it back: absent then, absent now. So with
put-then-delete, with A-B-A, and with a put of the same bytes. `TestAnyLaterWriteIsAConflict` has eight stranded writes that must be refused, and the old rule refused two.
The checker compared bytes too, so 30,000 seeds had seen nothing.

Bytes were chosen so that a run of stranded writes to one record replays in order, which ETags would not allow. That had to stay.

## The rule

Ask which write last touched the record. The replay is clean if that is the very write that the stranded one found, or the replay or
retry of it. One function, `judge`, decides for the replay and for the listing.

A put is easy, since a stored record names its write. A delete leaves nothing, and the deletes that matter come *before* anyone knows
that there is a stranded write: between the takeover and the rejoin. We weighed these on paper, and built only the last.

| Option | Why not |
|---|---|
| Search the survivor's log when an item is filed | Millions of entries to read in the rejoin, and none left once the log is abandoned. Later deletes need a second mechanism |
| A tombstone in place of the record | Every list, digest and read must step over it. And a record without a document already means a reference, in an undo |
| A fixed table of buckets for each tenant, holding the last delete's seq | Bounded for nothing, but a collision is a false conflict, and a stranded delete cannot be taken out again. The regions would differ |
| **A tombstone for each delete, in a table of its own, while the tenant is watched** | Kept. It is only added and removed, by the two functions that apply and undo an entry, so both regions have the same |

A takeover watches every tenant of the shard. The watch ends for each tenant once the other region has rejoined and the tenant has no open
item, so one forgotten item does not make 40,000 tenants keep tombstones for weeks. It keeps at most 100,000 for each takeover; past that, an absent
record is `unknown`. With no watch in a shard, a write pays for one test of a boolean.

A watch may not end as soon as its last item is closed. A discard can be stranded like any write, and the item is then open again.

**What still counts as clean.** If an operator forces the first write of a run over a later write, the rest of the run replays without force.
They overwrite only that replay. (That was wrong, and [is no longer so](../bugs/47-the-ledger-misjudged-replays.md).)

## Two wrong guesses, both found by the simulator

Both took a stranded branch to be the writes of one term. It is not when a region takes over in turn, goes on writing, and then loses to its rival.

- A write was linked to its tenant's stranded creation by their term. About 5% of 600 seeds failed. Such a write would have gone unforced into a namesake with another home.
- The watch that counts for a write was the first to begin after its term. For the later part of such a branch that is too late: seed 348 called a write of the winner's
  "earlier". Had it been a delete, the replay would have undone it. A branch is now judged from its first write.

The first version of the checker's rule for replays could not fail in practice. With tombstones planted out, the rule for the listing failed 56 of 200 seeds, and that
for replays none: buyers replay a random item now and then. A run now ends by replaying items whose records look unchanged, and 31 of those 200 undo a write.

## What it costs

One shard in each region on simulated machines, with 833 tenants and 100,000 stranded puts of 500 bytes to one of them. Five runs each of 15932f0 and 7ee88e7, in turn, on an idle machine. Medians and ranges:

| | Before | After |
|---|---|---|
| Writing them, ms | 1,885 (1,619 to 1,933) | 1,863 (1,675 to 1,905) |
| The takeover, ms | 6.2 (5.4 to 7.8) | 6.9 (6.5 to 7.3) |
| The rejoin, both regions, ms | 1,175 (1,112 to 1,191) | 1,349 (1,269 to 1,644) |
| Listing them all, ms | 898 (802 to 963) | 2,509 (2,380 to 2,756) |

So a rejoin is 15% slower, presumably because filing an item rewrites its tenant's watch. A listing takes 25 µs an item in place of 9, since it now judges each. We have not tried to win either back.

## A stranded tenant

A creation that was undone was only counted, and its writes replayed as `tenant_not_found`. It is now an item with seq 0, so it sorts before them, and every
tool that replays in order brings the tenant back. The other way was to let the first write's replay create the tenant; but a tenant with no writes would stay lost, and nobody could discard it.

If the name has been created again, we follow the API, to which a second creation with the same home is a repeat. With another home it may be another merchant,
so the writes wait for an operator. The replaying region owns the tenant whatever its home, or the next replay would race the creation across the link.

## An item of a gigabyte

A thousand small stranded operations, and then a megabyte under each key, made one item of a gigabyte. An item now leaves out `current`, and then `before`, past 8 MiB, and
says so. We kept the stranded documents themselves, since an export is their only copy outside the cluster. A page ends at 64 MiB *read*, as an item can read much and show little, and a bulk replay asks for
answers without documents, as it has 256 under way. With that item on `homeport local --memory 512MiB`, listing and exporting took 0.04 s each, and no node passed 122 MiB. The documents there compressed well.

## Two branches filed as one

In seed 4003458 an item said `earlier` where it should have said `written`. We suspected the watch's periods, and they were right. West had undone its writes for one takeover,
taken over in turn before they crossed the link, written again, and then been re-seeded. The salvage filed all of that under the last term, so it looked like one branch,
and a retry of an undone write passed for what the later ones built on. With a delete in that place the item had no conflict at all, as `TestASalvageKeepsTwoBranchesApart` shows.
A salvage now keeps the term that first stranded an entry, as a rejoin always did.

## One branch filed as two

Seed 5204909, one of 30,000, was the reverse. West filed the first piece of East's salvage, took over again, and filed the rest under its new term.
We first blamed the checker, since the replay that it complained of was right: it followed the retry of an earlier write of the same branch. But once the checker
joined the halves, it found items that said `earlier` of records that West had written afresh. The second half was judged from where the first ended, and with a delete
in that place an item had no conflict at all, as `TestATakeoverAmidASalvageLeavesABranchWhole` shows. So we left the checker as it was. A salvage now says whether the entry
before each piece is still in force, and if the survivor has already filed that entry, the piece goes under the same term.

## Two branches judged as one

In seed 62012987, one of 30,000, items said `written` of a record that only a write before their own branch had touched. West had lost to a rival takeover and undone its writes, had received part of East's log,
and had taken over again before the entry of East's takeover arrived. A branch is judged from the earliest fork of all that one takeover cut off, and those were told apart by the watch's periods alone.
East's takeover had no period, as it was itself stranded, so East's writes were judged from where West's old ones had forked. No replay undid anything, but sound ones needed force.
A fork is now left out if an earlier takeover had cut it off, as `TestABranchIsNotJudgedFromWhereAnOlderOneForked` shows. We did not judge each branch from its own fork alone: a salvage files both logs, and one may build on the other.

Seed 62007121 of that sweep had an item say `earlier` for `written`. A rescued item has no seq, so its retry passed for that of the earliest write. 35c54e7 had mended that meanwhile, and with that commit alone the seed takes the same course and passes.

Seed 1064086058 was the same mistake across epochs. An operator forced a rescued request of epoch 1 over some records, and items of a later epoch said `earlier` of them, as if an earlier takeover had stranded it.
A rescued item only has the epoch in which it was filed, so its replay now counts as any other write, as `TestTheReplayOfARescuedWriteDoesNotPassForThatOfAnEarlierBranch` shows.
We could have taught the checker to trust that epoch, which was right in this seed. We chose the rule that asks for force more often, since a wrong `written` undoes nothing.

## Programs that know only of writes

Listing creations among the writes broke the audit as it was at `aaf5576`, which takes every item for a write and compares their number with `stranded_writes`. So a listing has
creations only if `kind` asks for them, and the status counts them apart. We again considered letting a write's replay create its tenant, and did not: a replay that was then refused
would have changed something, and an item's `conflict` would no longer say what a replay does. Such a program gets `tenant_not_found`, as it always has, and the detail names the creation.
