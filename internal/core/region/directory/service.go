package directory

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/core/call"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/core/region/placement"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/internal/vfs"
)

// DefaultReplaceAfter outlasts a reboot.
const DefaultReplaceAfter = 5 * time.Minute

// Config is a node's part in its region.
type Config struct {
	Shards int
	// Founders are the region's first nodes, each as "name=peer address". Every node has the same
	// list. The region forms once all of them are up; later nodes wait to be added.
	Founders []string
	// Remote has some peer addresses of the other region.
	Remote []string
	// Zone is what this node shares its failures with, if anything.
	Zone string
	// GRPC and HTTP are where clients reach this node.
	GRPC, HTTP string
	// ReplaceAfter is how long a node may be silent before its replicas are rebuilt elsewhere.
	ReplaceAfter time.Duration
	// Version is this binary's, and NewestLevel the highest feature level that it knows.
	Version     string
	NewestLevel release.Level
	// NameIsNew says that the cluster's name was made up for this start, so no node has ever been added to it.
	NameIsNew bool
	// FS and Dir are where the node keeps its last cluster maps.
	FS  vfs.FS
	Dir string
}

// Why a change to the directory was not made, or is not known to have been.
var (
	ErrNotLeader = errors.New("this node does not lead the directory")
	ErrBusy      = errors.New("the directory has too many changes waiting")
	ErrConflict  = errors.New("the document has another version")
	ErrUnknown   = errors.New("the directory lost its leader, and may or may not make the change")
)

// Service is the directory as one node has it. Its methods run on the loop unless they say otherwise.
type Service struct {
	m          machine.Machine
	config     Config
	name       string
	founders   *clusterMap // only members
	firstSeats []string
	host       *replica.Host
	started    machine.Instant

	near, remote feed
	view         atomic.Pointer[view]
	knowsPlace   atomic.Bool
	pulledAt     machine.Instant // by the other region
	saved        clusterMapFile
	pieces       pieces
	// recalling fetches the cluster map that a node has told of.
	recalling    fetcher
	agent        agent
	bootstrapper bootstrapper
	state        *state // nil without a replica
	status       replica.Status
	controller   *controller // nil unless leading

	// See addresses.go.
	greetedFrom, saidToBeAt movedMembers

	// See credential_lease.go. The first two are Instants.
	credentialLeaseUntil, ranAt atomic.Int64
	// voidUntil is the latest end of any grant that was asked for before this node last froze.
	voidUntil machine.Instant
	alone     func() (alone, vouched bool)
	foundings func() Foundings

	maySit func(addresses []string) bool
	// workCounter may be nil.
	workCounter WorkCounter
}

// New returns a service that knows what the node knew when it last ran. It does nothing until Start.
func New(m machine.Machine, c Config) *Service {
	if c.ReplaceAfter == 0 {
		c.ReplaceAfter = DefaultReplaceAfter
	}
	c.NewestLevel = cmp.Or(c.NewestLevel, release.Newest)
	s := &Service{m: m, config: c, name: m.Self().Name, founders: &clusterMap{}, near: feed{clusterMap: &clusterMap{}}, remote: feed{clusterMap: &clusterMap{}}}
	for _, founder := range c.Founders {
		name, address, _ := strings.Cut(founder, "=")
		s.founders.Members = append(s.founders.Members, &member{Name: name, Peer: address})
		s.firstSeats = append(s.firstSeats, name)
	}
	slices.SortFunc(s.founders.Members, byName)
	slices.SortFunc(s.firstSeats, placement.Compare)
	s.firstSeats = s.firstSeats[:min(placement.Replicas, len(s.firstSeats))]
	s.saved = clusterMapFile{m: m, fs: c.FS, path: filepath.Join(c.Dir, clusterMapsFile)}
	s.greetedFrom = movedMembers{}
	s.saidToBeAt = movedMembers{}
	s.agent = agent{Service: s, ticket: s.random()}
	s.bootstrapper = bootstrapper{Service: s, answers: map[string]*directorypb.Tell{}}
	s.alone = func() (bool, bool) { return true, true }
	s.foundings = func() Foundings { return Foundings{Speaks: true, InForce: true} }
	s.maySit = func([]string) bool { return true }
	s.view.Store(&view{nearMap: &clusterMap{}, remoteMap: &clusterMap{}})
	saved := s.saved.load()
	s.near.publish(amended(&clusterMap{}, saved.Near), s.random())
	s.remote.publish(amended(&clusterMap{}, saved.Remote), s.random())
	s.refreshView()
	return s
}

// Start begins to take part in the region.
func (s *Service) Start(host *replica.Host) {
	s.host = host
	machine.Receive(s.m, machine.TopicDirectory, s.receive)
	machine.Receive(s.m, machine.TopicTopology, s.receiveRemote)
	s.pieces.line = call.NewLine(s.m, machine.TopicPieces, s.servePiece)
	s.m.Handle(machine.TopicKnock, s.answerKnock)
	s.m.Handle(machine.TopicKnockAnswer, s.knockAnswered)
	s.started = s.m.Now()
	s.m.Soon(s.tick)
	machine.Every(s.m, tick, s.tick)
}

