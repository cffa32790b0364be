# 93. An old torn write kept a shard waiting for a missing machine

**How it showed.** In two seeds of the simulator a machine had lost power in the middle of a write, come back and caught up. Another machine was gone for good. The first then restarted once more, and its shards waited for `vouch disks`, though they should have needed nobody.

- In seed 2000200345 only the processes restarted, twenty seconds after the shards had gone on without the missing machine.
- In seed 2000200447 `vouch-after` was set, and true.

**Causes.** A log with a gap cannot prove its disk current, so the segment is retired as soon as the node has caught up. But a leader also keeps its log for a follower that is down, for a minute, and that came first. So the gap stayed just when the proof was needed.

And a start believed no note that a replica had caught up, if that came after a gap. A replica that had been erased and sent afresh since the tear therefore passed for one on an empty disk, which the standing word does not cover.

**Fix.** A segment with a gap is not kept for a follower (`retireSegments`). A note in a later segment than the tear is believed, since the process that wrote it had seen the tear (`replay.go`). A gap that is not a tear still voids every note.

**Tests.** `TestATornSegmentIsRetiredThoughAVoterIsMissing` and `TestAStandingWordCoversAReplicaThatHasCaughtUpSinceATornWrite`, in `internal/core/raft/replica`, and the seeds.

**Cost.** A follower that is behind while its leader retires such a segment needs a snapshot. A process that restarts in the moment between catching up and that retirement is still as unproved as after a reboot.

**Found by** the simulator's random runs.
