// Package lease decides whether a region may acknowledge writes.
//
// A directory's leader asks the other region and the witness for the region's lease, and either may
// grant it. Every node asks the leader for what is left. A lease always counts from when it was
// asked for, so a late message or a paused process can only shorten it.
//
// Invariants, as long as clocks drift by at most 1% and no operator's word is false:
//
//   - Once any node of a survivor is OldLeaseExpired, no node of the other region Holds an earlier term, ever again.
//   - A region is the survivor only on the witness's vote or an operator's word, and the witness grants nothing to
//     one region while it holds a vote for the other.
//   - A region that has been down writes again only on a grant from the other or from the witness, or on an operator's word.
//   - A leader asks and grants only after a quorum read, and every decision is a compare-and-swap of
//     one document, the lease record.
//   - A region deals with one founding of the other at a time, and the witness with none that was replaced.
//   - No two histories of a shard hold grants from one directory at once, and a retired one is never granted again.
//   - Every message carries the sender's failover term, and nothing is granted to one that is behind.
//
// The rules are in share, link and keeper, which do no I/O. Service and leadership are their shell.
// The decision to take over is in takeover.go. The check that stops a stale region's writes is in frontdoor/router/fence.go.
package lease

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// Config is a node's own settings. Witness and ManualFailover count only once the region has agreed on them: see settings.go.
type Config struct {
	// Length is that of the leases which this node asks for while it leads the directory. Zero means Default.
	Length Length
	// Witness is the witness's peer address, or "" for two sites.
	Witness string
	// ManualFailover leaves every takeover to an operator's order.
	ManualFailover bool
	// NameIsNew says that the cluster's name was made up for this start, so that there is no earlier lease to wait out.
	NameIsNew bool
	// AllWereDown says that whoever starts the cluster's processes knows that none has run since they were stopped.
	AllWereDown bool
	// DisksNeverRestored is the standing word of vouch-after.
	DisksNeverRestored bool
	// ActsLarge is the replicas' setting of that name.
	ActsLarge bool
}

// witnessRestartTime is ample for a witness to be started again, and for both regions to register its new boot.
const witnessRestartTime = 5 * time.Second

// Service is one node's part in the right to write. It implements Holder.
type Service struct {
	m         machine.Machine
	directory *directory.Service
	config    Config
	started   machine.Instant

	view view
	// published is the copy of view that other goroutines read.
	published atomic.Pointer[view]
	// leading is nil unless this node leads the directory.
	leading *leadership
	// overheard has the latest words, oldest first.
	overheard []overheardWord
	backlog   backlog
	lapses    uint64

	proposals proposals
	// lastAsks is by the node's name.
	lastAsks map[string]lastAsk
	// witnessUnanswered counts the pings to the witness since it last answered one.
	witnessUnanswered int
	// refusal is the one that was last logged.
	refusal string

	grantee
}

type view struct {
	// witnessUpAt is when the witness was last known to be up, or zero.
	witnessUpAt machine.Instant

	share share
	link  link
}

// New starts the service. Call it on the loop.
func New(m machine.Machine, d *directory.Service, c Config) *Service {
	c.Length = cmp.Or(c.Length, Default)
	s := &Service{m: m, directory: d, config: c, started: m.Now(), proposals: proposals{}}
	s.lastAsks = map[string]lastAsk{}
	s.view.share.region = m.Self().Site.Region()
	s.publish()
	d.SetMaySit(s.maySit)
	d.SetFoundings(s.foundings)
	machine.Receive(m, machine.TopicLease, s.receiveNear)
	machine.Receive(m, machine.TopicGrant, s.receiveRemote)
	m.Soon(s.tick) // a restarted node may lead within a beat, and needs its neighbours' lease by then
	machine.Every(m, c.Length.beat(), s.tick)
	m.Soon(s.probe)
	machine.Every(m, probeEvery, s.probe)
	return s
}

// Holds implements Holder.
func (s *Service) Holds(term uint64) bool {
	// Load before reading the clock: a pause between the two must count against the lease.
	v := s.published.Load()
	return v.share.holds(s.m.Now(), term)
}

