# 373. A re-seed listed only one of two losses

**How it showed.** West lost all its disks while it re-seeded East, and took over again, empty. 392 of West's writes were lost, and a loss was listed only for East's log.

**Cause.** A re-seed keeps one loss window for its end. When both logs had one, the second replaced the first. And if the survivor
repeated its term, the re-seed went on with the window from before the loss.

**Fix.** A re-seed compares its old inbox with the survivor's log once more, as it ends (`noteSurvivorsLoss` in `shard/losses.go`). `TestAReseedListsTheLossesOfBothLogs` failed before.

**Not explained by this.** The checker also refused 211 writes of East's in that run. East had kept its disks, had trimmed those writes from its log, and had begun to give
way to West. Their loss was listed, but the checker allowed one only if the writer had lost its disks. [Their records did reach the ledger](../findings/six-seeds-with-copies.md).

**Found by** the simulator: seed 3074001978, on the branch of splitting and before any shard had divided.
