package reads

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// PrefetchRead adds the records that a read will need. Safe from any goroutine.
func (s *Replica) PrefetchRead(p *storage.Prefetch, request *pb.Request) {
	switch body := request.Body.(type) {
	case *pb.Request_Get:
		s.prefetchRecord(p, body.Get.Tenant, body.Get.Key)
	case *pb.Request_GetMany:
		for _, key := range body.GetMany.Keys {
			s.prefetchRecord(p, body.GetMany.Tenant, key)
		}
	case *pb.Request_List:
		if body.List.Index == nil {
			s.prefetchPage(p, body.List)
		}
	}
}

func (s *Replica) prefetchRecord(p *storage.Prefetch, tenant, key string) {
	s.Group.Store().PrefetchKey(p, s.shownBank().Record(tenant, key))
}

// prefetchPage takes one record more than the page does, since a list looks at the first of the next.
func (s *Replica) prefetchPage(p *storage.Prefetch, q *pb.ListRequest) {
	first, end := spanOf(q)
	bank, records := s.shownBank(), limits.Page(q.Limit)+1
	s.Group.Store().PrefetchRange(p, bank.Record(q.Tenant, first), bank.Record(q.Tenant, end), records, q.Reverse)
}

// shownBank also works before the shard has been loaded.
func (s *Replica) shownBank() keyspace.Keys {
	return keyspace.Keys{Prefix: s.Prefix, Bank: s.Behind.Load().Keys.Bank}
}
