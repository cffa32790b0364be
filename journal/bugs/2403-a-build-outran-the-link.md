# 2403. An index's build outran the link

**How it showed.** On a link of 20 Mbit/s one tenant's build took the lag past 17 s, and 11 of a neighbour's 14 `safe` writes failed.

**Cause.** Only clients' writes were counted as undelivered, and held for lag.

**Fix.** The steps that build, clear and expire count as the writes of one more tenant, and wait for the same window.
That alone passed the story, and left the lag at 23 s on real processes: a shard that has a backlog counts no entries. There, each step now waits until the one before is delivered.

**Cost.** Those go no faster than the link.

**Test.** `TestABuildDoesNotOutrunTheLink`.

**Found by** a model, testing on real processes.
