package results

import (
	"slices"

	"tidewell.dev/homeport/internal/bench/workload"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A refusal is weighed against the statuses around it. They may be this slow to show a fault, and a
// region this slow to act on its end.
const (
	noticeSeconds  = 3
	recoverSeconds = 1
)

// expected reports whether the promises call for these refusals in the second that starts at the
// given time. Only a fault that was asked for excuses any: a cluster that cuts itself off has missed.
func (r *Raw) expected(refusals Refusals, at float64) bool {
	separated, deposable := r.ExternalFaults, r.ExternalFaults
	for _, e := range r.Events {
		if e.Separates() && e.AtS < at+1+noticeSeconds {
			separated, deposable = true, deposable || e.Do != workload.Cut
		}
	}
	if !separated {
		return false
	}
	around := r.statusesBetween(at-recoverSeconds, at+1+noticeSeconds)
	// A cut alone must stop no region from writing its own tenants.
	excusable := refusals.Series == RemoteWrite && refusals.Code != pb.Code_CODE_FENCED.Name() ||
		deposable && (refusals.Series == Write || refusals.Series == RemoteWrite)
	switch refusals.Code {
	case pb.Code_CODE_OWNER_UNREACHABLE.Name(), pb.Code_CODE_FENCED.Name():
		return excusable && (r.separatedByEvent(at) || parted(around)) && !takenOver(r.statusesBetween(at-recoverSeconds, at))
	case pb.Code_CODE_NOT_CAUGHT_UP.Name():
		return refusals.Series == RemoteTokenRead && (r.separatedByEvent(at) || slices.ContainsFunc(around, Status.behind))
	case pb.Code_CODE_STRANDED.Name():
		return deposable // and the audit makes sure that the token's write was stranded
	}
	return false
}

// separatedByEvent reports whether a fault began about then. It may end before any status shows it.
func (r *Raw) separatedByEvent(at float64) bool {
	return slices.ContainsFunc(r.Events, func(e Event) bool {
		return e.Separates() && at-noticeSeconds < e.AtS && e.AtS < at+1+recoverSeconds
	})
}

func parted(statuses []Status) bool {
	return slices.ContainsFunc(statuses, func(s Status) bool { return !s.LinkUp || s.Deposed != "" })
}

// takenOver reports whether one region owned every tenant throughout. It has no excuse to refuse a write.
func takenOver(statuses []Status) bool {
	i := slices.IndexFunc(statuses, func(s Status) bool { return s.Alone })
	return i >= 0 && !slices.ContainsFunc(statuses, func(s Status) bool { return s.Region == statuses[i].Region && !s.Alone })
}

// normalLagSeconds is the most lag that counts as having caught up.
const normalLagSeconds = 0.3

func (s Status) behind() bool { return !s.LinkUp || s.LagUnknown || s.LagSeconds > normalLagSeconds }
