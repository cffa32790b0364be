package shard

import (
	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// What an operator's words change in a shard's state. Package mirror says which shards a word is for.

// awaitChoice keeps a shard from serving beside another side of a fork.
// If it served until now, it has forgotten nothing.
func (c *change) awaitChoice() {
	a := c.shardState
	a.Proved = a.Proved || !a.Waiting
	a.Waiting = true
	a.Forked = true
	c.restated = true
}

// keepFork records that an operator has chosen this side of a fork. The peer shard gives way when it hears so.
func (c *change) keepFork(k *shardpb.KeepFork) {
	a := c.shardState
	a.KeptOver = k.Over
	c.awaitBumpPast(k.Word)
	c.noteRecoveryAlone(k.Word)
}

// noteRecoveryAlone is for a word that keeps this shard's records, though they may be old.
func (c *change) noteRecoveryAlone(word *shardpb.Word) {
	a := c.shardState
	c.noteRecovery(word)
	if word != nil && a.MayHaveForgotten() {
		a.Recovery.NoteWhatIsLeft(a, a)
	}
}

// noteRecovery does nothing for a command of release 0.1.0, which has no word: other replicas have applied it already.
func (c *change) noteRecovery(word *shardpb.Word) {
	if word != nil {
		c.shardState.Recovery = c.shardState.Recovery.Next(word.UnixMs)
		c.restated = true
	}
}

// awaitBumpPast holds writes back until an epoch bump that is proposed from now on, and passes the word's date.
func (c *change) awaitBumpPast(word *shardpb.Word) {
	a := c.shardState
	a.NeedsEpochBump = true
	a.StartedAfresh = true
	a.EpochBumpsAtLoss = max(a.EpochBumpsAtLoss, generation.OfDate(word.GetUnixMs()))
	c.restated = true
}

// learnRecovery takes what a peer shard of the same history knows of their last recovery.
func (c *change) learnRecovery(peerShard *ownership.ShardState) {
	a := c.shardState
	a.Recovery = a.Recovery.Merged(peerShard.Recovery)
	if a.MayHaveForgotten() {
		// The word may have reached only the peer shard, which now confirms this one.
		a.EpochBumpsAtLoss = max(a.EpochBumpsAtLoss, generation.OfDate(a.Recovery.GetUnixMs()))
	}
	c.restated = true
}

// noteDisksCurrent records an operator's word that this region's disks had lost nothing at a recovery.
func (c *change) noteDisksCurrent(serial uint64) {
	r := c.shardState.Recovery
	if left := r.Log(c.here); left != nil && r.Serial == serial {
		left.DisksCurrent = true
		c.restated = true
	}
}
