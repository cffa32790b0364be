package status

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Status turns a survey into the region's status and alarms.
func (r *Region) Status(q *pb.StatusRequest, reply func(*pb.Response)) {
	r.steadySurvey(!q.Shards, func(s *survey) {
		standing := r.Lease.Standing()
		status := &pb.StatusResponse{
			Region: r.region, Term: standing.Term, Deposed: standing.Deposed, Witness: standing.Witness,
			Link: &pb.Link{Up: standing.LinkUp}, ShardCount: uint32(r.Shards), Traffic: s.traffic, NodesSilent: r.silentNodes(s),
		}
		status.StrandedComplete, status.CopiesBehind = r.Fence.LedgerSettled(), s.replicasBehind
		status.NodesUnused = r.Directory.Near().Unused()
		status.Versions = r.Directory.Versions()
		states, awaitsOther := map[string]int{}, standing.Waiting
		for id, report := range s.shards {
			if report != nil && slices.Contains(s.rescuing, uint32(id)) {
				// The leader cannot know that another replica has more for the ledger. Other callers share the survey.
				report = report.CloneVT()
				report.Settled, report.StrandedComplete = false, false
			}
			if report != nil && slices.Contains(s.keeping, uint32(id)) {
				report = report.CloneVT()
				report.StrandedComplete = false
			}
			states[report.GetState()]++
			if report.GetState() == "waiting" {
				awaitsOther = true
			}
			status.StrandedComplete = status.StrandedComplete && report.GetStrandedComplete()
			if report.GetLeader() == "" {
				status.ShardsSilent++
			}
			if report != nil {
				addShard(status, report, q.Shards)
			}
		}
		if standing.Deposed == r.region { // the other region has taken every tenant
			status.TenantsInTransit, status.TenantsInTransitNames = 0, nil
		}
		status.Link.LagSeconds = pb.LagSecondsOf(s.shards)
		status.LogReachSeconds = logReach(s.shards)
		status.Link.LagUnknown = !pb.LagKnown(status.Link.LagSeconds)
		status.Waits = slices.Concat(r.foundingWaits(), s.waits)
		status.State = r.state(standing, s, status, states)
		status.Alarms = append(append(r.alarms(standing, status, states, awaitsOther), status.Alarms...), s.alarms...)
		status.History = pb.HistoryName(r.Lease.History())
		if q.Shards {
			status.BootIds = s.bootIDs
		}
		status.WitnessAnswers = standing.WitnessAnswers
		status.WitnessKeepsNoFile = standing.WitnessKeepsNoFile
		status.Alarms = append(waitAlarms(status.Waits), status.Alarms...)
		reply(&pb.Response{Body: &pb.Response_Status{Status: status}})
	})
}

// silentNodes names the members that neither reported nor send heartbeats.
func (r *Region) silentNodes(s *survey) (names []string) {
	topology := r.Directory.Near()
	if topology == nil || r.Traffic == nil {
		return nil
	}
	heard := map[string]bool{}
	for _, traffic := range s.traffic {
		heard[traffic.GetNode()] = true
	}
	for _, m := range topology.Members {
		if !heard[m.Name] && !r.host.Up(m.Name) {
			names = append(names, m.Name)
		}
	}
	return names
}

func addShard(status *pb.StatusResponse, report *pb.ShardStatus, list bool) {
	status.Tenants += report.Tenants
	status.TenantsOwned += report.TenantsOwned
	status.TenantsAway += report.TenantsAway
	status.StrandedOpen += report.StrandedOpen
	status.CreationsOpen += report.CreationsOpen
	status.TenantsInTransit += report.TenantsInTransit
	names := append(status.TenantsInTransitNames, report.TenantsInTransitNames...)
	status.TenantsInTransitNames = names[:min(len(names), limits.NamedTenants)]
	status.LossesOpen += report.LossesOpen
	status.Link.BacklogEvents += report.BacklogEvents
	status.Link.CatchUpSeconds = max(status.Link.CatchUpSeconds, report.CatchUpSeconds)
	status.CatchingUp = status.CatchingUp || report.CatchingUp
	if report.Stalled {
		status.ShardsStalled++
	}
	if report.Alarm != "" {
		status.Alarms = append(status.Alarms, alarm.ShardHalted.Sayf("shard %d has halted: %s", report.Shard, report.Alarm))
	}
	if list {
		status.Shards = append(status.Shards, report)
	}
}

