# 2655. A lag rested on a losing rival's sighting

**How it showed.** Seeds 152007500820 and 152518501016. After rival takeovers, a consumer that was behind in the loser's region was told a lag that left out the winner's writes.

**Cause.** A survivor takes its own log for all that there is, and [dates the feed](2200-a-page-understates-its-lag.md) by it. It kept those sightings after it had lost.

**Fix.** A node forgets a shard's sightings when its terms change.

**Cost.** After a takeover or an epoch bump, a consumer that is behind knows no lag until it has passed the first read since.

**Test.** `TestALagForgetsWhatWasSeenUnderOtherTerms`, and the seeds.

**Found by** the simulator. A model traced it.
