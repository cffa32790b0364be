package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// finalState is one region, as the final observations show it.
type finalState struct {
	tenants   []*pb.Tenant
	records   []*pb.Record          // with the tenant's name before each key
	sizes     map[string]tenantSize // by tenant, counted from those records
	ledger    []*pb.StrandedWrite
	takeovers []*pb.Takeover
	losses    []*pb.Loss
	shards    int
	logs      map[logName][]*pb.LogEntry
	digest    *pb.DigestResponse
}

type tenantSize struct{ records, bytes uint64 }

type logName struct {
	origin pb.Region
	shard  uint32
}

func (n logName) String() string { return pb.LogName(n.origin, n.shard) }

func logOf(r *pb.ReadLogRequest) logName { return logName{r.Origin, r.Shard} }

// gatherFinalStates reports whether both regions were observed to the end.
func (c *checker) gatherFinalStates() bool {
	for i, region := range regions {
		c.final[i] = &finalState{sizes: map[string]tenantSize{}, logs: map[logName][]*pb.LogEntry{}}
		for _, call := range c.calls {
			if call.Final && call.Region == region {
				c.final[i].add(call)
			}
		}
		if c.final[i].digest == nil {
			c.violate(ruleConverged, "the history has no final observations of "+region.Name()+", so nothing else was judged")
			return false
		}
	}
	return true
}

func (s *finalState) add(call *Call) {
	switch body := call.Response.GetBody().(type) {
	case *pb.Response_ListTenants:
		s.tenants = append(s.tenants, body.ListTenants.Items...)
	case *pb.Response_List:
		for _, r := range body.List.Items {
			s.records = append(s.records, &pb.Record{Key: call.Tenant() + "/" + r.Key, Value: r.Value, Etag: r.Etag})
			size := s.sizes[call.Tenant()]
			s.sizes[call.Tenant()] = tenantSize{size.records + 1, size.bytes + uint64(len(r.Key)+len(r.Value))}
		}
	case *pb.Response_ListStranded:
		s.ledger = append(s.ledger, body.ListStranded.Items...)
	case *pb.Response_ListTakeovers:
		s.takeovers = body.ListTakeovers.Items
	case *pb.Response_ListLosses:
		s.losses = body.ListLosses.Items
	case *pb.Response_Status:
		s.shards = int(body.Status.ShardCount)
	case *pb.Response_ReadLog:
		name := logOf(call.Request.GetReadLog())
		s.logs[name] = append(s.logs[name], body.ReadLog.Items...)
	case *pb.Response_Digest:
		s.digest = body.Digest
	}
}

// checkConvergence compares the regions by what they list, and not only by their own digests.
func (c *checker) checkConvergence() {
	east, west := c.final[0], c.final[1]
	same(c, "tenants", east.tenants, west.tenants)
	same(c, "records", east.records, west.records)
	same(c, "ledgers", east.ledger, west.ledger)
	same(c, "takeovers", east.takeovers, west.takeovers)
	same(c, "possible losses", east.losses, west.losses)
	same(c, "digests", []*pb.DigestResponse{east.digest}, []*pb.DigestResponse{west.digest})
	for i, s := range c.final {
		if s.digest.Tenants != uint64(len(s.tenants)) || s.digest.Records != uint64(len(s.records)) {
			c.violate(ruleConverged, fmt.Sprintf("%s lists %d tenants and %d records, and its digest counts others",
				regions[i].Name(), len(s.tenants), len(s.records)), s.digest)
		}
		for _, t := range s.tenants {
			if size := s.sizes[t.Name]; size != (tenantSize{t.Records, t.Bytes}) {
				c.violate(ruleConverged, fmt.Sprintf("%s lists %d records of %d bytes for a tenant, and gives it another size",
					regions[i].Name(), size.records, size.bytes), t)
			}
		}
	}
	for _, name := range c.logNames() {
		// Each region trims for itself, so only the entries that both retain can be compared.
		a, b := east.logs[name], west.logs[name]
		n := min(len(a), len(b))
		same(c, "copies of the log "+name.String(), a[len(a)-n:], b[len(b)-n:])
	}
}

// same reports the first difference between East's and West's lists.
func same[T proto.Message](c *checker, what string, east, west []T) {
	item := func(list []T, i int) string {
		if i >= len(list) {
			return "nothing more"
		}
		return fmt.Sprint(list[i])
	}
	for i := range max(len(east), len(west)) {
		if i >= len(east) || i >= len(west) || !proto.Equal(east[i], west[i]) {
			c.violate(ruleConverged, "the "+what+" differ", "east: "+item(east, i), "west: "+item(west, i))
			return
		}
	}
}

func (c *checker) logNames() []logName {
	names := maps.Clone(c.final[0].logs)
	maps.Copy(names, c.final[1].logs)
	return slices.SortedFunc(maps.Keys(names), func(a, b logName) int {
		return cmp.Or(cmp.Compare(a.origin, b.origin), cmp.Compare(a.shard, b.shard))
	})
}

// mergedLog returns whichever region's copy of a log reaches further back.
func (c *checker) mergedLog(name logName) []*pb.LogEntry {
	east, west := c.final[0].logs[name], c.final[1].logs[name]
	if len(west) > len(east) {
		return west
	}
	return east
}

func (c *checker) checkTakeovers() {
	final := c.final[0]
	c.Takeovers = len(final.takeovers)
	var writes, creations uint64
	var evidence []any
	for _, takeover := range final.takeovers {
		writes, creations = writes+takeover.StrandedWrites, creations+takeover.UndoneCreations
		c.lossReported = c.lossReported || len(takeover.LossWindows) > 0
		evidence = append(evidence, takeover)
	}
	for _, loss := range final.losses {
		if loss.Window.GetToUnixMs() < loss.Window.GetFromUnixMs() {
			c.violate(ruleLoss, "a loss window ends before it begins", loss)
		}
	}
	stranded := slices.DeleteFunc(slices.Clone(final.ledger), (*pb.StrandedWrite).GetOutcomeUnknown)
	filedWrites := len(slices.DeleteFunc(slices.Clone(stranded), (*pb.StrandedWrite).IsCreation))
	filedCreations := len(stranded) - filedWrites
	if !c.shortfall().allows(int(writes)-filedWrites, int(creations)-filedCreations) {
		c.violate(ruleLedger, fmt.Sprintf("the ledger has %d writes and %d creations, and the takeovers count %d and %d",
			filedWrites, filedCreations, writes, creations), evidence...)
	}
}
