package directory

import (
	"cmp"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

const (
	stockParts = 50
	sizesGap   = 15 * time.Second
)

// agent keeps this node's session with the controller.
//
// A session begins with a ticket, drawn at random and sent to whoever may lead. A controller answers
// only after a barrier, so what it sends is no older than the ticket, and the next ticket is drawn
// after that. The cluster maps that a node acts on therefore never go back, unless the directory does.
type agent struct {
	*Service
	ticket  uint64 // of the next session
	seeking cooldown
	chasing cooldown
	// hintedAt is when a node that holds the directory last answered.
	hintedAt machine.Instant
	// original is a node that the controller hears under this one's name.
	original duplicate
	allegiance

	session  uint64 // the ticket of the present one
	leader   machine.Peer
	sequence uint64
	heard    machine.Instant // zero if the session is over
	updated  machine.Instant // when any controller last spoke

	beating      cooldown
	meter        workMeter
	holdings     *directorypb.Holdings
	fellows      []string // the voters of the groups in holdings
	stockPart    int      // of the resting replicas, that was last looked at
	stockTakenAt machine.Instant
	confirmed    uint64 // the revision of holdings that the controller has

	obeyed    uint64 // the edition last placed
	reminding cooldown
	recording bool // a feature level is being written to the disk
}

// informed reports whether a controller has spoken to this process.
func (a *agent) informed() bool { return a.session != 0 }

// doubtsAddresses reports whether nodes are to be sought by the settings and their greetings, and not by the cluster
// map. That is so until a controller speaks. Once none has for a long time, the two take turns: the last controller
// may have been on an old disk, and gone before it had recorded where its nodes now are.
func (a *agent) doubtsAddresses() bool {
	turns := a.m.Now().Sub(a.updated) / a.patience()
	return !a.informed() || turns%2 == 1
}

// patience is how long a node goes by what it was last told, with no controller to renew it.
func (s *Service) patience() time.Duration { return max(10*time.Second, silence(len(s.known()))) }

func (a *agent) connected() bool {
	return a.heard != 0 && a.m.Now().Sub(a.heard) < silence(len(a.known()))
}

func (a *agent) tick() {
	a.recordLevel()
	now := a.m.Now()
	if !a.connected() {
		a.seek(now)
		return
	}
	if a.takeStock() || now >= a.beating.next {
		a.report(nil)
	}
	if a.near.edition != 0 && findMember(a.near.clusterMap, a.name) == nil && a.reminding.due(now, time.Minute) {
		a.m.Log().Warn("this node is not a member of its region and is given no replicas; to admit it, run: homeport node add " + a.name)
	}
}

// seek greets the nodes that should hold the directory. If none of them answers the directory may
// have moved, and any other member may know where to.
func (a *agent) seek(now machine.Instant) {
	known := a.known()
	if !a.seeking.due(now, beat(len(known))/2) {
		return
	}
	for _, name := range a.seats() {
		to, _ := a.Resolve(name)
		a.hello(to)
	}
	if now.Sub(max(a.hintedAt, a.heard, a.started)) > 2*silence(len(known)) {
		a.hello(a.peer(known[a.m.Random()%uint64(len(known))].Peer))
		a.hello(a.peer(a.founders.Members[a.m.Random()%uint64(len(a.founders.Members))].Peer))
	}
}

func (a *agent) hello(to machine.Peer) {
	hello := &directorypb.Hello{
		Ticket: a.ticket, Editions: a.editions(), Instant: int64(a.m.Now()), Disk: a.Disk(),
		Version: a.near.clusterMap.Version, Ancestry: a.near.clusterMap.Ancestry,
	}
	a.send(to, &directorypb.Message{Body: &directorypb.Message_Hello{Hello: hello}})
}

func (a *agent) hinted(from machine.Sender, h *directorypb.Hint) {
	if a.host.HearsElsewhere(from) {
		return // It may be the controller of former machines, whose map would give them their names back.
	}
	if h.NameTakenAt != "" {
		a.noteDuplicate(&a.original, h.NameTakenAt)
		return
	}
	if from.Peer == a.leader && h.Leader != from.Address {
		a.heard = 0 // The controller has resigned or restarted.
	}
	switch {
	case h.Leader == from.Address:
		a.hello(from.Peer)
	case h.Leader != "" && (h.Leader != a.leader.Address || !a.connected()):
		if a.chasing.due(a.m.Now(), tick) { // Stale hints may point at each other.
			a.hello(a.peer(h.Leader))
		}
	case from.Name != a.name && slices.Contains(a.seats(), from.Name):
		a.hintedAt = a.m.Now()
	}
}

func (a *agent) update(from machine.Sender, u *directorypb.Update) {
	fresh := u.Ticket == a.ticket
	if fresh && !a.mayFollow(u) {
		a.ignore(from)
		return
	}
	if fresh {
		a.history = u.Introduction.GetHistory()
		if a.ignored == from.Address {
			a.ignored = ""
		}
		a.near.fetcher.cancel()
		a.remote.fetcher.cancel()
		a.session, a.ticket, a.leader = a.ticket, a.random(), from.Peer
	} else if u.Ticket != a.session || from.Peer != a.leader || u.Sequence <= a.sequence {
		return
	}
	if a.controller != nil && from.Name != a.name {
		return // A controller's feeds are its own. One of the two is about to resign.
	}
	a.sequence, a.heard, a.confirmed = u.Sequence, a.m.Now(), u.Revision
	a.updated = a.heard
	a.host.Judge().NotDialled(u.MissedKnocks)
	if u.InForce && !a.inForce {
		a.obeyed = 0 // some placements may have waited for that
	}
	a.inForce = u.InForce
	earlier := a.near.clusterMap
	if from.Name != a.name {
		a.followFrom(from.Peer, &a.near, u.Near)
		a.followFrom(from.Peer, &a.remote, u.Remote)
	}
	a.clusterMapsChanged()
	near, remote := u.Editions.GetNear(), u.Editions.GetRemote()
	if near != 0 && near == a.near.edition {
		a.credentialLease(u.CredentialLeaseUntil)
		if near != a.obeyed {
			a.place()
		}
	}
	missed := from.Name != a.name && (a.near.missed(near) || a.remote.missed(remote))
	// The controller is waiting to acknowledge a change of credentials until this node reports that it has it.
	if missed || fresh || !identical(earlier.Credentials, a.near.clusterMap.Credentials) {
		a.takeStock()
		a.report(a.editions())
	}
}

// followFrom reports a map that had to be fetched. The controller's answer then grants and places by it.
func (a *agent) followFrom(controller machine.Peer, f *feed, deltas []*directorypb.Delta) {
	a.takeDeltas(f, controller, deltas, func() bool { return a.controller == nil }, func() {
		a.clusterMapsChanged()
		a.report(a.editions())
	})
}

// place tells the host of every placement that is sure. The host alone knows which of them are news to it.
func (a *agent) place() {
	a.obeyed = a.near.edition
	unsure := false
	for _, g := range a.near.clusterMap.Groups {
		unsure = unsure || g.Unsure && slices.Contains(g.Nodes, a.name)
		nodes := g.Nodes
		if replica.GroupID(g.Id) == replica.DirectoryGroup {
			// A change of controller costs every node a new session, so whoever leads may stay.
			nodes = withFirst(nodes, holders(g)[0])
		}
		if !g.Unsure && a.mayPlace(g) {
			a.host.Place(replica.GroupID(g.Id), nodes)
		}
	}
	a.knowsPlace.Store(!unsure)
}

// takeStock brings the holdings up to date, and reports whether they changed.
func (a *agent) takeStock() bool {
	if a.holdings != nil && a.holdingsStand() {
		return false
	}
	a.stockTakenAt = a.m.Now()
	replicas := a.host.Replicas()
	a.fellows = nil
	for _, c := range replicas {
		a.fellows = append(a.fellows, without(c.Voters, a.fellows)...)
	}
	self := a.config
	a.holdings = &directorypb.Holdings{
		Revision: a.holdings.GetRevision() + 1, Zone: self.Zone, Grpc: self.GRPC, Http: self.HTTP, Missed: a.missed(),
		Version: self.Version, NewestLevel: uint32(self.NewestLevel), RecordedLevel: uint32(a.host.Level()), Disk: a.Disk(),
	}
	for _, c := range replicas {
		a.holdings.Replicas = append(a.holdings.Replicas, &directorypb.Replica{
			Group: uint32(c.ID), Ready: c.Status.Ready && !c.Behind, Leading: c.Status.Leading, Settled: c.Settled,
			RaftTerm: c.Status.RaftTerm, Voters: slices.Clone(c.Voters), Bytes: a.host.StoredBytes(c.ID),
		})
	}
	return true
}

// holdingsStand looks at a resting replica once in stockParts ticks, since no more than its size should change.
func (a *agent) holdingsStand() bool {
	told := a.holdings
	replicas, resting := a.host.RestlessReplicas()
	// With many replicas some size has always changed, and each report of holdings costs both ends a pass over all.
	sizesCount := resting == 0 || a.m.Now().Sub(a.stockTakenAt) >= sizesGap
	isNews := func(r replica.ReplicaReport) bool { return a.isNews(r, sizesCount) }
	a.stockPart = (a.stockPart + 1) % stockParts
	return uint32(a.host.Level()) == told.RecordedLevel && a.Disk() == told.Disk && slices.Equal(a.missed(), told.Missed) &&
		len(replicas)+resting == len(told.Replicas) && !slices.ContainsFunc(replicas, isNews) &&
		!slices.ContainsFunc(a.host.PartOfReplicas(a.stockPart, stockParts), isNews)
}

// missed returns the fellow voters that this node does not hear.
func (a *agent) missed() []string { return slices.DeleteFunc(slices.Clone(a.fellows), a.host.Up) }

func (a *agent) isNews(r replica.ReplicaReport, sizeCounts bool) bool {
	i, found := slices.BinarySearchFunc(a.holdings.Replicas, uint32(r.ID), func(told *directorypb.Replica, id uint32) int {
		return cmp.Compare(told.Group, id)
	})
	return !found || !sameReplica(r, a.holdings.Replicas[i]) ||
		sizeCounts && resized(a.holdings.Replicas[i].Bytes, a.host.StoredBytes(r.ID))
}

func sameReplica(r replica.ReplicaReport, told *directorypb.Replica) bool {
	return (r.Status.Ready && !r.Behind) == told.Ready && r.Status.Leading == told.Leading &&
		r.Settled == told.Settled && r.Status.RaftTerm == told.RaftTerm && slices.Equal(r.Voters, told.Voters)
}

func (a *agent) report(editions *directorypb.Editions) {
	now, p := a.m.Now(), a.host.Pressure()
	a.beating.next = now.Add(beat(len(a.known())) - tick/2)
	r := &directorypb.Report{
		Ticket: a.session, Editions: editions, Version: a.near.clusterMap.Version, Instant: int64(now),
		DiskFreeBytes: p.DiskFree, DiskTotalBytes: p.DiskTotal, DiskFull: p.DiskFull, Strained: p.Strained || p.Stalled,
		Work: a.measureWork(now),
	}
	if a.Level() >= release.Rolling {
		r.Sickness = sickness(a.host.Health())
		r.ChunksCopied, r.CopiesFailingTo = a.host.Copying()
	}
	if a.confirmed != a.holdings.Revision {
		r.Holdings = a.holdings
	}
	a.send(a.leader, &directorypb.Message{Body: &directorypb.Message_Report{Report: r}})
}