// logReach returns the least reach of the shards that have trimmed their logs, or else the greatest of all.
func logReach(reports []*pb.ShardStatus) float64 {
	least, greatest := math.Inf(1), 0.0
	for _, report := range reports {
		greatest = max(greatest, report.GetLogReachSeconds())
		if report.GetLogsTrimmed() {
			least = min(least, report.LogReachSeconds)
		}
	}
	return min(least, greatest)
}

// state sums a region up in a word, from how many shards are in each state. No replica is ready of those with none.
func (r *Region) state(standing lease.Standing, s *survey, status *pb.StatusResponse, shards map[string]int) string {
	switch {
	case standing.Deposed == r.region && standing.LinkUp || shards["rejoining"]+shards["reseeding"] > 0:
		return "rejoining"
	case !r.leased(standing, s) || shards["waiting"] > 0 || shards[""] == r.Shards || r.mostlyLost(status):
		return "fenced"
	default:
		return "serving"
	}
}

// leased reports whether any node of the region holds the lease. This node's own share does not tell: a share is shortened each
// time that it is passed on, so the directory's leader goes on acknowledging writes for some milliseconds after the others have stopped.
// A lease under another term does not count, since the rest of the status speaks of the term that this node knows.
func (r *Region) leased(standing lease.Standing, s *survey) bool {
	return r.Lease.Holds(standing.Term) || s.leaseTerm != 0 && s.leaseTerm == standing.Term && standing.Deposed != r.region
}

// mostlyLost reports whether the region has lost most of its machines, and its shards with them. Shards
// alone would not tell: they have no leader for a moment after any death.
func (r *Region) mostlyLost(status *pb.StatusResponse) bool {
	return len(status.NodesSilent) > 0 && 2*len(status.NodesSilent) > len(r.Directory.Near().Members) && 2*status.ShardsSilent >= status.ShardCount
}