// Standing implements Holder.
func (s *Service) Standing() Standing {
	v, now := s.published.Load(), s.m.Now()
	failoverTerm, bulletin := v.share.failoverTerm, v.share.bulletin
	witness, settings := "down", s.agreedSettings(v)
	if settings.TwoSites() {
		witness = "none"
	} else if bulletin.GetWitnessUp() {
		witness = "up"
	}
	return Standing{
		Term: failoverTerm.GetTerm(), Survivor: failoverTerm.GetSurvivor(), Reason: failoverTerm.GetReason(), Elected: failoverTerm.GetElected(), Deposed: failoverTerm.Deposed(),
		OldLeaseExpired: bulletin.GetOldLeaseExpired(), Waiting: bulletin.GetWaiting(), Vouched: bulletin.GetVouched(),
		VouchedAt: v.share.dateOfVouch(bulletin.GetFounding().GetIncarnation()),
		Absent:    bulletin.GetAbsent(), EpochBumps: failoverTerm.GetEpochBumps(), EpochBumpOwed: bulletin.GetEpochBumpOwed(), Skip: skipOf(failoverTerm, v.share.region),
		LinkUp: v.link.up(now), RemoteDirectoryUp: bulletin.GetRemoteUp(), LinkCut: bulletin.GetLinkCut(), Witness: witness,
		WitnessUnsettled: settings.GetUnsettled(), WordHeldUp: bulletin.GetWordHeldUp(), Stranger: bulletin.GetStranger(), Disowned: bulletin.GetIsDisowned(),
		MovedUnseen: bulletin.GetMovedUnseen(), Overlapped: bulletin.GetOverlapped(), Unchecked: uncheckedOf(failoverTerm, v.share.region),
		AwaitsWitness: bulletin.GetAwaitsWitness(), AfterBlackout: bulletin.GetAfterBlackout(), HasMoved: bulletin.GetHasMoved(),
		RemoteFounding: bulletin.GetRemoteFounding().GetIncarnation(), RestartEpochBumps: min(v.share.restartEpochBumps, failoverTerm.GetEpochBumps()),
		SecondDirectoryMayRun: bulletin.GetSecondDirectoryMayRun(), WasDeposed: v.share.lastDeposedTerm != 0,

		WitnessStaysDown:   witness == "down" && now.Sub(max(s.started, v.witnessUpAt)) >= witnessRestartTime,
		LinkUntried:        v.link.probed == 0 && now.Sub(s.started) < limits.LinkTimeout,
		MayAbandonLog:      v.share.mayAbandonLog(),
		MayLackOutage:      bulletin.GetMayLackOutage(),
		WitnessKeepsNoFile: bulletin.GetWitnessKeepsNoFile(),

		DisksVouched: bulletin.GetDisksVouchedIn() != 0 && bulletin.GetDisksVouchedIn() == failoverTerm.GetTerm(), DisksVouchedAt: v.share.disksVouch.in(failoverTerm.GetTerm()),
		Recovery:       bulletin.GetRecovery(),
		DecidedAt:      v.share.decision.in(failoverTerm.GetTerm()),
		WitnessAnswers: v.link.witnessAnswers(now) || bulletin.GetWitnessAnswers() && now.Sub(v.share.bulletinAsked) < contactTimeout,
	}
}

// Isolated reports whether nothing suggests that the other region could confirm a restart, and this one has decided on no takeover
// since this process started. That the other answers is not enough: see predecessor.go. Call it on the loop.
func (s *Service) Isolated() bool {
	standing := s.Standing()
	takingOver := standing.Deposed == s.view.share.region.Other() && standing.DecidedAt > s.started
	return s.directory.Remote() != nil && !s.view.link.remoteCanWaitOut(s.m.Now()) && !takingOver
}

// Lapses implements Holder.
func (s *Service) Lapses() uint64 { return s.lapses }

func (s *Service) publish() {
	now := s.m.Now()
	s.view.share.keepPace(now)
	if now < s.view.share.expires {
		s.view.share.heldAt = now
	}
	if s.view.share.inEffectAt == 0 && s.view.share.bulletin.GetOldLeaseExpired() {
		s.view.share.inEffectAt = now
	}
	if s.view.share.bulletin.GetWitnessUp() {
		s.view.witnessUpAt = now
	}
	v := s.view
	if was := s.published.Swap(&v); was != nil && was.share.expires != 0 && was.share.expires <= now && now < v.share.expires {
		s.lapses++
		s.m.Log().Warn("the lease had lapsed, and is renewed", "after", now.Sub(was.share.expires))
	}
}

