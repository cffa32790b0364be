package admin

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/cli/session"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// caughtUp is the lag, in seconds, above which a region is said to be behind.
const caughtUp = 2

type status = pb.StatusResponse

// A finding is a way in which a region can be unwell. Its words are a format, which is given the
// region's name and then the other's.
type finding struct {
	runbook, words string
	// applies is given nil for a region that did not answer.
	applies func(r, other *status) bool
}

// findings has the gravest first, and a cause before what follows from it. Those after "does not answer"
// are reached only if every region answered.
var findings = []finding{
	{"needs-a-human", "%[1]s's disks are empty. If this is a new cluster, run `homeport init`.",
		func(r, other *status) bool {
			return waitsFor(r, pb.WaitNotFounded) && (showsNoCluster(other) || waitsFor(other, pb.WaitNotFounded))
		}},
	{"needs-a-human", "%[1]s cannot form until all its founders are up.",
		func(r, _ *status) bool {
			return waitsFor(r, pb.WaitFoundersMissing) && !alarm.ReleaseMismatch.In(r.GetAlarms())
		}},
	{"needs-a-human", "%[1]s waits for you. Mend what its alarms name, or run `homeport recover`.",
		func(r, _ *status) bool { return len(r.GetWaits()) > 0 && !alarm.ReleaseMismatch.In(r.GetAlarms()) }},
	{"region-died", "%s has taken over from %s, which has not come back.", survives},
	{"release-mismatch", "%[1]s has met a process whose release it cannot work with. Do not fail over.",
		func(r, _ *status) bool { return alarm.ReleaseMismatch.In(r.GetAlarms()) }},
	{"disk-lost", "%s does not answer here, but %s still hears it. Do not fail over; check the addresses in the cluster's file.",
		func(r, other *status) bool { return r == nil && other.GetLink().GetUp() }},
	{"region-died", "%[1]s does not answer.",
		func(r, _ *status) bool { return r == nil }},
	{"disk-lost", "%[1]s has nodes down, and shards with no leader.",
		func(r, _ *status) bool { return r.ShardsSilent > 0 && len(r.NodesSilent) > 0 }},
	{"region-back", "%[1]s is fenced, and takes no writes.",
		func(r, _ *status) bool { return r.State == "fenced" }},
	{"disk-filling", "%[1]s has a full disk, and refuses some writes.",
		func(r, _ *status) bool { return alarm.DiskFull.In(r.GetAlarms()) }},
	{"disk-filling", "%[1]s is rejoining, but has lacked room for its re-seed.",
		func(r, _ *status) bool { return alarm.ReseedBlocked.In(r.GetAlarms()) }},
	{"region-back", "%[1]s is rejoining; it needs only time.",
		func(r, _ *status) bool { return r.State == "rejoining" }},
	{"tenants-in-transit", "%s lost %s in the middle of a move, and some tenants may have no writer.",
		func(r, _ *status) bool { return r.TenantsInTransit > 0 }},
	{"link-cut", "%s cannot reach %s. If both serve, do not fail over.",
		func(r, _ *status) bool { return !r.GetLink().GetUp() }},
	{"region-back", "%s and %s are finishing a rejoin; they need only time.",
		func(r, _ *status) bool { return r.Deposed.Valid() }},
	{"damaged-data", "%[1]s has damaged data that it has not been able to repair.",
		func(r, _ *status) bool { return alarm.DamageUnrepaired.In(r.GetAlarms()) }},
	{"disk-lost", "%[1]s has shards with no leader.",
		func(r, _ *status) bool { return r.ShardsSilent > 0 }},
	{"disk-lost", "%[1]s has shards that cannot commit writes. Start any node that is down, and stop no other.",
		func(r, _ *status) bool { return r.ShardsStalled > 0 }},
	{"shard-halted", "%[1]s has a shard that has halted.",
		func(r, _ *status) bool { return halted(r) }},
	{"region-back", "%s is catching up, and %s answers its reads meanwhile.",
		func(r, _ *status) bool { return r.CatchingUp }},
	{"link-cut", "%s does not yet know how far behind %s it is.",
		func(r, _ *status) bool { return r.GetLink().GetLagUnknown() }},
	{"link-cut", "%s is behind %s.",
		func(r, _ *status) bool { return r.GetLink().GetLagSeconds() > caughtUp }},
}