func (s *Service) tick() {
	s.noticeFreeze()
	s.forgetWithheld()
	s.agent.tick()
	s.bootstrapper.tick()
	if s.controller != nil {
		s.controller.tick()
	}
}

// NewStateMachine returns the state machine of this node's replica of the directory's group.
func (s *Service) NewStateMachine(g *replica.Group) replica.StateMachine {
	s.state = &state{service: s, group: g}
	s.state.reset()
	return s.state
}

// Leader returns the node that most likely leads the directory.
func (s *Service) Leader() (machine.Peer, bool) {
	switch {
	case s.controller != nil:
		return s.m.Self().Peer, true
	case s.status.Leader != "":
		// Only a session with the leader can correct the cluster map, so the way to the leader must not depend on that.
		if leader, up := s.host.HeardAt(s.status.Leader); up {
			return leader, true
		}
		return s.Resolve(s.status.Leader)
	case s.agent.hearsOnlyAnother():
		return s.IgnoredLeader()
	}
	return s.agent.leader, s.agent.informed()
}

// LeaderIsSilent reports whether Leader has nothing better to go by than a session that is over.
func (s *Service) LeaderIsSilent() bool {
	return s.controller == nil && s.status.Leader == "" && !s.agent.connected()
}

// HearsNoLeader reports whether the leader is silent, and no other directory's answers in its place.
func (s *Service) HearsNoLeader() bool { return s.LeaderIsSilent() && !s.agent.hearsOnlyAnother() }

// Status returns that of this node's replica of the directory. It is zero if the node has none.
func (s *Service) Status() replica.Status { return s.status }

// Disk returns the generation of this node's disk.
func (s *Service) Disk() uint64 { return s.host.DiskGeneration(s.name) }

// HoldsNoShard reports whether this node can only pass requests on. It then needs the lease just to leave its answers unmarked.
func (s *Service) HoldsNoShard() bool { return s.host.HoldsNoShard() }

// VoterAddresses returns where the voters of this node's replica of the directory are, sorted.
func (s *Service) VoterAddresses() (addresses []string) {
	own, _ := s.bootstrapper.ownReplica()
	for _, name := range own.Voters {
		if peer, known := s.Resolve(name); known {
			addresses = append(addresses, peer.Address)
		}
	}
	slices.Sort(addresses)
	return addresses
}

// Vacated returns those of the addresses at which a node reports to this controller, and has no replica of any directory.
func (s *Service) Vacated(addresses []string) (vacated []string) {
	if s.controller == nil || len(addresses) == 0 {
		return nil
	}
	isDirectory := func(r *directorypb.Replica) bool { return r.Group == uint32(replica.DirectoryGroup) }
	s.controller.eachContact(func(c *contact) {
		if s.controller.reporting(c.name) != nil && slices.Contains(addresses, c.peer.Address) && !slices.ContainsFunc(c.holdings.Replicas, isDirectory) {
			vacated = append(vacated, c.peer.Address)
		}
	})
	return vacated
}

// Restart returns the last applied restart in which the directory may have lost entries.
func (s *Service) Restart() replica.Restart {
	if s.state == nil || s.state.counters.RestartNonce == 0 {
		return replica.Restart{}
	}
	return replica.Restart{Nonce: s.state.counters.RestartNonce, Whole: true, Lossy: true}
}

// changed starts and stops the controller. One controller lasts for one Raft term at most.
func (s *Service) changed(status replica.Status) {
	old := s.controller
	if old != nil && (!status.Leading || status.RaftTerm != s.status.RaftTerm) {
		s.controller = nil
		s.m.Soon(old.resign)
	}
	s.status = status
	if status.Leading && s.controller == nil {
		s.controller = newController(s)
		s.m.Soon(s.controller.tick)
	}
}

// known returns the members of the last cluster map, or else the founders.
func (s *Service) known() []*member {
	if len(s.near.clusterMap.Members) > 0 {
		return s.near.clusterMap.Members
	}
	return s.founders.Members
}

// heardAll reports whether the process has run for long enough that any live node which counts on it
// has called. That is the only way to learn of nodes that were added after its disk was last written.
func (s *Service) heardAll() bool {
	return s.foundsAlone() || s.m.Now().Sub(s.started) > silence(len(s.known()))
}

// foundsAlone reports whether the region can have no node but this one, so that there is nobody to wait for.
func (s *Service) foundsAlone() bool {
	return s.config.NameIsNew && len(s.config.Founders) == 1 && len(s.near.clusterMap.Members) == 0
}

// seats returns the nodes that hold the directory by the last cluster map, or else the first founders.
func (s *Service) seats() []string {
	if g := findGroup(s.near.clusterMap, uint32(replica.DirectoryGroup)); g != nil {
		return g.Nodes
	}
	return s.firstSeats
}

func (s *Service) peer(address string) machine.Peer {
	return machine.Peer{Site: s.m.Self().Site, Address: address}
}

func (s *Service) remoteSite() machine.Site { return machine.Site(s.m.Self().Site.Region().Other()) }

func (s *Service) editions() *directorypb.Editions {
	return &directorypb.Editions{Near: s.near.edition, Remote: s.remote.edition}
}

// random returns a number that is not zero and will not be drawn again.
func (s *Service) random() uint64 { return s.m.Random() | 1 }