func (s *Service) tick() {
	now := s.m.Now()
	s.proposals[s.m.Self().Name] = proposal{s.config.settings(), now}
	s.logRefusal()
	s.keepUptimeDate(now)
	s.view.link.noteRemoteDirectory(&s.view.share)
	if l := s.leadership(); l != nil {
		l.beat()
	}
	for _, peer := range s.shareSources(now) {
		s.askShare(peer)
	}
}

func (s *Service) probe() {
	now := s.m.Now()
	ping := &leasepb.Envelope{Body: &leasepb.Envelope_Ping{Ping: s.stamp(now)}}
	for _, peer := range s.view.link.targets(now, s.rank(), s.directory.Remote()) {
		s.send(peer, ping)
	}
	// The witness hears only the directory's leader. If that has fallen silent in a cut, nothing else shows that the region runs.
	witness := s.WitnessAddress()
	unrenewed := s.view.share.expires.Sub(now) < s.config.Length.lasts()/2 && s.rank() < callers
	if witness == "" || !unrenewed && !s.holdsDirectory() {
		s.witnessUnanswered = 0
	} else {
		s.witnessUnanswered++
		s.send(machine.Peer{Site: machine.Witness, Address: witness}, ping)
	}
}

// WitnessAddress returns where the witness is, or "" if the region has none. Call it on the loop.
func (s *Service) WitnessAddress() string {
	return s.agreedSettings(&s.view).WitnessFor(s.config.Witness)
}

func (s *Service) holdsDirectory() bool {
	return slices.Contains(directoryPeers(s.directory.Near()), s.m.Self().Peer)
}

// MissesWitness reports whether this node cannot reach the witness. It should then not lead the directory, since in a
// cut its region would lose its lease and be taken over. Call it on the loop.
func (s *Service) MissesWitness() bool { return s.witnessUnanswered > witnessMisses }

// shareSources returns whom to ask for the lease now. While the leader is silent the directory's
// other members may have more left than this node. So may they when this node has just come to lead,
// and between two sites nothing else would start its lease.
func (s *Service) shareSources(now machine.Instant) []machine.Peer {
	share := &s.view.share
	holding, age := now < share.expires, now.Sub(share.bulletinAsked)
	every := s.config.Length.shareEvery(s.directory.Near())
	if holding && age < every && (s.leading != nil || !s.lacksGrants()) {
		return nil
	}
	leader, known := s.directory.Leader()
	if known && s.leading == nil && age < every+s.config.Length.overdue() {
		return []machine.Peer{leader}
	}
	peers := directoryPeers(s.directory.Near())
	if known && !slices.Contains(peers, leader) {
		peers = append(peers, leader)
	}
	return slices.DeleteFunc(peers, func(p machine.Peer) bool { return p == s.m.Self().Peer })
}

func (s *Service) askShare(peer machine.Peer) {
	ask := &leasepb.ShareAsk{Stamp: s.stamp(s.m.Now()), FailoverTerm: s.view.share.failoverTerm, ShardsTerm: s.view.share.shardsTerm}
	ask.Disk = s.directory.Disk()
	ask.HoldsNoShard = s.directory.HoldsNoShard()
	ask.Settings, ask.WantedEpochBumps = s.config.settings(), s.view.share.wantedEpochBumps
	ask.RemoteHoldsLease, ask.Grants = s.view.link.remoteHoldsLease(s.m.Now()), s.grantAsk()
	s.send(peer, &leasepb.Envelope{Body: &leasepb.Envelope_ShareAsk{ShareAsk: ask}})
}

