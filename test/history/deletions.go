package history

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A name that is deleted and used again has no one order, and its deleted tenants leave none of the evidence that the
// other rules rest on. So such names have rules of their own. Each write to one must be scoped, as by a tenant's own
// token, must put a record that no other write of its tenant puts, and must have that tenant's Tag in its document.

// A region that lacks a tenant's creation may be sent it again, and gives it the same identity and a higher first
// epoch. That is a retry unless the first was deleted. So a deletion reaches only its own first epoch and those below.

// Tag returns a text that says which tenant a document was written to, given the scope of its write.
func Tag(scope *pb.TenantScope) string {
	return fmt.Sprintf("tenant~%016x~%d~", scope.Creation, scope.FirstEpoch)
}

var tagPattern = regexp.MustCompile(`tenant~([0-9a-f]{16})~([0-9]{1,19})~`)

// tenantsShown returns the tenants whose documents an answer has, wherever in it they are. Each has the lowest first
// epoch that is shown of it.
func tenantsShown(response *pb.Response) (shown []*pb.TenantScope) {
	encoded, _ := response.MarshalVT() // It was decoded from the same.
	for _, match := range tagPattern.FindAllSubmatch(encoded, -1) {
		creation, _ := strconv.ParseUint(string(match[1]), 16, 64) // The pattern has matched.
		firstEpoch, _ := strconv.ParseUint(string(match[2]), 10, 64)
		if i := slices.IndexFunc(shown, func(s *pb.TenantScope) bool { return s.Creation == creation }); i >= 0 {
			shown[i].FirstEpoch = min(shown[i].FirstEpoch, firstEpoch)
		} else {
			shown = append(shown, &pb.TenantScope{Creation: creation, FirstEpoch: firstEpoch})
		}
	}
	return shown
}

// Deleted reports whether an operation says that the tenant of a scope is gone.
func Deleted(o *pb.Operation, scope *pb.TenantScope) bool {
	done := o.GetKind() == "delete" && o.State == "done"
	spared := o.GetFirstEpoch() != 0 && scope.GetFirstEpoch() > o.FirstEpoch
	return done && scope != nil && scope.Creation == o.Creation && !spared
}

// longestOrder is how long after its caller gave up an order may still be carried out.
const longestOrder = 20 * time.Second

// life is one of the tenants that have had such a name.
type life struct {
	name     string
	creation uint64
	// writes are those that were acknowledged, by start.
	writes []*Call
	// ordered is the first answer that showed an operation to delete it.
	ordered *Call
	// done has the answers that showed such an operation done.
	done []*Call
	// ended is the first of those that can have spared no tenant. Both regions then know not to use the identity again.
	ended *Call
}

// gatherLives finds the names that are judged here alone.
func (c *checker) gatherLives() {
	c.reused, c.lives = map[string]bool{}, map[uint64]*life{}
	lifeOf := func(name string, creation uint64) *life {
		c.reused[name] = true
		if c.lives[creation] == nil {
			c.lives[creation] = &life{name: name, creation: creation}
		}
		return c.lives[creation]
	}
	for _, call := range c.calls {
		if order := call.Request.GetDeleteTenant(); order != nil {
			c.reused[order.Tenant] = true
		}
		if scope := call.Request.GetScope(); scope != nil && call.Tenant() != "" {
			lifeOf(call.Tenant(), scope.Creation).noteScoped(call)
		}
		if o := call.Response.GetOperation(); o.GetKind() == "delete" {
			lifeOf(o.Tenant, o.Creation).noteOperation(call, c)
		}
	}
}

func (l *life) noteScoped(call *Call) {
	if call.Response.GetCommit() != nil {
		l.writes = append(l.writes, call)
	}
}

func (l *life) noteOperation(call *Call, c *checker) {
	if l.ordered == nil {
		l.ordered = call
	}
	if call.Response.GetOperation().State == "done" {
		l.done = append(l.done, call)
		if l.ended == nil && !c.mayHaveSpared(call) {
			l.ended = call
		}
	}
}

