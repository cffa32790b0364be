package homeportv1

import (
	"fmt"
	"slices"
)

// The codes of a Wait.
const (
	// WaitNotFounded says that all disks are empty, and nobody has run `homeport init`.
	WaitNotFounded = "not_founded"
	// WaitFoundersMissing says that the node knows no directory of its region, and that a new one lacks a founder.
	WaitFoundersMissing = "founders_missing"
	// WaitNodeNeeded says that a group elects no leader until a silent node is started, or one that runs can compare logs.
	// No word stands in for that.
	WaitNodeNeeded = "node_needed"
	// WaitDisksHang says that the shard can commit nothing without a node that runs, and whose disk has stopped.
	WaitDisksHang = "disks_hang"
	// WaitRegionUnconfirmed says that the region may have forgotten or missed something, and the other does not answer.
	WaitRegionUnconfirmed = "region_unconfirmed"
	// WaitShardUnconfirmed says the same of one shard.
	WaitShardUnconfirmed = "shard_unconfirmed"
	// WaitBothForgot says that the peer answers, but may have forgotten too.
	WaitBothForgot = "both_forgot"
	// WaitPredecessorMayRun says that the directory's former machines may still be granting their own lease.
	WaitPredecessorMayRun = "predecessor_may_run"
	// WaitForked says that the shard and its peer each lack an entry that both once had.
	WaitForked = "forked"
	// WaitVotersMissing says that a restarted group waits for a machine whose disk may have more.
	WaitVotersMissing = "voters_missing"
	// WaitTakeoverHeldBack says that a shard does not take over, since its records may be old.
	WaitTakeoverHeldBack = "takeover_held_back"
	// WaitCredentialsFrozen says that no credential can be changed, since former machines may go on honouring it.
	WaitCredentialsFrozen = "credentials_frozen"
	// WaitDamaged says that every replica of the shard is damaged.
	WaitDamaged = "damaged"
	// WaitLeaseLapsed says that the region remembers, but may have been taken over or replaced while nobody could tell it.
	WaitLeaseLapsed = "lease_lapsed"
	// WaitWitnessAwaited says that only the witness would know whether either region still writes on other machines.
	WaitWitnessAwaited = "witness_awaited"
	// WaitRivalFounding says that the other region was founded again, and that its earlier directory is silent.
	WaitRivalFounding = "rival_founding"
	// WaitTokensRefused says that only the bootstrap token is honoured, since the other region may have revoked any other.
	WaitTokensRefused = "tokens_refused"
)

// HistoryName returns a history as a Wait and a VouchRequest name it. Zero stands for none.
func HistoryName(history uint64) string {
	if history == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", history)
}

// Covers reports whether the word holds for a history. One that has not begun could not be named.
func (r *VouchRequest) Covers(history uint64) bool {
	return len(r.GetHistories()) == 0 || history == 0 || slices.Contains(r.GetHistories(), HistoryName(history))
}
