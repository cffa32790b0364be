# A tenant is restored whole

2027-01-10

An operator who undid a bad deploy by the manual could lose the orders again. A restore put records back and only added settings, skipped numbers only where that
seemed needed, and learned of a quota or a unique index when it was half done. Six cases on real processes showed that. Nothing here was timed; the costs are counts of requests.

## Unique indexes in the way

| Option | Why not, or why |
|---|---|
| Drop them, and build them again after the records | A restore that dies leaves the tenant with no unique index, and a cut refuses the drop |
| Order the puts | Two records that swap their values have no order |
| **Delete each record whose unique values change, and then put** | Chosen. It fits the pass that frees room, and the index holds throughout. The feed shows a delete and a put for such a record |

An index that was building when it was saved may not fit the saved records. Refusing the tenant would make that backup useless, so the index is left out and named, as it would have failed.

## An earlier write that was replayed later

| Option | Why not, or why |
|---|---|
| Only name it | The order is gone until somebody acts |
| Refuse the restore | No other time will do, since the damage came before the replay |
| Open its item again | A new state of the ledger, which takeovers must retract and both regions must agree on. It would work only at level 5, and not for an emptied item |
| Take the replay from the archive | Its documents were worked out on the damaged records, so its stock has the deploy's error |
| **Work the write out again on the saved records** | Chosen. It needs nothing of the servers, and a repeat of the restore writes nothing. Only adds are made on a record that has changed. Anything else is named, and fails the command |

A backup's file is not of one instant, so it may have the replay already. There the write is made only if its records are just as it found them.

## Epochs

The first guess was to give the archive an event for each move and takeover. That mends one case, and only for new archives: a backup knows no later epoch either, and nor does a restore to an
earlier time. So a created tenant skips by the date, as numbers do.

A tenant that exists would need a raise. A takeover could strand it, and the filing of that entry would count its 10¹⁵ epochs as epoch bumps, after which later bumps would raise nothing.
Deleting and creating the tenant would end its credentials. So at first one with a lower epoch than the saved one was refused, unless the operator named it.

That left a tenant at the saved epoch wrong, and stopped a rebuild that 0.4.0 had documented. The fear was needless: a stranded import has the same trouble, and its rise is marked as part of the epoch's base.
So the raise carries the base that it gives, and both the filing and the undo take it as they take a stranded creation's. It precedes the write that skips the numbers, in one command. If it came after, that write's
safety would not cover it, and the sequences would later shift for the raise just as far as a survivor's do for a takeover.

## Repeats of undone writes

Making such a repeat a new write would replace an idempotency record, which the ledger matches with stranded writes. Refusing every repeat from before the restore would also refuse orders
that stand. So the restore names a run of seqs, and only those are refused.

That first design only ever added runs, and called each repeat `not_applied`. A tester sold twice with it, after a restore that corrected another.

| Option | Why not, or why |
|---|---|
| Only call the outcome unknown | Needed anyway, since a restore may die halfway. But a write that is plainly in force would stay refused |
| Cut the earlier runs when a restore begins | It may die before the write is back |
| Cut them when it ends | A third restore, to a time between the two, needs the run that was cut |
| **Keep every run, with the seqs at which its restore began and ended** | Chosen. A repeat goes back through them, and passes over those that a later, ended restore has undone |

## Mending the archive

| Option | Why not, or why |
|---|---|
| Never read again, and take a new copy | One lost second would cost the tenants that were written in it all times until that copy |
| Read again only if no tenant was deleted since | One may be deleted during the reading |
| Read again into a new generation | It would need a copy of all files before the hole, which may be a day's |
| **Read again, and keep the abandoned chain** | Chosen. A list in the summary freezes its files, and a restore tries each chain that has its time |