// risks do not keep the regions from serving, but need an operator all the same.
var risks = []finding{
	{"possible-loss", "But %[1]s lists writes that may have been lost.",
		func(r, _ *status) bool { return r.LossesOpen > 0 }},
	{"disk-lost", "But not every node of %[1]s answers.",
		func(r, _ *status) bool { return len(r.NodesSilent) > 0 }},
	{"disk-lost", "But %[1]s has replicas that are behind; stop none of its nodes.",
		func(r, _ *status) bool { return r.CopiesBehind > 0 }},
	{"settings-differ", "But not all nodes have the settings that are in force in %[1]s.",
		func(r, _ *status) bool { return alarm.SettingsDiffer.In(r.GetAlarms()) }},
	{"witness-gone", "But the witness, though it answers, does not serve %[1]s.",
		func(r, _ *status) bool { return alarm.WitnessRefuses.In(r.GetAlarms()) }},
	{"witness-gone", "But %[1]s cannot reach the witness.",
		func(r, _ *status) bool { return r.Witness == "down" }},
	{"reconciling", "But %[1]s lists stranded writes.",
		func(r, _ *status) bool { return r.ItemsOpen() > 0 }},
}

func waitsFor(r *status, code string) bool {
	return slices.ContainsFunc(r.GetWaits(), func(w *pb.Wait) bool { return w.Code == code })
}

// showsNoCluster reports whether a region is silent, or has yet to form, as when one of its founders is missing.
func showsNoCluster(r *status) bool {
	return r.GetTerm() == 0 && len(r.GetWaits()) == 0 || waitsFor(r, pb.WaitFoundersMissing)
}

func halted(r *status) bool {
	return slices.ContainsFunc(r.Shards, func(s *pb.ShardStatus) bool { return s.State == "halted" })
}

// survives reports whether a region has taken over from one that answers nobody.
func survives(r, other *status) bool {
	return other == nil && r.GetDeposed().Valid() && r.Deposed != r.Region && !r.GetLink().GetUp()
}

// first returns the first of these that applies to either region, if any does.
func (regions statuses) first(of []finding) (words, runbook string) {
	for _, f := range of {
		for i, r := range regions {
			var other *status
			if len(regions) == 2 {
				other = regions[1-i].Value
			}
			if f.applies(r.Value, other) {
				return fmt.Sprintf(f.words, r.Region.Name(), r.Region.Other().Name()), f.runbook
			}
		}
	}
	return "", ""
}

func (regions statuses) well() bool {
	words, _ := regions.first(findings)
	return words == ""
}

func (regions statuses) headline() string {
	if words, _ := regions.first(findings); words != "" {
		return words + regions.timeLeft()
	}
	well := "Both regions serve, and have caught up."
	if len(regions) == 1 {
		well = regions[0].Region.Name() + " serves, and has caught up."
	}
	risk, _ := regions.first(risks)
	return strings.TrimSpace(well + " " + risk)
}

// timeLeft is a further sentence, if every backlog is seen to shrink.
func (regions statuses) timeLeft() string {
	var seconds float64
	for _, r := range regions {
		seconds = max(seconds, r.Value.GetLink().GetCatchUpSeconds())
	}
	if seconds == 0 || !pb.LagKnown(seconds) {
		return ""
	}
	return fmt.Sprintf(" Lag should be normal in %v.", time.Duration(math.Ceil(seconds))*time.Second)
}

func (regions statuses) next() (advice string) {
	if _, runbook := regions.first(slices.Concat(findings, risks)); runbook != "" {
		advice = "What to do: docs/runbooks/" + runbook + ".md"
	}
	if regions.well() {
		advice += "\n" + regions.failbackAdvice()
	}
	return strings.TrimSpace(advice)
}

func (regions statuses) failbackAdvice() string {
	for _, r := range regions {
		var away uint64
		for _, shard := range r.Value.Shards {
			away += shard.TenantsAway
		}
		if home := r.Region.Other().Name(); away > 0 {
			return fmt.Sprintf("%s owns %s of %s. When you trust %[3]s again: homeport failback --to %[3]s",
				r.Region.Name(), session.Count(away, "tenant"), home)
		}
	}
	return ""
}
