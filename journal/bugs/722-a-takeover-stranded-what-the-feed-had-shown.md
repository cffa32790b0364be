# 722. A takeover stranded what the feed had shown

**How it showed.** West took over, and the feed showed 400 of its writes. East returned over a narrow link and was reinstated. West died, and East's automatic takeover stranded over 360 of them.

**Cause.** While its fork is open, a survivor waits for no delivery. But the reinstatement waited only for the takeover's own entries.

**Fix.** One rule says when a shard need not wait: the other region is deposed, and the shard's fork is open (`ShardState.Alone`). The reinstatement waits until all that was written under that rule has been delivered (`mirror/outage.go`).
Three places had only half of the rule:

- The feed showed a shard's writes at once while it re-seeded its peer shard, though that region was not deposed.
- A quota was answered at once after the rejoin, for as long as the region was deposed.
- So was the order to delete a tenant.

A reinstatement still goes on without a shard that has had no leader for 30 s, or [the other region's sound copy](57-no-true-word-ended-two-waits.md) could never be used. Nobody can say what that shard has shown.
So the reinstated region then does not take over, and raises an alarm, until all its shards have caught up (`lease/catch_up.go`).
At first a plain order still went ahead, and so did the takeover that makes way for a new founding. An order is now refused until `vouch disks` has given those writes up. `recover` gives both, and says what they lose.

A bulk replay already waits for delivery whenever the link is up. In a cut its replays are plain writes, and a takeover that strands one opens its item again.

**What the fix made worse.** If the region died again before its reinstatement, the survivor's forks stayed closed. Its feed and deletions waited, and it could not abandon its log. That window used to be seconds, and is now the whole drain.
So a survivor with the witness's vote takes over again once the region is silent (`leftAgain`). One without it does so on another `failover --confirm-down`.

**Cost.** A region that returns stays fenced until it has the outage's backlog. Until then it cannot take over, and no tenant can be moved to it. Quotas and deletions are answered `unavailable` meanwhile, as after a long cut.
The feed waits while a shard of a serving region is re-seeded.

**Tests.** `test/stories/feed/reinstatement_test.go`.

**Found by** an independent test of the data path, made by a model.
