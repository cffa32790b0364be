package limits

import "time"

// This file holds the timeouts that depend on one another across packages, and the relations between them. A timeout
// that concerns one package stays there. Those that follow from the lease's length, which an operator sets, are derived
// in core/region/lease/timing.go, which checks their relations when a node starts.

// How a Raft group notices that its leader has gone, and replaces it. Package replica counts these in ticks.
const (
	RaftTick      = 50 * time.Millisecond
	RaftHeartbeat = 3 * RaftTick
	// A node counts as down after a silence of SteadyDownAfter, or of UnsteadyDownAfter if it has lately been late.
	SteadyDownAfter   = 8 * RaftTick
	UnsteadyDownAfter = 15 * RaftTick
	// ElectionRound is what a real election is given, doubled each time that it was not enough.
	ElectionRound = 5 * RaftTick
	// LeaderChange is how long a group is without a leader after a death, if the first election succeeds.
	LeaderChange = UnsteadyDownAfter + ElectionRound
	// failedElections is the most that two failed elections add to that. Each waits up to twice its round.
	failedElections = 2*ElectionRound + 4*ElectionRound
	// Lump is how long a busy leader may leave a follower without what no commit needs it to have.
	Lump = 20 * time.Millisecond
	// Rest is the longest that a node with many shards leaves a replica unattended.
	Rest = 6 * RaftHeartbeat
	// StaleAfter is how long a replica counts as current once it has proved that it is.
	StaleAfter = 3 * time.Second
)

// How long a region may write, and a node may judge callers, without a renewal.
const (
	// Package lease gives the reasons for these three.
	ShortestLease = 2 * time.Second
	DefaultLease  = 3250 * time.Millisecond
	LongestLease  = 5 * time.Second
	// CredentialLease is the least that a node has left of its credential lease when the directory falls silent.
	CredentialLease = 5 * time.Second
	// VoteWait is how long an operator's order waits for the witness's vote.
	VoteWait = 1500 * time.Millisecond
	// TakeoverWait is how long a takeover may be in coming. It covers the silence that the longest lease requires, and
	// the vote.
	TakeoverWait = 8 * time.Second
)

// How the regions notice that the link between them is cut.
const (
	// RoundTrip is the round trip between sites that the relations allow for.
	RoundTrip = 100 * time.Millisecond
	// PeerShardLostAfter is the silence after which a shard sends its peer shard nothing.
	PeerShardLostAfter = time.Second
	// LinkTimeout is how long after an answered probe was sent the link counts as up.
	LinkTimeout = 1600 * time.Millisecond
	// CommitAllowance is how long before its sender may give up a remote write must have been proposed.
	CommitAllowance = 250 * time.Millisecond
	// RemoteRetryWait is the silence after which no further attempt is made to send a remote write.
	RemoteRetryWait = 500 * time.Millisecond
)

// How long a request may wait inside a region.
const (
	DefaultTokenWait = time.Second
	LongestWait      = 30 * time.Second       // for a token or a log entry
	ReadWait         = 2 * time.Second        // for a read with no token
	SlowRequest      = 500 * time.Millisecond // one that takes so long gets a line in the log
	WriteWait        = 3 * time.Second        // to be proposed
	OutcomeWait      = 5 * time.Second        // beyond that, for the outcome of a write that may have been
	RemoteWriteWait  = 900 * time.Millisecond
)

// MomentIdle is how long a node holds the moment of a snapshot that nobody reads.
const MomentIdle = 30 * time.Second

// How long a caller waits.
const (
	// SendTimeout is how long the Go client waits for the answer to one attempt.
	SendTimeout = 10 * time.Second
	// OrderStartWait is how long one attempt at an operator's order has to start. It outlasts the wait for the
	// directory's leader.
	OrderStartWait = 5 * time.Second
	// DigestWait is how long a region may take to read all its records for a digest.
	DigestWait = 10 * time.Minute
	// CallTimeout is how long the Go client goes on retrying a call.
	CallTimeout = 30 * time.Second
	// GatewayHold is how long a gateway goes on retrying a request.
	GatewayHold = 10 * time.Second
	// PageWait is how much longer it waits for a page that a node may still be sending.
	PageWait = 2 * time.Minute
)

// Each relation is written as the longer time less the shorter. A negative constant is no uint64, so a change that
// breaks a relation does not compile.
const (
	// One lost heartbeat must not start an election.
	_ = uint64(SteadyDownAfter - 2*RaftHeartbeat)
	// A node that has been late is given more time, never less.
	_ = uint64(UnsteadyDownAfter - SteadyDownAfter)
	// The death of a leader must interrupt no read, so the last proof, which is a rest and two heartbeats old,
	// outlasts the change.
	_ = uint64(StaleAfter - (Rest + 2*RaftHeartbeat + LeaderChange))
	// A write that arrives as its shard's leader dies must be proposed by the next one, and not refused.
	_ = uint64(WriteWait - LeaderChange)
	// A write that was proposed as its leader died must learn its outcome, even if two elections fail.
	_ = uint64(OutcomeWait - (LeaderChange + failedElections))

	// The default is a length that may be set.
	_, _ = uint64(DefaultLease - ShortestLease), uint64(LongestLease - DefaultLease)
	// Only the directory's leader renews the lease, so its death would otherwise stop the whole region's writes.
	_ = uint64(ShortestLease - LeaderChange)
	// An operator must be able to choose a lease that outlasts two failed elections as well.
	_ = uint64(LongestLease - (LeaderChange + failedElections))
	// A region that may still write must still be able to tell who its callers are.
	_ = uint64(CredentialLease - LongestLease)
	// The witness must have the time to answer.
	_ = uint64(VoteWait - RoundTrip)

	// A shard stops sending before its region reports the link as cut.
	_ = uint64(LinkTimeout - PeerShardLostAfter)
	// The last attempt at a remote write must cross the link before it expires.
	_ = uint64(RemoteWriteWait - (RemoteRetryWait + RoundTrip/2 + CommitAllowance))
	// A remote write that is proposed at the last moment must have the time to be answered.
	_ = uint64(CommitAllowance - RoundTrip)

	// A client that gave up before the node did would turn a definite answer to a small write into an unknown outcome.
	_ = uint64(SendTimeout - (WriteWait + OutcomeWait))
	// A gateway's callers may have no retries of their own, so it holds their requests until the new owner has a
	// leader.
	_ = uint64(GatewayHold - (TakeoverWait + LeaderChange))
	// A call whose first attempt went unanswered in a dead region must still outlast the takeover.
	_ = uint64(CallTimeout - (SendTimeout + TakeoverWait + LeaderChange))
)
