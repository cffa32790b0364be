# The feed as a source of events

2027-01-10

The feed was made to keep a copy. Tried as a source of events, it failed a new user. A consumer that paused for nine minutes got
40,017 resets and no events, though 210 tenants had changed. Nothing said who had made a write, or how far behind a page was.

## How far behind a page is

| Way | Why not, or why |
|---|---|
| The region's lag, from the mirror | It says nothing of the consumer's own backlog, nor of the region's writes that wait in a cut |
| The date of the first entry that was not given | It is of another machine's calendar. A leader that is ten minutes ahead hides ten minutes of backlog, and an archive would claim times that it lacks |
| **Sightings:** a replica notes its logs' ends, and an instant by which it had all that was acknowledged | Only one monotonic clock is used. A place that has passed those ends has all until that instant |

A full page does not ask every shard, so the cursor carries each shard's time, in one byte. That much is by a calendar.

- **A wrong guess.** When a cursor came from a node whose calendar was ahead, I shifted its times as if no time had passed. The
  simulator's calendars are days apart, and the new rule of the checker failed 3 of the first 40 seeds: a consumer that went from node to
  node in a cut lost each pause, so its lag hardly grew. Such a cursor's times are now forgotten.
- Seed 82000500006 then understated a lag of 12.6 s by a fraction of a second. Clocks may be 1% slow, which the mirror allowed for and I had not.
- The flag `intact` first took a ninth bit, and so a second byte for each place. The longest cursor came to 15,636 bytes, of 15,360 allowed. It
  now takes the place of the bit that said "begun".

## Resets only for what changed

A tenant's row has the offset of its last write, and a walk knew where its consumer had been. What was missing is whether the
consumer had *every* tenant there: one whose first walk was cut short does not. That is `intact`. A cursor of an earlier release that is
already stale lacks it, and gets all resets once more.

`gap=fail` refuses only when a reset would be given, so the consumer of a quiet tenant is not refused for its neighbours' writes. It can
refuse needlessly: a tenant whose only change is still in the logs looks like one whose earlier changes are not. The refusal must
beat the other shards' items, or a busy cluster would never show it.

## `from=now`

| Begin at | Fault |
|---|---|
| The last safe entries | It gives writes that were acknowledged before the call. And that pair of offsets may split a move, and so break a tenant's order |
| **The logs' ends, as a walk does** | If a takeover strands those, tenants that changed since get resets. That needs a cut at that very moment |

The first page comes at once, and only with every shard's place. If it waited for a write, a retry after a node's death would begin later,
and nobody would know.

## The author

`by` is the credential's name, in the command and in the entry: 3 bytes and the name. A replay needs no field, since its resolution has the operator.
A number for each credential would save about 8 bytes a write. It would need a table that outlives revocations, and that both logs share and a takeover can undo. That was not built.

## A day of logs

- A shard's state had a milestone for each tick, which is 8,640 for a day, and the state is encoded whole. It now keeps 64, and drops the one whose
  neighbours are closest by age and by bytes. The previous release cannot do that, so the default stays five minutes until the upgrade is finished.
- The window of an eighth of the free space still held room when writes were first refused. Retention now falls to five minutes well before that.
- A purge waited for the logs for up to half an hour, and by default five minutes. It now waits five at most, so a longer retention delays none. At first it then dropped the neighbours' entries too; it now [blanks its own](deleting-a-tenant.md).
  **The cost:** each deletion cuts its shard's logs short. A platform that deletes a tenant a day in every shard never has a whole day. Blanking only the
  deleted tenant's entries would mend that. It means rewriting runs of both logs alike on six replicas, and was not tried.

**Not measured:** what `by` and a day of logs cost the peak. Logs that fill their share add keys to the store's index, and may make compaction copy more.
`FOLLOW=0 benchmarks/archive/run` compares two binaries, and needs a long `ALONE` for the latter.

No story catches the planted bug "let a stale place wait for its own backlog", since a place that goes stale is made anew, without the flag. A unit test gives it a cursor with both.
