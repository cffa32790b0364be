package homeportv1

import "slices"

// NoteAlive records that the region to be taken over is alive. The evidence ends a sentence.
func (p *FailoverPlan) NoteAlive(evidence string) {
	if !p.FromAlive {
		p.FromAlive, p.Warnings = true, slices.Insert(p.Warnings, 0, p.From.Name()+" is alive, and "+evidence)
	}
}

// NoteBacklog records that region's own count of the events that it has yet to send.
func (p *FailoverPlan) NoteBacklog(events uint64) { p.EventsAtRisk, p.EventsCounted = events, true }

// NoteStatus records what that region's status shows. A shard with no leader cannot count its backlog.
func (p *FailoverPlan) NoteStatus(status *StatusResponse, evidence string) {
	p.NoteAlive(evidence)
	if backlog := status.GetLink().GetBacklogEvents(); status.GetShardsSilent() == 0 {
		p.NoteBacklog(backlog)
	} else {
		p.EventsAtRisk = max(p.EventsAtRisk, backlog)
	}
}