// mayHaveSpared reports whether a region that knew nothing of a deletion may have made a later tenant of its identity.
func (c *checker) mayHaveSpared(done *Call) bool {
	o := done.Response.GetOperation()
	return c.disksLostSince(0) || slices.ContainsFunc(c.calls, func(call *Call) bool {
		if call.Request.GetCreateTenant().GetTenant() != o.Tenant || call.Start > done.End || call.NotApplied() {
			return false
		}
		made := call.Response.GetCreateTenant().GetTenant()
		return made == nil || made.Creation == o.Creation && made.FirstEpoch > o.FirstEpoch
	})
}

func (c *checker) checkDeletions() {
	if len(c.reused) == 0 {
		return
	}
	writers := map[string]*life{} // by token
	for _, call := range c.calls {
		l := c.lives[call.Request.GetScope().GetCreation()]
		if l != nil && call.Response.GetCommit() != nil {
			writers[call.Response.GetCommit().Token] = l
		}
	}
	for _, call := range c.calls {
		c.checkShown(call, writers[call.Request.Token()])
		if l := c.lives[call.Request.GetScope().GetCreation()]; l != nil && call.Request.GetCommit() != nil {
			c.checkScopedWrite(call, l)
		}
	}
	for _, l := range c.lives {
		if l.done != nil {
			c.Deleted++
		}
	}
	c.checkSpared()
	c.checkRepeatedDeletions()
}

// checkRepeatedDeletions judges the keys whose first attempt that may have had an effect was accepted.
func (c *checker) checkRepeatedDeletions() {
	firsts := map[[2]string]*Call{}
	for _, call := range c.calls {
		order := call.Request.GetDeleteTenant()
		if order.GetIdempotencyKey() == "" || call.NotApplied() {
			continue
		}
		key := [2]string{order.Tenant, order.GetIdempotencyKey()}
		first := cmp.Or(firsts[key], call)
		firsts[key] = first
		unknowable := c.disksLostSince(first.Start) || c.during(FalseWord, call.Start, call.End) != nil
		repeats := first.OK() && call.OK() && call.Start > first.End && !unknowable
		if repeats && deletedBy(call) != deletedBy(first) && !c.mayHaveJoined(call) {
			c.violate(ruleNameReused, "the repeat of a deletion has deleted another tenant", first, call)
		}
	}
}

func deletedBy(order *Call) (creation uint64) { return order.Response.GetOperation().GetCreation() }

// mayHaveJoined reports whether an accepted order may only have joined a deletion that another had begun.
func (c *checker) mayHaveJoined(order *Call) bool {
	underWay := order.Response.GetOperation().Detail != "" || order.Response.GetOperation().State == "done"
	return slices.ContainsFunc(c.calls, func(other *Call) bool {
		sameName := other.Request.GetDeleteTenant().GetTenant() == order.Request.GetDeleteTenant().Tenant
		switch {
		case other == order || !sameName || other.Start > order.End || other.NotApplied():
			return false
		case other.OK():
			return deletedBy(other) == deletedBy(order)
		default:
			return underWay || other.End+longestOrder > order.Start
		}
	})
}

// deletionBefore returns the answer after which a call must not find the tenant of a scope, or nil. A region that is
// back on old disks may show it until it has met the other, and so may one that was made to give way to those.
// If both are on old disks, the deletion may be lost.
func (c *checker) deletionBefore(call *Call, of *pb.TenantScope) *Call {
	l := c.lives[of.Creation]
	if l == nil || l.done == nil {
		return nil
	}
	since := l.ordered.Start
	lostInBoth := c.disksLostIn(pb.East, since) && c.disksLostIn(pb.West, since)
	remembered := !c.copyGivenUp(call.Region, since) || call.Final && !lostInBoth
	for _, done := range l.done {
		if remembered && done.End < call.Start && (done == l.ended || Deleted(done.Response.GetOperation(), of)) {
			return done
		}
	}
	return nil
}

