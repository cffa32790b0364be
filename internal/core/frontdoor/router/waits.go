package router

import (
	"cmp"
	"fmt"
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// waits lists what this node knows to be waiting for an operator. It needs no leader of any group.
func (v *surveys) waits() []*pb.Wait {
	here, other := v.region.Name(), v.region.Other().Name()
	waits := v.lease.Waits()
	if v.directory.AwaitsCredentials() && !v.lease.Standing().RemoteDirectoryUp {
		waits = append(waits, &pb.Wait{
			Code: pb.WaitTokensRefused, History: pb.HistoryName(v.lease.History()),
			Detail: fmt.Sprintf("%s refuses every token but the bootstrap one, because it cannot learn what %s has revoked. "+
				"Mend the link", here, other),
		})
	}
	for _, node := range v.host.Awaited() {
		waits = append(waits, &pb.Wait{
			Code: pb.WaitVotersMissing,
			Detail: fmt.Sprintf("replicas that restarted wait for %s, which may have writes that they lack. "+
				"Start it, on an empty disk if its own is gone", node),
		})
	}
	return append(waits, v.mirror.Waits()...)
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
	case pb.WaitForked:
		return "To choose, run `homeport recover --keep REGION`"
	default:
		return "Or run `homeport recover`"
	}
}
