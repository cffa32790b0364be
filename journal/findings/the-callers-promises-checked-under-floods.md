# The callers' promises, checked under floods

2027-01-10. A model tester that wrote none of the code made 64 runs on real processes, on six builds from `09e76b8f` on. [The verdicts](../../test/promises/verdicts.md) have its last check, which followed these.
It found [bug 2060](../bugs/2060-writes-waited-for-a-paced-snapshot.md), and no lost write or wrong answer.

## How

One load sends every kind of request at a few hundred a second. The other is a shop with up to 9,000 callers at once, on nodes of 256 MiB. Each of its documents names its write, tenant and key.
Its checker rebuilds every tenant's order from the feed and the ledger, and compares each get, list, snapshot and page of an index with the state after the write that the answer names.
Writes that it cannot place, such as a stranded expiry, leave their reads unjudged: under 1% in the runs that were looked at, but for the first flood, whose consumer began late and placed only 37%. A third program sends odd keys, numbers and strings, and compares with a model.

The first version of the shop spread its calls over many connections. Callers that keep to one were added, since only those stay with the pollers of HTTP.

One cluster ran for 64 minutes on `02fb8f01`, with four takeovers, an outage of 400 s, and repeats up to 56 minutes late. All of its 256,942 acknowledgements held.
Two more had their first stale return at 17 minutes, one of them half upgraded from 0.3.0. None condemned a replica or filed a write that was in force.

## Complaints that were not bugs

The tester changed its own load or checker after each but the last two. Nobody else has read those changes.

| Complaint | Cause | Change |
|---|---|---|
| The last scan differed from the feed, in three floods | Writes went on during the scan. In one run a bulk replay was put down as the cause. In two, writes of unknown outcome were made 100 s late, probably from a pipelined connection with thousands of requests in line | The load waits for operations to end, and keeps such lines to 40. It did not recur |
| `stranded` for a read with no token | Put down to a snapshot's cursor, whose write was stranded | The cursor counts as that token. It did not recur |
| A possible loss was listed, three times | A region's power loss, or two machines' at once. That is documented | Only the stories that promise none demand none |
| Records expired over a minute late | Replays went on in their tenants, for which expiry waits. In other runs the owner had no lease, or bug 2060 had stalled the shard | Lateness counts from the tenant's last replay |
| No full service within 75 s, under a flood that filled the cores | Bug 2060. With that fixed, the cluster was still not settled after 45 s, though it raised no alarm. The cause was not traced; a third replica's snapshot still gives way | A flood rests after 45 s of waiting. **So a return to three current replicas on full cores is not shown** |
| The regions gave 82 ledger items different conflicts | One region ran 0.3.0, which says `written` where this release says `guard` or `earlier` | None |
| A gateway took 16 s to refuse 44 writes | Both regions were waiting for a recovery. The checker allows 14.5 s | None |

## The check before this one

`dd5809c5` had 68 runs with 557 or more faults, and 735,121 acknowledged writes. They showed no silent loss and no wrong read, and found [bug 1250](../bugs/1250-a-planned-stop-left-unread-writes-unknown.md).
E1 was reworded after them. Tests that were aimed at single features then broke promises that had held there: see the bugs from 1200 on.