func (s *Service) receiveNear(from machine.Sender, e *leasepb.Envelope) {
	defer s.publish()
	share := &s.view.share
	switch body := e.GetBody().(type) {
	case *leasepb.Envelope_ShareAsk:
		share.learn(body.ShareAsk.GetFailoverTerm())
		share.learnShardsTerm(body.ShareAsk.GetShardsTerm())
		share.wantedEpochBumps = max(share.wantedEpochBumps, body.ShareAsk.GetWantedEpochBumps())
		if body.ShareAsk.GetRemoteHoldsLease() {
			s.view.link.leasedElsewhere = s.m.Now()
		}
		s.proposals[from.Name] = proposal{body.ShareAsk.GetSettings(), s.m.Now()}
		near := s.directory.Near()
		if near.HasElsewhere(from.Name, from.Address, body.ShareAsk.GetDisk()) {
			return // see acceptShare
		}
		s.lastAsks[from.Name] = lastAsk{body.ShareAsk.GetStamp().CloneVT(), s.m.Now()}
		offer := share.offer(s.m.Now(), body.ShareAsk)
		if offer.Members = near.MembersDigest(); near.Lacks(from.Name, from.Address) && !body.ShareAsk.GetHoldsNoShard() {
			offer.Remaining = 0 // it may be the former machine of a node that was removed
		}
		if l := s.leadership(); l != nil {
			offer.Bulletin = share.bulletin
			offer.Grants = l.grantor.answer(from.Name, from.Address, body.ShareAsk.GetStamp(), body.ShareAsk.GetGrants())
		} else {
			s.relayAsk(from, body.ShareAsk)
		}
		s.send(from.Peer, &leasepb.Envelope{Body: &leasepb.Envelope_Share{Share: offer}})
	case *leasepb.Envelope_Share:
		if s.stamped(body.Share.GetAsked()) {
			s.acceptShare(body.Share)
			s.publish() // A shard that is granted acts on the standing at once.
			s.acceptGrants(machine.Instant(body.Share.GetAsked().GetInstant()), body.Share.GetGrants(), discount)
		}
	case *leasepb.Envelope_Relay:
		s.receiveRelay(from, body.Relay)
	case *leasepb.Envelope_Nudge:
		s.askShare(from.Peer)
	}
}

func (s *Service) receiveRemote(from machine.Sender, e *leasepb.Envelope) {
	defer s.publish()
	switch body := e.GetBody().(type) {
	case *leasepb.Envelope_Ping:
		s.send(from.Peer, s.pong(body.Ping))
	case *leasepb.Envelope_Pong:
		if from.Site == machine.Witness {
			if s.witnessUnanswered = 0; s.stamped(body.Pong) {
				s.view.link.witnessPinged = max(s.view.link.witnessPinged, machine.Instant(body.Pong.GetInstant()))
			}
		} else if s.stamped(body.Pong) {
			s.view.link.answered(from.Peer, machine.Instant(body.Pong.GetInstant()), e)
			s.view.link.noteOwnSilence(s.started, e)
		}
	default:
		if l := s.leadership(); l != nil {
			l.receive(from, e)
		}
	}
}

func (s *Service) pong(ping *leasepb.Stamp) *leasepb.Envelope {
	share := &s.view.share
	holdsLease := s.m.Now() < share.expires
	return &leasepb.Envelope{
		Body:       &leasepb.Envelope_Pong{Pong: ping},
		HoldsLease: holdsLease,
		CanWaitOut: holdsLease && (share.failoverTerm.IsSurvivor(share.region) || share.bulletin.GetWitnessUp()),

		RemoteSilentFor: s.view.remoteSilentFor(s.m.Now()),
	}
}

func (s *Service) send(to machine.Peer, e *leasepb.Envelope) {
	topic := machine.TopicGrant
	if to.Site == s.m.Self().Site {
		topic = machine.TopicLease
	}
	s.m.Send(to, topic, codec.Encode(e))
}

func (s *Service) stamp(at machine.Instant) *leasepb.Stamp {
	return &leasepb.Stamp{BootId: s.m.Self().BootID, Instant: int64(at)}
}

// stamped reports whether this process made the stamp. An earlier boot's clock means nothing here.
func (s *Service) stamped(stamp *leasepb.Stamp) bool {
	return stamp.GetBootId() == s.m.Self().BootID && machine.Instant(stamp.GetInstant()) <= s.m.Now()
}

// rank returns this node's place among its region's members.
func (s *Service) rank() int {
	near := s.directory.Near()
	if near == nil {
		return 0
	}
	rank, _ := slices.BinarySearchFunc(near.Members, s.m.Self().Name, func(m directory.Member, name string) int {
		return strings.Compare(m.Name, name)
	})
	return rank
}

func directoryPeers(a *directory.Topology) []machine.Peer {
	if a == nil {
		return nil
	}
	peers := make([]machine.Peer, len(a.Directory))
	for i, member := range a.Directory {
		peers[i] = a.Members[member].Peer
	}
	return peers
}
