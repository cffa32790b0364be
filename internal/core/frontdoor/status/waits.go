package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/raft/replica"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// waits lists what this node knows to be waiting for an operator. It needs no leader of any group.
func (r *Region) waits() []*pb.Wait {
	if r.Directory.IsDuplicate() {
		return nil // No word should let it go on.
	}
	here, other := r.region.Name(), r.region.Other().Name()
	waits := append(r.Lease.Waits(), r.standingWaits()...)
	if r.Directory.AwaitsCredentials() && !r.Lease.Standing().RemoteDirectoryUp {
		waits = append(waits, &pb.Wait{
			Code: pb.WaitTokensRefused, History: pb.HistoryName(r.Lease.History()),
			Detail: fmt.Sprintf("%s refuses every token but the bootstrap one, because it cannot learn what %s has revoked. "+
				"Mend the link", here, other),
		})
	}
	awaited := r.host.Awaited()
	for _, node := range r.Directory.Awaited() {
		awaited = append(awaited, replica.AwaitedVoter{Node: node, Group: replica.DirectoryGroup, History: r.Lease.History()})
	}
	for _, node := range r.Directory.NeededSeats() {
		awaited = append(awaited, replica.AwaitedVoter{Node: node, Group: replica.DirectoryGroup, Needed: true})
	}
	for _, voter := range awaited {
		wait := &pb.Wait{
			Code: pb.WaitVotersMissing, History: pb.HistoryName(voter.History),
			Detail: fmt.Sprintf("replicas that restarted wait for %s, which may have writes that they lack. "+
				"Start it, on an empty disk if its own is gone", voter.Node),
		}
		switch {
		case voter.Runs:
			wait.Code = pb.WaitNodeNeeded
			wait.Detail = fmt.Sprintf("replicas that restarted wait for %s, which runs but cannot compare logs, and may have "+
				"writes that they lack. Mend its disk or its network; if its disk is gone for good, stop it", voter.Node)
		case voter.Needed:
			wait.Code = pb.WaitNodeNeeded
			wait.Detail = fmt.Sprintf("replicas that have forgotten a move can elect no leader while %s is down. "+
				"Start it, on an empty disk if its own is gone", voter.Node)
		}
		if voter.Group != replica.DirectoryGroup {
			wait.Shard = new(uint32(voter.Group))
		}
		waits = append(waits, wait)
	}
	for _, voter := range r.host.HungVoters() {
		waits = append(waits, &pb.Wait{
			Code: pb.WaitDisksHang, Shard: new(uint32(voter.Group)),
			Detail: fmt.Sprintf("shards commit nothing, because the disk of %s hangs. Mend it. For %s to take over "+
				"with no vote of the witness, all nodes of %s must be stopped", voter.Node, other, here),
		})
	}
	return append(waits, r.Mirror.Waits()...)
}

// foundingWaits is no part of a survey, since a node that can ask others knows more than this one.
func (r *Region) foundingWaits() []*pb.Wait {
	founders := r.Directory.AwaitedFounders()
	if len(founders) == 0 {
		return nil
	}
	return []*pb.Wait{{
		Code: pb.WaitFoundersMissing,
		Detail: fmt.Sprintf("this node knows no directory of %s, and a new one needs every founder. "+
			"Start or reconnect whichever is missing of %s, on an empty disk if its own is gone",
			r.region.Name(), strings.Join(founders, ", ")),
	}}
}

// standingWaits lists those that any node can tell from the region's standing. A detail says what an operator sees, why,
// and how to end it without a word.
func (r *Region) standingWaits() (waits []*pb.Wait) {
	standing, history := r.Lease.Standing(), pb.HistoryName(r.Lease.History())
	names := strings.NewReplacer("HERE", r.region.Name(), "OTHER", r.region.Other().Name())
	list := func(when bool, code, detail string) {
		if when {
			waits = append(waits, &pb.Wait{Code: code, History: history, Detail: names.Replace(detail)})
		}
	}
	alone := !standing.Waiting && !standing.LinkUp
	list(standing.AwaitsWitness, pb.WaitWitnessAwaited,
		"HERE and OTHER take no writes, and wait for the witness: only it knows whether either runs on other machines. "+
			"Start it. If it runs, power those machines off and restart it")
	list(alone && standing.Deposed == r.region.Other() && !r.Lease.Holds(standing.Term), pb.WaitLeaseLapsed,
		"HERE has lost its lease since it took over, and OTHER may have taken over in turn. "+
			"Start OTHER, on empty disks if its own are gone")
	list(standing.MovedUnseen && !standing.RemoteDirectoryUp, pb.WaitLeaseLapsed,
		"HERE takes no writes, because it has moved its directory off the machines that OTHER knows. Mend the link")
	list(standing.Disowned && standing.Vouched, pb.WaitLeaseLapsed,
		"HERE gets no lease, because OTHER or the witness knows another directory of HERE, and cannot tell that "+
			"the word for this one is later. If that one is to be kept, stop these machines and keep their disks")
	list(standing.Stranger, pb.WaitRivalFounding,
		"OTHER has been founded again, and HERE ignores that while the earlier machines may still be running. Start those")
	list(standing.SecondDirectoryMayRun, pb.WaitCredentialsFrozen,
		"no change of credentials is acknowledged, because a region was started on other machines, and its former ones "+
			"may still honour them. Power those off")
	return waits
}

// mergeWaits lists each once, with the directory's first.
func mergeWaits(some, more []*pb.Wait) []*pb.Wait {
	place := func(w *pb.Wait) int {
		if w.Shard == nil {
			return -1
		}
		return int(w.GetShard())
	}
	compare := func(a, b *pb.Wait) int {
		return cmp.Or(cmp.Compare(place(a), place(b)), cmp.Compare(a.Code, b.Code),
			cmp.Compare(a.History, b.History), cmp.Compare(a.Detail, b.Detail))
	}
	for _, w := range more {
		if i, found := slices.BinarySearchFunc(some, w, compare); !found {
			some = slices.Insert(some, i, w)
		}
	}
	return some
}

// waitAlarms has one alarm for each cause, however many shards it holds up.
func waitAlarms(waits []*pb.Wait) (alarms []string) {
	for _, w := range waits {
		alarm := fmt.Sprintf("%s: %s. %s", w.Code, w.Detail, wayOut(w.Code))
		if !slices.Contains(alarms, alarm) {
			alarms = append(alarms, alarm)
		}
	}
	return alarms
}

func wayOut(code string) string {
	switch code {
	case pb.WaitNotFounded:
		return "If this is a new cluster, run `homeport init`"
	case pb.WaitFoundersMissing:
		return "Or replace it in every node's `founders`, and restart them. If they still wait, run `homeport recover`"
	case pb.WaitNodeNeeded:
		return "If the region still waits then, run `homeport recover`"
	case pb.WaitForked:
		return "To choose, run `homeport recover --keep REGION`"
	default:
		return "Or run `homeport recover`"
	}
}
