package recovery

import (
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

var regions = []pb.Region{pb.East, pb.West}

// Statuses has each region's status, with its shards. A region that was asked, and did not answer, has no entry. One
// that may be running has a nil status: it was not asked, or it answered with something else.
type Statuses map[pb.Region]*pb.StatusResponse

// lists reports whether the region has a wait with one of the codes.
func (s Statuses) lists(region pb.Region, codes ...string) bool {
	return slices.ContainsFunc(s[region].GetWaits(), func(w *pb.Wait) bool { return slices.Contains(codes, w.Code) })
}

// listing returns the regions that do.
func (s Statuses) listing(codes ...string) []pb.Region {
	return slices.DeleteFunc(slices.Clone(regions), func(r pb.Region) bool { return !s.lists(r, codes...) })
}

func (s Statuses) answering() []pb.Region {
	return slices.DeleteFunc(slices.Clone(regions), func(r pb.Region) bool { return s[r] == nil })
}

// alone reports whether the region answers, and neither it nor the operator reaches the other.
func (s Statuses) alone(region pb.Region) bool {
	return s[region] != nil && s[region.Other()] == nil && !s[region].GetLink().GetUp()
}

// unknown reports whether the region may be running, though neither the operator nor the other region can see it.
func (s Statuses) unknown(region pb.Region) bool {
	_, mayRun := s[region]
	return mayRun && s.alone(region.Other())
}

// emptyAndCutOff reports whether the region runs on empty disks, and the other cannot refill them.
func (s Statuses) emptyAndCutOff(region pb.Region) bool {
	return s.lists(region, pb.WaitNotFounded) && !s[region].GetLink().GetUp()
}

// peerIsGone reports whether the other region is dead, or is empty and out of reach. This one is then to take over.
func (s Statuses) peerIsGone(region pb.Region) bool {
	return s.alone(region) || s.emptyAndCutOff(region.Other()) && !s[region].GetLink().GetUp()
}

// complete reports whether each region that runs has answered, and either serves or says why it does not.
func (s Statuses) complete() bool {
	return !slices.ContainsFunc(regions, func(region pb.Region) bool {
		return !s.alone(region.Other()) && s[region].GetState() != "serving" && len(s[region].GetWaits()) == 0
	})
}

// deposed reports whether the other region answers, and is the survivor. Of two rivals the higher term wins, or East.
func (s Statuses) deposed(region pb.Region) bool {
	own, other := s[region], s[region.Other()]
	if other == nil {
		return false
	}
	latest := other
	if own.GetTerm() > other.Term || own.GetTerm() == other.Term && region == pb.East && own.GetDeposed().Valid() {
		latest = own
	}
	return latest.Deposed == region
}

// Writers returns the regions that answer, and have not been taken over by one that does.
func (s Statuses) Writers() []pb.Region { return slices.DeleteFunc(s.answering(), s.deposed) }

// ShardsWritable reports whether every shard of every writer has a leader with the right to write.
func (s Statuses) ShardsWritable() bool {
	writers := s.Writers()
	if len(writers) == 0 || len(writers) == 1 && s[writers[0]].Deposed != writers[0].Other() {
		return false
	}
	for _, region := range writers {
		if len(s[region].Shards) != int(s[region].ShardCount) || s.lists(region, pb.WaitDisksHang) {
			return false
		}
		for _, shard := range s[region].Shards {
			tookOver := len(writers) == 2 || shard.Term >= s[region].Term
			if !shard.Writable || !tookOver {
				return false
			}
		}
	}
	return true
}

// Writable reports whether every tenant is owned by such a shard. One that is just being created may not seem so.
func (s Statuses) Writable() bool {
	if !s.ShardsWritable() {
		return false
	}
	writers := s.Writers()
	owned, known := map[uint32]uint64{}, map[uint32]uint64{}
	unsent, inTransit := map[uint32]uint64{}, map[uint32]bool{}
	for _, region := range writers {
		for _, shard := range s[region].Shards {
			owned[shard.Shard] += shard.TenantsOwned
			if len(writers) == 2 && !shard.Linked {
				unsent[shard.Shard] += shard.BacklogEvents
			}
			inTransit[shard.Shard] = inTransit[shard.Shard] || shard.TenantsInTransit > 0
			known[shard.Shard] = max(known[shard.Shard], shard.Tenants)
		}
	}
	for id, tenants := range known {
		if !inTransit[id] {
			owned[id] += unsent[id] // Each entry may have deleted a tenant that the other region still counts.
		}
		if owned[id] < tenants {
			return false
		}
	}
	return true
}

// group is a shard of one region, or its directory.
type group struct {
	region    pb.Region
	shard     uint32
	directory bool
}

// histories returns that of each group which writes, or waits for a word. Any other may be about to begin a new one,
// as a word for missing voters makes it do.
func (s Statuses) histories() map[group]string {
	histories := map[group]string{}
	for region, status := range s {
		if status.GetState() == "serving" && status.History != "" {
			histories[group{region: region, directory: true}] = status.History
		}
		for _, shard := range status.GetShards() {
			if shard.Writable && shard.History != "" {
				histories[group{region: region, shard: shard.Shard}] = shard.History
			}
		}
		for _, wait := range status.GetWaits() {
			mayBegin := wait.Code == pb.WaitVotersMissing || wait.Code == pb.WaitNodeNeeded ||
				wait.Shard == nil && s.lists(region, pb.WaitVotersMissing)
			if wait.History != "" && !mayBegin {
				histories[group{region, wait.GetShard(), wait.Shard == nil}] = wait.History
			}
		}
	}
	return histories
}

// forgetfulDirectories returns the histories of those that wait because both have forgotten.
func (s Statuses) forgetfulDirectories() (names []string) {
	for _, region := range s.answering() {
		for _, wait := range s[region].Waits {
			if wait.Code == pb.WaitBothForgot && wait.Shard == nil {
				names = append(names, wait.History)
			}
		}
	}
	return names
}

// historyNames returns all that a word may hold for: those of the directories, and of the shards that cannot write.
func (s Statuses) historyNames() (names []string) {
	for _, region := range s.answering() {
		names = append(names, s[region].History)
		for _, wait := range s[region].Waits {
			names = append(names, wait.History)
		}
		for _, shard := range s[region].Shards {
			if !shard.Writable {
				names = append(names, shard.History)
			}
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })
}
