package machine

import pb "tidewell.dev/homeport/proto/homeportv1"

// Site is where a process stands: in a region, or at the witness's third site.
type Site uint8

// The three sites. A region's has the region's number.
const (
	East    = Site(pb.East)
	West    = Site(pb.West)
	Witness = Site(3)
)

// Region returns the site's region, which is not valid for the witness.
func (s Site) Region() pb.Region {
	if s == Witness {
		return pb.Region_REGION_UNSPECIFIED
	}
	return pb.Region(s)
}

func (s Site) String() string {
	if s == Witness {
		return "witness"
	}
	return s.Region().Name()
}

// Peer is where to send.
type Peer struct {
	Site    Site
	Address string // host:port
}

// Sender is a process. The transport has checked its cluster, shard count and site.
type Sender struct {
	Peer
	Name   string
	BootID uint64 // drawn at random each time the process starts
}

// Topic names the part of a process that a message is for.
type Topic uint8

// The topics. Their numbers are on the wire.
const (
	TopicRaft        Topic = 1  // appends, votes and their answers
	TopicHeartbeat   Topic = 2  // liveness between nodes that share Raft groups
	TopicSnapshot    Topic = 3  // Raft snapshots, in chunks
	TopicDirectory   Topic = 4  // reports to the directory, and its answers
	TopicTopology    Topic = 5  // members and placement, between the two directories
	TopicLease       Topic = 6  // a region's lease, passed on to its nodes
	TopicGrant       Topic = 7  // grants and votes, among the directories and the witness
	TopicCall        Topic = 8  // requests passed to another node of the region
	TopicMirror      Topic = 9  // log entries on the link
	TopicMirrorBeat  Topic = 10 // handshakes and heartbeats on the link
	TopicRemoteWrite Topic = 11 // writes forwarded over the link
	TopicSeed        Topic = 12 // a shard's snapshot on the link
	TopicRemoteView  Topic = 13 // an operator's questions to the other region
	TopicLagProbes   Topic = 14 // what a shard's replicas know of its lag
	TopicRollCall    Topic = 15 // a leader's question whether it is still followed
	TopicRemoteBody  Topic = 16 // the requests of large remote writes, ahead of their orders
	TopicRemoteRead  Topic = 20 // reads passed on over the link
	TopicRemotePage  Topic = 21 // the large answers to those
	TopicRepair      Topic = 30 // values that a replica cannot read, from either region
	TopicGap         Topic = 31 // entries that a replica's log has lost to damage
	TopicParcel      Topic = 25 // sealed moves, which the witness passes on during a cut
	TopicStopping    Topic = 18 // a node's notice to its region that it is about to stop
	TopicLeaseRaft   Topic = 24 // as TopicRaft, for the directory, on which the lease depends
	TopicArriving    Topic = 32 // the transport's own notice that more of a large TopicMirror message has come
	TopicKnock       Topic = 26 // the directory's test of whether a node can be dialled
	TopicKnockAnswer Topic = 27 // that it can
	TopicProbe       Topic = 28 // a test of whether large packets pass between two nodes that share Raft groups
	TopicDetour      Topic = 33 // TopicCall's messages, by way of a third node
	TopicDetourPing  Topic = 34 // tests of whether that is needed
	TopicPieces      Topic = 40 // long lists of credentials, from either region
)

// ArrivingBytes is how much comes between two notices of TopicArriving. The last part, which is at least as long, is
// followed by the message itself.
const ArrivingBytes = 128 << 10

// Notices returns how many of TopicArriving precede a message of so many bytes.
func (t Topic) Notices(bytes int) int {
	if t != TopicMirror {
		return 0
	}
	return max(bytes/ArrivingBytes-1, 0)
}

// Lane is a connection of its own, so that what is urgent never queues behind what is large.
type Lane uint8

// The lanes.
const (
	LaneControl Lane = iota
	LaneData
	LaneCalls
	LaneReads
	LanePages
	LaneBulk
	// LaneKnock is opened only toward the node that is to be tested. Answers take another.
	LaneKnock
	// LaneProbe is for messages that may get their connection stuck. It never falls back on small packets.
	LaneProbe
)

// ForCallers reports whether a lane carries callers' requests and answers, which nothing in the core bounds.
func (l Lane) ForCallers() bool { return l == LaneCalls || l == LaneReads || l == LanePages }

// Lane returns the lane that the topic travels on.
func (t Topic) Lane() Lane {
	switch t {
	case TopicRaft, TopicRollCall, TopicMirror:
		return LaneData
	case TopicCall, TopicDetour, TopicRemoteWrite, TopicRemoteView:
		return LaneCalls
	case TopicRemoteRead:
		return LaneReads
	case TopicRemotePage:
		return LanePages
	case TopicSnapshot, TopicSeed, TopicRemoteBody, TopicTopology, TopicRepair, TopicGap, TopicParcel, TopicPieces:
		return LaneBulk
	case TopicKnock:
		return LaneKnock
	case TopicProbe:
		return LaneProbe
	default:
		return LaneControl
	}
}

// Allowed reports whether a process at one site may speak on the topic to a process at another.
func (t Topic) Allowed(from, to Site) bool {
	switch t {
	case TopicArriving:
		return false
	case TopicGrant:
		return true
	case TopicParcel:
		return (from == Witness) != (to == Witness)
	case TopicRepair, TopicPieces:
		return from != Witness && to != Witness
	case TopicTopology, TopicMirror, TopicMirrorBeat, TopicRemoteWrite, TopicRemoteBody, TopicRemoteView, TopicRemoteRead, TopicRemotePage, TopicSeed:
		return from != to && from != Witness && to != Witness
	default:
		return from == to
	}
}
