package apply

import (
	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// What an operator's words change in a shard's state. Package mirror says which shards a word is for.

// awaitChoice keeps a shard from serving beside another side of a fork.
// If it served until now, it has forgotten nothing.
func (c *Change) awaitChoice() {
	a := c.ShardState
	a.Proved = a.Proved || !a.Waiting
	a.Waiting = true
	a.Forked = true
	c.Restated = true
}

// keepFork records that an operator has chosen this side of a fork. The peer shard gives way when it hears so.
func (c *Change) keepFork(k *shardpb.KeepFork) {
	a := c.ShardState
	a.KeptOver = k.Over
	c.awaitBumpPast(k.Word)
	c.noteRecoveryAlone(k.Word)
}

// noteRecoveryAlone is for a word that keeps this shard's records, though they may be old.
func (c *Change) noteRecoveryAlone(word *shardpb.Word) {
	a := c.ShardState
	c.noteRecovery(word)
	if word != nil && a.MayHaveForgotten() {
		a.Recovery.NoteWhatIsLeft(a, a)
	}
}

// noteRecovery does nothing for a command of release 0.1.0, which has no word: other replicas have applied it already.
func (c *Change) noteRecovery(word *shardpb.Word) {
	if word != nil {
		c.ShardState.Recovery = c.ShardState.Recovery.Next(word.UnixMs)
		c.Restated = true
	}
}

// awaitBumpPast holds writes back until an epoch bump that is proposed from now on, and passes the word's date.
func (c *Change) awaitBumpPast(word *shardpb.Word) {
	a := c.ShardState
	a.NeedsEpochBump = true
	a.StartedAfresh = true
	a.EpochBumpsAtLoss = max(a.EpochBumpsAtLoss, generation.OfDate(word.GetUnixMs()))
	c.Restated = true
}

// learnRecovery takes what a peer shard of the same history knows of their last recovery.
func (c *Change) learnRecovery(peerShard *ownership.ShardState) {
	a := c.ShardState
	a.Recovery = a.Recovery.Merged(peerShard.Recovery)
	if a.MayHaveForgotten() {
		// The word may have reached only the peer shard, which now confirms this one.
		a.EpochBumpsAtLoss = max(a.EpochBumpsAtLoss, generation.OfDate(a.Recovery.GetUnixMs()))
	}
	c.Restated = true
}

// noteDisksCurrent records an operator's word that this region's disks had lost nothing at a recovery.
func (c *Change) noteDisksCurrent(serial uint64) {
	r := c.ShardState.Recovery
	if left := r.Log(c.Here); left != nil && r.Serial == serial {
		left.DisksCurrent = true
		c.Restated = true
	}
}
