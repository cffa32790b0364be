# 61. A shard stayed stalled although a pair of its replicas could exchange entries

**How it showed.** Every path between the regions lost large packets, but for one. Unless that path ended at West's first replica, or began at East's, the shard never found it.

**The cause.** A node under which the shard had stalled avoided the lead for ten minutes, whichever remote node it had failed with. Once East's three had failed with West's first leader, East tried nothing more.

**The fix.** In East a failure counts only against the remote leader that it was with (`pairing` in `mirror/stall.go`). So each time that West moves, East's replicas are all tried again. Leadership still comes to rest once all nine pairs have failed.

**The test** is `TestAStalledShardTriesEveryPairOfLeaders`, which allows each pair two minutes.

**What it cost.** A shard that no pair can unstall changes its leader in East about nine times in ten minutes, where it used to three times.

**Found by** an independent review of `cd3f5b49`.
