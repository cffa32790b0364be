package verdict

import (
	"slices"

	"tidewell.dev/homeport/internal/alarm"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// caughtUp is the lag, in seconds, above which a region is said to be behind.
const caughtUp = 2

type status = pb.StatusResponse

// cannotJudge stands for the state of a region that gave no status because it could not judge the caller's token.
const cannotJudge = "cannot judge"

// A finding is a way in which a region can be unwell. Its words are a format, which is given the
// region's name and then the other's. Each has an example in package verdicttest.
type finding struct {
	tone           Tone
	runbook, words string
	// applies is given nil for a region that did not answer.
	applies func(r, other *status) bool
}

// findings has the gravest first, and a cause before what follows from it. Those after "does not answer"
// are reached only if every region answered.
var findings = []finding{
	{Bad, "needs-a-human", "%[1]s's disks are empty. If this is a new cluster, run `homeport init`.",
		func(r, other *status) bool {
			return waitsFor(r, pb.WaitNotFounded) && (showsNoCluster(other) || waitsFor(other, pb.WaitNotFounded))
		}},
	{Bad, "needs-a-human", "%[1]s cannot form until all its founders are up.",
		func(r, _ *status) bool {
			return waitsFor(r, pb.WaitFoundersMissing) && !alarm.ReleaseMismatch.In(r.GetAlarms())
		}},
	{Bad, "needs-a-human", "%[1]s waits for a node that is down or stuck. Mend it, or start it on an empty disk if its own is gone.",
		func(r, _ *status) bool { return waitsFor(r, pb.WaitNodeNeeded) }},
	{Bad, "needs-a-human", "%[1]s waits for you. Mend what its alarms name, or run `homeport recover`.",
		func(r, _ *status) bool { return len(r.GetWaits()) > 0 && !alarm.ReleaseMismatch.In(r.GetAlarms()) }},
	{Warn, "region-died", "%s has taken over from %s, which has not come back.", survives},
	{Bad, "release-mismatch", "%[1]s has met a process whose release it cannot work with. Do not fail over.",
		func(r, _ *status) bool { return alarm.ReleaseMismatch.In(r.GetAlarms()) }},
	{Warn, "region-back", "%[1]s was taken over, and takes only the bootstrap admin's token until it has rejoined.",
		func(r, other *status) bool { return r.GetState() == cannotJudge && other.GetDeposed() == r.Region }},
	{Bad, "needs-a-human", "%[1]s runs, but may have lost its lease. Ask it with the bootstrap admin's token.",
		func(r, _ *status) bool { return r.GetState() == cannotJudge }},
	{Bad, "disk-lost", "%s does not answer here, but %s still hears it. " +
		"Do not fail over; check the way to it, and the addresses in the cluster's file.",
		func(r, other *status) bool { return r == nil && other.GetLink().GetUp() }},
	{Bad, "region-died", "%[1]s does not answer. If it is only cut off, do not fail over.",
		func(r, _ *status) bool { return r == nil }},
	{Bad, "disk-lost", "%[1]s has nodes down, and shards with no leader.",
		func(r, _ *status) bool { return r.ShardsSilent > 0 && len(r.NodesSilent) > 0 }},
	{Bad, "region-back", "%[1]s is fenced, and takes no writes.",
		func(r, _ *status) bool { return r.State == "fenced" }},
	{Bad, "disk-filling", "%[1]s has a full disk, and refuses some writes.",
		func(r, _ *status) bool { return alarm.DiskFull.In(r.GetAlarms()) }},
	{Bad, "disk-filling", "%[1]s is rejoining, but has lacked room for its re-seed.",
		func(r, _ *status) bool { return alarm.ReseedBlocked.In(r.GetAlarms()) }},
	{Bad, "disk-filling", "%[1]s's disks lack the room to finish a rejoin.",
		func(r, _ *status) bool { return alarm.RejoinBlocked.In(r.GetAlarms()) }},
	{Bad, "disk-filling", "%s's disks are filling with writes that %s lacks. Do not fail over.",
		func(r, _ *status) bool { return alarm.BacklogFilling.In(r.GetAlarms()) }},
	{Warn, "region-back", "%[1]s is rejoining; it needs only time.",
		func(r, _ *status) bool { return r.State == "rejoining" }},
	{Bad, "tenants-in-transit", "%s lost %s in the middle of a move, and some tenants may have no writer.",
		func(r, _ *status) bool { return r.TenantsInTransit > 0 }},
	{Bad, "link-cut", "%s cannot reach %s. If both serve, do not fail over.",
		func(r, _ *status) bool { return !r.GetLink().GetUp() }},
	{Warn, "region-back", "%s and %s are finishing a rejoin; they need only time.",
		func(r, _ *status) bool { return r.Deposed.Valid() }},
	{Bad, "damaged-data", "%[1]s has damaged data that it has not been able to repair.",
		func(r, _ *status) bool { return alarm.DamageUnrepaired.In(r.GetAlarms()) }},
	{Bad, "disk-lost", "%[1]s has shards with no leader.",
		func(r, _ *status) bool { return r.ShardsSilent > 0 }},
	{Bad, "disk-lost", "%[1]s has shards that cannot commit writes. Start any node that is down, and stop no other.",
		func(r, _ *status) bool { return r.ShardsStalled > 0 }},
	{Bad, "shard-halted", "%[1]s has a shard that has halted.",
		func(r, _ *status) bool { return alarm.ShardHalted.In(r.Alarms) }},
	{Warn, "region-back", "%s is catching up, and %s answers its reads meanwhile.",
		func(r, _ *status) bool { return r.CatchingUp }},
	{Warn, "link-cut", "%s does not yet know how far behind %s it is.",
		func(r, _ *status) bool { return r.GetLink().GetLagUnknown() }},
	{Warn, "link-cut", "%s is behind %s.",
		func(r, _ *status) bool { return r.GetLink().GetLagSeconds() > caughtUp }},
}

// risks do not keep the regions from serving, but need an operator all the same.
var risks = []finding{
	{Bad, "possible-loss", "But %[1]s lists writes that may have been lost.",
		func(r, _ *status) bool { return r.LossesOpen > 0 }},
	{Warn, "disk-lost", "But not every node of %[1]s answers.",
		func(r, _ *status) bool { return len(r.NodesSilent) > 0 }},
	{Warn, "node-sick", "But %[1]s has a node that runs, and is of little use.",
		func(r, _ *status) bool { return alarm.NodeSick.In(r.GetAlarms()) }},
	{Warn, "node-sick", "But %[1]s cannot move replicas to one of its nodes.",
		func(r, _ *status) bool { return alarm.MoveStuck.In(r.GetAlarms()) }},
	{Warn, "disk-lost", "But %[1]s has replicas that are behind; stop none of its nodes.",
		func(r, _ *status) bool { return r.CopiesBehind > 0 }},
	{Warn, "settings-differ", "But not all nodes have the settings that are in force in %[1]s.",
		func(r, _ *status) bool { return alarm.SettingsDiffer.In(r.GetAlarms()) }},
	{Warn, "witness-gone", "But the witness, though it answers, does not serve %[1]s.",
		func(r, _ *status) bool { return alarm.WitnessRefuses.In(r.GetAlarms()) }},
	{Warn, "witness-gone", "But %[1]s cannot reach the witness.",
		func(r, _ *status) bool { return r.Witness == "down" }},
	{Warn, "reconciling", "But %[1]s lists stranded writes.",
		func(r, _ *status) bool { return r.ItemsOpen() > 0 }},
}

func waitsFor(r *status, code string) bool {
	return slices.ContainsFunc(r.GetWaits(), func(w *pb.Wait) bool { return w.GetCode() == code })
}

// showsNoCluster reports whether a region is silent, or has yet to form, as when one of its founders is missing.
func showsNoCluster(r *status) bool {
	return r.GetTerm() == 0 && len(r.GetWaits()) == 0 || waitsFor(r, pb.WaitFoundersMissing)
}

// survives reports whether a region has taken over from one that answers nobody.
func survives(r, other *status) bool {
	return other == nil && r.GetDeposed().Valid() && r.Deposed != r.Region && !r.GetLink().GetUp()
}