// checkShown is given the tenant whose token the call has, or nil.
func (c *checker) checkShown(call *Call, ofToken *life) {
	shown := tenantsShown(call.Response)
	for _, of := range shown {
		switch done, scope := c.deletionBefore(call, of), call.Request.GetScope(); {
		case done != nil:
			c.violate(ruleDeleted, "a deleted tenant's document is shown", done, call)
		case scope != nil && (scope.Creation != of.Creation || c.deletionBefore(call, scope) != nil):
			c.violate(ruleNameReused, "a tenant's own token is shown another tenant's document", call)
		case ofToken != nil && ofToken.creation != of.Creation:
			c.violate(ruleNameReused, "a write's token is served by another tenant", call)
		}
	}
	if len(shown) > 1 && call.Request.ReadsRecords() {
		c.violate(ruleNameReused, "a tenant has another's records", call)
	}
}

func (c *checker) checkScopedWrite(call *Call, l *life) {
	if call.Code() == pb.Code_CODE_IDEMPOTENCY_MISMATCH {
		c.violate(ruleNameReused, "a write met another tenant's idempotency key", call)
	}
	saved := call.Response.GetCommit()
	if saved == nil {
		return
	}
	if done := c.deletionBefore(call, call.Request.Scope); done != nil {
		c.violate(ruleDeleted, "a write to a deleted tenant is acknowledged", done, call)
	}
	first := call // A rival's namesake that is deleted after this tenant's first write was no predecessor.
	for _, w := range l.writes {
		if w.End < first.End {
			first = w
		}
	}
	noLower := func(w *Call) bool {
		return w.Response.GetCommit().Epoch >= saved.Epoch && c.deletionBefore(first, w.Request.Scope) != nil &&
			!proto.Equal(w.Request.Scope, call.Request.Scope)
	}
	for _, earlier := range c.lives {
		if earlier.name == l.name && slices.ContainsFunc(earlier.writes, noLower) {
			c.violate(ruleNameReused, "a tenant's epoch is no higher than that of one which was deleted before", call)
			return
		}
	}
}

// checkSpared demands every acknowledged write of a tenant that nobody may have deleted, in force or in the ledger.
func (c *checker) checkSpared() {
	kept := map[string]bool{}
	for _, record := range c.final[0].records {
		kept[string(record.Value)] = true
	}
	for _, item := range c.final[0].ledger {
		for _, op := range item.Ops {
			kept[string(op.Value)] = true
		}
	}
	unanswered := c.unansweredDeletions()
	for _, call := range c.calls {
		l := c.lives[call.Request.GetScope().GetCreation()]
		if l == nil || l.ordered != nil || call.Response.GetCommit() == nil || c.disksLostSince(l.firstSent(call)) {
			continue
		}
		mayBeDeleted := unanswered[l.name] != 0 && c.firstCreated(l) < unanswered[l.name]+longestOrder
		if !kept[string(call.Request.GetCommit().Ops[0].Value)] && !mayBeDeleted {
			c.violate(ruleSaved, "a write is gone, and its tenant was not deleted", call)
		}
	}
}

// firstSent returns the start of the first acknowledged attempt at a write.
func (l *life) firstSent(write *Call) time.Duration {
	same := func(w *Call) bool { return w.Response.GetCommit().Token == write.Response.GetCommit().Token }
	return l.writes[slices.IndexFunc(l.writes, same)].Start
}

// firstCreated returns a time before which a tenant cannot have existed: when its creation's key was first sent.
func (c *checker) firstCreated(l *life) time.Duration {
	sent := map[string]time.Duration{}
	for _, call := range c.calls {
		creation := call.Request.GetCreateTenant()
		if creation.GetTenant() != l.name {
			continue
		}
		if _, seen := sent[creation.GetIdempotencyKey()]; !seen {
			sent[creation.GetIdempotencyKey()] = call.Start
		}
		if made := call.Response.GetCreateTenant(); made.GetCreated() && made.Tenant.Creation == l.creation {
			return sent[creation.GetIdempotencyKey()]
		}
	}
	return 0
}

// unansweredDeletions returns, by name, the end of the last order that may have begun an operation which nobody saw.
func (c *checker) unansweredDeletions() map[string]time.Duration {
	ends := map[string]time.Duration{}
	for _, call := range c.calls {
		if order := call.Request.GetDeleteTenant(); order != nil && !call.OK() && !call.NotApplied() {
			ends[order.Tenant] = max(ends[order.Tenant], call.End)
		}
	}
	return ends
}
