package replica

import (
	"iter"
	"maps"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/repair"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/machine"
)

// repairSources is a replica as package repair sees it.
type repairSources struct{ rr *repairer }

func (s repairSources) Sources() (local []string, remote []machine.Peer) {
	rr := s.rr
	local = union(rr.fellows(), rr.leavers())
	if list := rr.host.config.RemoteReplicas; list != nil && rr.id != DirectoryGroup {
		remote = list(uint32(rr.id))
	}
	return local, remote
}

func (s repairSources) Reach(node string) (machine.Peer, bool) {
	p := s.rr.host.want(node)
	return p.Address(), p.Up()
}

func (s repairSources) Ask(
	to machine.Peer, request *replicapb.RepairRequest, wait func() time.Duration, take func(*replicapb.RepairReply),
) {
	h := s.rr.host
	asked := h.m.Now()
	request.Group = uint32(s.rr.id)
	h.repairs.AskUntil(to, request, func() machine.Instant { return asked.Add(wait()) }, func(reply *replicapb.RepairReply) {
		if !h.closed {
			take(reply)
		}
	})
}

func (s repairSources) Up(node string) bool { return s.rr.host.Up(node) }

func (s repairSources) Rebuilder() repair.Rebuilder { return s.rr.rebuilder() }

func (s repairSources) OffLoop(work func() error, done func(error)) { s.rr.host.offLoop(work, done) }

// fellows lists the other nodes of this region that may have a replica of the group.
func (rr *repairer) fellows() []string {
	membership, _ := rr.memberKeeper.committedMembership()
	nodes := union(union(rr.placement, membership.GetVoters()), membership.GetLearners())
	return without(union(nodes, union(rr.membership().GetVoters(), rr.membership().GetLearners())), rr.host.name)
}

// leavers lists the other nodes that have reported on the group and are up. One that the group has left keeps its
// replica for as long as its leader has damage.
func (rr *repairer) leavers() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(rr.verifier.reports)), func(node string) bool {
		return !rr.host.Up(node) || rr.verifier.reports[node].Nonce == 0
	})
}

// Rememberer is a state machine that keeps some of its values in memory, where no damage to a disk reaches them.
type Rememberer interface {
	// Remembered returns what a replica of either region may have under a key, or nil. Safe from any goroutine.
	Remembered(key []byte) []byte
}

// repairStore returns the replica's own keys as a source of values.
func (g *Group) repairStore() repair.Store {
	s := repair.Store{Keys: g.keys, LastCopyKey: g.id.lastCopyKey, Remembered: func(key []byte) []byte {
		if state, can := g.state.(Rememberer); can {
			return state.Remembered(key)
		}
		return nil
	}}
	if recall := g.host.config.Recall; recall != nil && g.id != DirectoryGroup {
		s.Candidates = func(keys storage.Reader, key []byte, size int) iter.Seq[[]byte] { return recall(g.id, keys, key, size) }
	}
	return s
}
