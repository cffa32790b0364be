package snapshot

import (
	"context"
	"errors"
	"strings"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Changes maps the key of each record that some writes changed to its digest after them, or to nil if it is deleted.
type Changes map[string][]byte

// ChangesUntil reads the log from the snapshot's point to a later one, which should be only moments later.
func (s *Snapshot) ChangesUntil(ctx context.Context, to Point) (Changes, error) {
	if to.Seq == s.Seq {
		return nil, nil
	}
	from, _ := ownership.ParseToken(s.Tenant, s.Token)
	end, _ := ownership.ParseToken(s.Tenant, to.Token)
	if from.Origin != end.Origin {
		return nil, ErrBroken
	}
	tenant, err := s.reader.client.Tenant(ctx, s.Tenant)
	if err != nil {
		return nil, err
	}
	request := &pb.ReadLogRequest{
		Origin: end.Origin, Shard: tenant.Shard, After: &from.Offset, Limit: limits.PageItems, WaitMs: 5000,
	}
	changes, seq := Changes{}, s.Seq
	for *request.After < end.Offset {
		entries, err := s.reader.readLog(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if e.Tenant != s.Tenant || e.Kind != "write" || e.Offset > end.Offset {
				continue
			}
			seq++
			if e.Stranded || e.Seq != seq {
				return nil, ErrBroken
			}
			changes.add(e)
		}
	}
	if seq != to.Seq {
		return nil, ErrBroken
	}
	// Offsets mean what they did only if no takeover or loss has cut the log since. The token knows.
	return changes, s.reader.Shows(ctx, s.Tenant, to.Token)
}

// readLog returns the next entries, and moves the request past them.
func (r *Reader) readLog(ctx context.Context, request *pb.ReadLogRequest) ([]*pb.LogEntry, error) {
	page, err := r.client.ReadLog(ctx, request)
	if refusal, _ := errors.AsType[*pb.Error](err); errors.Is(err, client.ErrLost) && refusal.GetToken() != "" {
		// The log has had a loss. Whether that touches this tenant, its seqs and its token tell.
		request.Mark = refusal.Token
		page, err = r.client.ReadLog(ctx, request)
	}
	if errors.Is(err, client.ErrTrimmed) || err == nil && len(page.Items) == 0 {
		return nil, ErrBroken
	}
	if err != nil {
		return nil, err
	}
	request.Mark = page.Mark
	request.After = &page.Items[len(page.Items)-1].Offset
	return page.Items, nil
}

func (c Changes) add(write *pb.LogEntry) {
	for _, op := range write.Ops {
		var digest []byte
		if len(op.Value) > 0 {
			digest = pb.RecordDigest(op.Value, write.Seq)
		}
		c[strings.Clone(op.Key)] = digest
	}
}
