package simulation

import (
	"regexp"
	"slices"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history/market"
)

// After a loss of disks, the node that is ruined may have the only copy of a record. Nothing can repair that, so it is
// refused until its application replaces it. This file is that application. It touches no other record.

// noteLastCopies runs just before the node is hit.
func (r *run) noteLastCopies(h *harm) {
	if !r.regionLost.Valid() {
		return
	}
	elsewhere := map[string]bool{}
	for _, p := range slices.Concat(r.nodes[pb.East], r.nodes[pb.West]) {
		for _, tag := range p.recordTags() {
			elsewhere[tag] = elsewhere[tag] || p != h.ruined
		}
	}
	only := slices.DeleteFunc(h.ruined.recordTags(), func(tag string) bool { return elsewhere[tag] })
	h.lastCopies = append(h.lastCopies, only...)
}

// auditRecord matches the start of one, up to its action's length.
var auditRecord = regexp.MustCompile(`(?s).{6}\x12(\x0asimulation|\x08homeport)\x1a.`)

// spareLastAuditRecords puts a file of the store back if it had the last copy of one. After a loss of disks the ruined
// node may have the directory's newest entries alone, and nobody ever replaces an audit record.
func (f *fault) spareLastAuditRecords(p *process, path string, sound []byte) {
	if !f.regionLost.Valid() || !strings.HasPrefix(path, storeDir) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(f.nodes[f.region]), func(other *process) bool { return other == p })
	for _, at := range auditRecord.FindAllIndex(sound, -1) {
		detail := min(at[1]+int(sound[at[1]-1])+1, len(sound)-1) // the place of its length
		record := sound[at[0]:min(detail+1+int(sound[detail]), len(sound))]
		if !onAnyDisk(others, record) {
			f.spoil(p, path, func(data []byte) { copy(data, sound) })
			return
		}
	}
}

func (p *process) recordTags() []string {
	return market.PaddingTag.FindAllString(string(slices.Concat(p.allOf(storeDir), p.allOf(logDir))), -1)
}

func saysDamaged(text string) bool { return strings.Contains(text, "is damaged on disk") }

func (r *run) replaceRuinedRecords() {
	for _, call := range r.history.Calls {
		write := call.Request.GetCommit()
		for _, op := range write.GetOps() {
			if region := r.ruinedIn(op); region.Valid() {
				r.deleteIfDamaged(region, write.Tenant, op.Key)
			}
		}
	}
}

// ruinedIn returns the region whose ruined node had the last copy of a document, if any.
func (r *run) ruinedIn(op *pb.Op) pb.Region {
	tag := string(market.PaddingTag.Find(op.Value))
	for _, region := range regions {
		if h := r.harm[region]; h != nil && slices.Contains(h.lastCopies, tag) {
			return region
		}
	}
	return 0
}

func (r *run) deleteIfDamaged(region pb.Region, tenant, key string) {
	read := r.clients.ask(region, &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Tenant: tenant, Key: key}}})
	if saysDamaged(read.Response.GetError().GetDetail()) {
		commit := &pb.CommitRequest{Tenant: tenant, Ops: []*pb.Op{{Key: key}}}
		call := r.clients.record(r.clients.ask(region, &pb.Request{Body: &pb.Request_Commit{Commit: commit}}))
		r.log.Warn("ORDER", "call", call)
	}
}
