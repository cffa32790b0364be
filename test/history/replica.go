package history

import (
	"fmt"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Replica is what a consumer of the change feed has, by tenant.
type Replica map[string]*ReplicaTenant

// ReplicaTenant is a tenant after the write with this Seq.
type ReplicaTenant struct {
	Seq     uint64
	Records map[string]string
	// written says that a write has followed the last reset.
	written bool
}

// Apply does what a consumer does with an item, and says why that item cannot come next, if it cannot.
func (r Replica) Apply(c *pb.Change) error {
	t := r[c.Tenant]
	switch {
	case c.Kind == pb.ChangeReset:
		r[c.Tenant] = &ReplicaTenant{Seq: c.Seq, Records: map[string]string{}}
		return nil
	case c.Kind == pb.ChangeDeleted:
		delete(r, c.Tenant)
		return nil
	case t == nil:
		return fmt.Errorf("%s has had no reset before its %s", c.Tenant, c.Kind)
	case c.Kind == pb.ChangeWrite && c.Seq == t.Seq+1:
		t.Seq, t.written = c.Seq, true
	case c.Kind != pb.ChangeRecords || t.written:
		return fmt.Errorf("%s has %s with seq %d after write %d", c.Tenant, c.Kind, c.Seq, t.Seq)
	}
	for _, op := range c.Ops {
		_, had := t.Records[op.Key]
		switch {
		case c.Kind == pb.ChangeRecords && (had || len(op.Value) == 0):
			return fmt.Errorf("the records of %s have %s twice, or delete it", c.Tenant, op.Key)
		case len(op.Value) == 0:
			delete(t.Records, op.Key)
		default:
			t.Records[op.Key] = string(op.Value)
		}
	}
	return nil
}