func (r *Region) alarms(standing lease.Standing, status *pb.StatusResponse, shards map[string]int, awaitsOther bool) (alarms []string) {
	here, other := r.region.Name(), r.region.Other().Name()
	raise := func(code alarm.Code, when bool, format string, args ...any) {
		if when {
			alarms = append(alarms, code.Sayf(format, args...))
		}
	}
	listsWaits := len(status.Waits) > 0
	raise(alarm.AwaitingConfirmation, awaitsOther && !listsWaits, "%s restarted, and waits for %s to confirm it", here, other)
	raise(alarm.RivalMachines, standing.Disowned && !standing.Vouched, "%[2]s or the witness knows another directory of %[1]s than this one, so this one gets no lease; "+
		"do not vouch for %[1]s unless that directory's machines are stopped for good. If both have held a lease, keep the disks of both", here, other)
	raise(alarm.RivalMachines, standing.AfterBlackout && status.LossesOpen > 0, "%s and %s restarted together; if either had moved to other machines since these disks were written, "+
		"and those still run, they may be writing the same tenants. Stop them, and keep their disks", here, other)
	raise(alarm.RivalMachines, standing.HasMoved && !standing.LinkUp, "%[1]s once ran on other machines, and now renews its own lease; if those and %[2]s have been started on old or empty disks, "+
		"they may be writing the same tenants. Start no such disks while %[1]s runs here", here, other)
	raise(alarm.TakenOver, standing.Deposed.Valid(), "%s was taken over and is not yet reinstated", standing.Deposed.Name())
	raise(alarm.OutageUndelivered, standing.MayLackOutage,
		"%[1]s may lack what some shards of %[2]s wrote after taking over, "+
			"so it will not take over by itself; start the missing nodes of %[2]s, or run `homeport recover`", here, other)
	raise(alarm.WordUnverified, standing.Deposed == r.region.Other() && !standing.Elected && !standing.LinkUp,
		"%s took over on an operator's word, without the witness's vote; if %s has in fact kept running, "+
			"both regions may write the same tenants until they meet. If %[2]s has taken over too, even on a true word, only one of the two takeovers will stand: "+
			"the loser's writes then go to the ledger, and its answers to repeats and conditions are undone", here, other)
	raise(alarm.EpochsUnproved, standing.Skip.WasAbsent && !standing.LinkUp,
		"%s had been down before it took over; if its disks are older than the last epoch bump, or it missed an earlier takeover by either region "+
			"and some order had a wrong date, %[1]s may write under lower epochs than were used before. "+
			"After a wrong date, meeting %[2]s ends that only if %[2]s remembers them", here, other)
	raise(alarm.EpochsUnproved, standing.Recovery != nil && (standing.Skip.WasAbsent && !standing.LinkUp || status.LossesOpen > 0), "%s", standing.RecoveryAlarm(r.region))
	raise(alarm.WordUnverified, standing.Vouched && !standing.RemoteDirectoryUp,
		"%s goes on because an operator vouched for it; if %s had in fact taken over, both regions write the same tenants until they meet", here, other)
	raise(alarm.WritersOverlapped, standing.Overlapped, "%[1]s still held a lease after %[2]s had taken over, so both may have acknowledged writes to the same tenants; "+
		"its clocks had stopped during a pause, or a `--confirm-down` or `vouch` was false. Its writes of that time are in the ledger; see `homeport stranded`", here, other)
	raise(alarm.TakeoverUnrecorded, standing.WordHeldUp, "%s is taking over on an operator's word, and its directory's disks have yet to record that; do not vouch for %s", here, other)
	raise(alarm.SettingsDiffer, standing.WitnessUnsettled, "the settings of %s and %s have yet to agree on whether there is a witness, so a cut would stop both; "+
		"give every node of both the same", here, other)
	formed := len(r.Directory.AwaitedFounders()) == 0 // only a directory tries the link
	raise(alarm.LinkDown, !standing.LinkUp && formed, "%s cannot be reached", other)
	raise(alarm.LinkDown, !standing.LinkUp && standing.Deposed != r.region.Other() && !listsWaits,
		"if %s is down, and %s does not take over by itself, run `homeport recover`", other, here)
	raise(alarm.TenantsInTransit, status.TenantsInTransit > 0, "%d tenants were on their way to %s as the link failed, and may have no writer: %s. "+
		"Mend the link, or see `homeport failover --from %[2]s --dry-run`", status.TenantsInTransit, other, namesInTransit(status))
	_, led := r.Directory.Leader() // only the directory's leader talks to the witness
	raise(alarm.WitnessDown, standing.Witness == "down" && led && !standing.WitnessAnswers, "the witness cannot be reached, so there is no automatic failover")
	raise(alarm.WitnessRefuses, standing.WitnessStaysDown && led && standing.WitnessAnswers, "the witness answers, but gives %s no lease or vote, so there is no automatic failover; "+
		"it needs a majority of %[1]s's directory, and both regions to have registered it since it started. See the other alarms, here and in %s", here, other)
	raise(alarm.NoLeader, status.ShardsSilent > 0, "%d of %d shards have no leader", status.ShardsSilent, status.ShardCount)
	raise(alarm.NoSecondReplica, status.ShardsStalled > 0, "%d of %d shards cannot commit writes, for want of a second replica that keeps up", status.ShardsStalled, status.ShardCount)
	raise(alarm.Reseeding, shards["reseeding"] > 0, "%d shards are being re-seeded from %s", shards["reseeding"], other)
	raise(alarm.StrandedWrites, status.StrandedOpen > 0 && status.StrandedComplete, "%d stranded writes await a decision; see `homeport stranded`", status.StrandedOpen)
	raise(alarm.StrandedWrites, status.StrandedOpen > 0 && !status.StrandedComplete, "at least %d stranded writes await a decision; see `homeport stranded`", status.StrandedOpen)
	raise(alarm.StrandedWrites, status.CreationsOpen > 0, "%d stranded creations of tenants await a decision; see `homeport stranded`", status.CreationsOpen)
	raise(alarm.StrandedWrites, standing.WasDeposed && !standing.Overlapped && status.StrandedOpen+status.CreationsOpen > 0,
		"if %s was paused before a takeover and its clocks had stopped, it may have acknowledged stranded writes while %s already wrote the same tenants; "+
			"a restart leaves no trace of that", here, other)
	raise(alarm.PossibleLoss, status.LossesOpen > 0, "acknowledged writes may have been lost, in %d loss windows. A takeover that was lost with them "+
		"puts writes that were provisionally called stranded back in force, and a provisional revocation of a credential may be undone. "+
		"If shards went on from old disks with no current copy in either region, their epochs may have fallen or been used again; see `homeport losses`", status.LossesOpen)
	return alarms
}

func namesInTransit(status *pb.StatusResponse) string {
	names := strings.Join(status.TenantsInTransitNames, ", ")
	if unnamed := status.TenantsInTransit - uint64(len(status.TenantsInTransitNames)); unnamed > 0 {
		return fmt.Sprintf("%s and %d more", names, unnamed)
	}
	return names
}
