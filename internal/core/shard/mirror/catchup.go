package mirror

import (
	"cmp"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A region is catching up from when it returns from an outage until its lag is normal, and clients are
// told to read in the other region meanwhile. A cut alone never counts: when it heals both regions are
// behind, each still has its own tenants, and clients would have nowhere better to go.
//
// This is advice. What a replica may show is decided by its shard state, in package shard.
const (
	// normalLag allows for a follower, which learns its lag only every lagProbesPeriod.
	normalLag = 2 * time.Second
	// answersWithin is a little more than the longest silence of a remote node that is well.
	answersWithin = probePeriod + probePeriod/2
)

func (k *lagProbes) catchingUp() bool {
	a := k.shard.ShardState()
	behind := k.returning || !a.Halted && (!a.Writable() || a.Regaining())
	return behind && !k.shard.Group.Spare()
}

// followReturn keeps a replica catching up for longer than it withholds records. It may show them once it
// has what the other region had written at its return, but all that was written since is then still to come.
// If clients came back at that point, they would slow the rest and find their tokens ahead of the replica.
func (k *lagProbes) followReturn(now machine.Instant) {
	switch a := k.shard.ShardState(); {
	case a.Halted || a.ForkOpen() || k.shard.Group.Spare():
		k.returning = false
	case a.CatchingUp() || a.MayHaveShown > a.Inbox.End+shortBacklog:
		k.returning = true
	case k.returning && k.lag(now) < normalLag:
		k.returning = false
	}
}

// draining returns how long the replica has been working off a backlog. Followers keep count too, for
// the day that they lead.
func (k *lagProbes) draining(now machine.Instant) time.Duration {
	return now.Sub(cmp.Or(k.drainBegan, now))
}

func (mr *Mirror) followCatchUp(due []*lagProbes, now machine.Instant) {
	linked, remoteCurrent := mr.lease.Standing().LinkUp, mr.RemoteIsCurrent()
	var missing uint64
	for _, k := range due {
		if k.stream != nil {
			missing += k.stream.missing()
		}
		k.followReturn(now)
		k.shard.SetReturning(k.returning && remoteCurrent)
		if linked && k.lag(now) >= normalLag {
			k.drainBegan = cmp.Or(k.drainBegan, now)
		} else {
			k.drainBegan = 0
		}
	}
	mr.forecast.observe(now, missing)
}

// CatchingUp reports whether any replica that is placed on this node is.
func (mr *Mirror) CatchingUp() bool {
	for _, k := range mr.rota.Stirred() {
		if k.catchingUp() && !k.shard.MovedAway() {
			return true
		}
	}
	return false
}

// Unsettled yields the replicas that may be anything but sound, confirmed and caught up.
func (mr *Mirror) Unsettled(yield func(*shard.Shard) bool) {
	for _, k := range mr.rota.Stirred() {
		if !yield(k.shard) {
			return
		}
	}
}

// RemoteIsCurrent reports whether the other region answers this node, and is not catching up itself.
func (mr *Mirror) RemoteIsCurrent() bool {
	return slices.ContainsFunc(mr.peers, (*peer).answers) &&
		!slices.ContainsFunc(mr.peers, func(p *peer) bool { return p.answers() && p.catchingUp })
}

// RemoteReplicas returns the other region's replicas of a shard that answer this node, the likely leader first.
func (mr *Mirror) RemoteReplicas(id uint32) (replicas []machine.Peer) {
	remote := mr.geography.Remote()
	for _, member := range replicasOf(remote, replica.GroupID(id)) {
		address := remote.Members[member].Peer
		if slices.ContainsFunc(mr.peers, func(p *peer) bool { return p.address == address && p.answers() }) {
			replicas = append(replicas, address)
		}
	}
	return replicas
}

func (p *peer) answers() bool {
	return p.reached() && p.mirror.m.Now().Sub(p.heard) < answersWithin
}

// Lag returns how far this node's replica of a shard is behind the other region, at most.
func (mr *Mirror) Lag(id uint32) time.Duration { return mr.replicas[id].lag(mr.m.Now()) }

// catchUpTime estimates how long it will be until a shard's lag is normal. A node's streams drain one
// after another, so the estimate is for the last of them.
func (mr *Mirror) catchUpTime(s *stream, lag time.Duration) time.Duration {
	switch {
	case lag < normalLag:
		return 0
	case s == nil || !s.flowing():
		return pb.UnknownLag
	default:
		return mr.forecast.timeLeft()
	}
}

// forecast follows a backlog, once a second, and extrapolates from its last few seconds.
type forecast struct {
	samples []backlogSample
	latest  backlogSample
}

type backlogSample struct {
	at      machine.Instant
	entries uint64
}

const forecastSamples = 6

func (f *forecast) observe(now machine.Instant, entries uint64) {
	f.latest = backlogSample{now, entries}
	if n := len(f.samples); n == 0 || now.Sub(f.samples[n-1].at) >= time.Second {
		f.samples = append(f.samples[max(n+1-forecastSamples, 0):], f.latest)
	}
}

// timeLeft measures from the backlog's recent peak, since it grows in a leap when a peer shard is first heard.
func (f *forecast) timeLeft() time.Duration {
	peak, last := f.latest, f.latest
	for _, sample := range slices.Backward(f.samples) {
		if sample.entries > peak.entries {
			peak = sample
		}
	}
	if last.entries == peak.entries {
		return pb.UnknownLag
	}
	left := float64(last.at.Sub(peak.at)) * float64(last.entries) / float64(peak.entries-last.entries)
	return time.Duration(min(left, float64(pb.UnknownLag)))
}
