package lease

import (
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Standing is what a node knows of its region's right to write. It may be out of date; only
// Holder.Holds may decide that a write is acknowledged.
type Standing struct {
	// Term is 1 in a new cluster and rises with each takeover. It is 0 until the node has heard.
	Term uint64
	// Survivor is the region whose takeover began Term.
	Survivor pb.Region
	// Reason says why it did.
	Reason string
	// Elected says that it had the witness's vote. Until it reinstates the other, no rival can have that.
	Elected bool
	// MayAbandonLog says that this region is the survivor, and may leave the other to be re-seeded. See gone.go.
	MayAbandonLog bool
	// EpochBumps counts the times that a takeover may have been lost with a region's disks. A shard may write
	// only once it has raised its tenants' epochs for every one of them.
	EpochBumps uint64
	// RestartEpochBumps is the count with which this region's directory last began anew. A shard that is below it may be of an earlier founding.
	RestartEpochBumps uint64
	// EpochBumpOwed says that one more is to be agreed, when the regions are next in contact.
	EpochBumpOwed bool
	// Recovery is the region's last, or nil.
	Recovery *leasepb.Recovery
	// Skip is zero unless this region is the survivor by a takeover that left out terms.
	Skip Skip
	// Unchecked is the ID of such a takeover that is over, if some shard of this region had no leader to check it. Otherwise it is zero.
	Unchecked uint64
	// Deposed is the region that was taken over and is not yet reinstated, if any.
	Deposed pb.Region
	// OldLeaseExpired says that this region is the survivor, that its directory is confirmed, and that the
	// deposed region's last lease has run out: the shards may now take over.
	OldLeaseExpired bool
	// Waiting says that the directory restarted on disks that were not proved current, and has not been confirmed.
	Waiting bool
	// Vouched says that an operator has told this region to go on without the other's
	// confirmation. It lasts until the other region is heard again or the directory has to wait again.
	Vouched bool
	// VouchedAt is no later than the operator last did so, or zero. The word covers only the replicas that were open by then.
	VouchedAt machine.Instant
	// DecidedAt is no later than this region decided on the term's takeover, or zero if that is not known.
	DecidedAt machine.Instant
	// DisksVouched says that shards may have taken over in this term on an operator's word for their disks.
	DisksVouched bool
	// DisksVouchedAt is before any did, or zero. Only a replica that was open by then may do so. See takeover_on_old_disks.go.
	DisksVouchedAt machine.Instant
	// Absent says that the region was down for some seconds, and has not since learned whether it was taken over meanwhile.
	Absent bool
	// LinkUp says that the other region answered a probe that this node sent in the last 1.6 seconds.
	LinkUp bool
	// LinkUntried says that this process has just started, and that its first probe may still be answered.
	LinkUntried bool
	// RemoteDirectoryUp says that the other region's directory answers this one's, as it must to hold a lease.
	RemoteDirectoryUp bool
	// LinkCut says that the other region is silent, and that this one does not expect to take it over.
	LinkCut bool
	// Witness is "up", "down" or "none".
	Witness string
	// WitnessStaysDown says that it has been "down" for longer than its planned restart takes.
	WitnessStaysDown bool
	// WitnessAnswers says that it can be reached. It is "down" even so until both directories have registered its boot, and while it does not serve this one.
	WitnessAnswers bool
	// WitnessKeepsNoFile says that it has no folder, and so forgets the retired histories when it restarts.
	WitnessKeepsNoFile bool
	// WitnessUnsettled says that the regions have yet to agree on whether there is a witness.
	WitnessUnsettled bool
	// WordHeldUp says that a takeover on an operator's word waits for the directory's disks, and can no longer be dropped.
	WordHeldUp bool
	// Stranger says that a second founding answers for the other region, and Disowned that the other region takes this one for such.
	Stranger, Disowned bool
	// RemoteFounding is the incarnation of the other region's directory that this region deals with, or zero if the node has not heard since the last epoch bump.
	RemoteFounding uint64
	// MovedUnseen says that the directory has left the machines that the other region knows, and so grants itself no lease.
	MovedUnseen bool
	// AwaitsWitness says that this directory waits, that the other has no lease, and that the witness is silent or last saw one of them on other machines.
	AwaitsWitness bool
	// AfterBlackout says that both directories had restarted when this one was last confirmed, so both may be from before a move.
	AfterBlackout bool
	// HasMoved says that the region grants its own lease, and that such a start on its former machines would not stop it.
	HasMoved bool
	// MayLackOutage says that the region takes over only on an order and a word for its disks, since it may lack what
	// was written while it was deposed. See catch_up.go.
	MayLackOutage bool
	// SecondDirectoryMayRun says that a directory was replaced on machines that nobody has seen stop. See credentials.go.
	SecondDirectoryMayRun bool
	// Overlapped says that the region has lately found that it held a lease after the other had taken over.
	Overlapped bool
	// WasDeposed says that the region may have been taken over in some term, and so may have done that without finding it. See overlap.go.
	WasDeposed bool
}

// Holder is a node's share of its region's lease. It is safe from any goroutine.
type Holder interface {
	Standing() Standing
	// Holds reports whether, at this instant, the region has a lease and has not been deposed
	// since term. A write committed under that term may then be acknowledged.
	Holds(term uint64) bool
	// Grant returns what the directory has granted to a history of a shard, which may be nothing. It is never nil.
	Grant(shard uint32, history uint64) *Grant
	// Lapses counts the times that this node's lease ran out and was then renewed. It alone must be called on the loop.
	Lapses() uint64
	// History returns that of the region's directory, or zero if the node has not heard of one.
	History() uint64
	// Waits lists what keeps the region as a whole waiting for an operator.
	Waits() []*pb.Wait
}
