package directory

import (
	"encoding/binary"
	"errors"
	"math"
	"strconv"
	"strings"

	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The audit trail keeps this many of the latest records, and this much of each one's detail.
const (
	auditRecords     = 100_000
	auditDetailBytes = 1024
)

// auditKey puts the newest first.
func auditKey(number uint64) []byte {
	return key(keyAudit, binary.BigEndian.AppendUint64(nil, ^number))
}

// Audit adds an operator's action to the region's trail. It is always logged, since the record is
// lost if this node does not lead, or stops leading before it is committed.
func (s *Service) Audit(actor, action, detail string) {
	s.AuditAndAnswer(actor, action, detail, func(*pb.Response) {})
}

// AuditAndAnswer is Audit for an action that commits nothing after it. It answers done only once the trail has the
// record.
func (s *Service) AuditAndAnswer(actor, action, detail string, reply func(*pb.Response)) {
	record := s.auditRecord(actor, action, detail)
	s.logAudit(record)
	s.propose(&directorypb.Command{Audit: record}, func(err error) {
		if err != nil {
			s.m.Log().Warn("an action may be missing from the audit trail", "action", action, "error", err)
			reply(pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "the directory could not record the order in the audit trail; send it again").Response())
			return
		}
		reply(&pb.Response{Body: &pb.Response_Done{Done: &pb.Done{}}})
	})
}

func (s *Service) auditRecord(actor, action, detail string) *pb.AuditRecord {
	detail = strings.ToValidUTF8(detail[:min(len(detail), auditDetailBytes)], "")
	return &pb.AuditRecord{UnixMs: s.m.Wall().UnixMilli(), Actor: actor, Action: action, Detail: detail}
}

func (s *Service) logAudit(r *pb.AuditRecord) {
	s.m.Log().Info("audit", "actor", r.Actor, "action", r.Action, "detail", r.Detail)
}

// listAudit returns a page of the trail, newest first. A cursor is the number of the last record given.
// It blocks, and is safe from any goroutine.
func (s *state) listAudit(r *pb.ListAuditRequest) (*pb.ListAuditResponse, error) {
	before := uint64(math.MaxUint64)
	if r.Cursor != "" {
		var err error
		before, err = strconv.ParseUint(r.Cursor, 10, 64)
		if err != nil {
			return nil, pb.Errorf(pb.Code_CODE_INVALID, "the cursor is not one that the audit trail gave")
		}
	}
	page, limit := &pb.ListAuditResponse{}, limits.Page(r.Limit)
	var damage error
	err := s.group.Store().Scan(auditKey(max(before, 1)-1), auditKey(0), func(key, value []byte) bool {
		if len(page.Items) == limit {
			page.Next = strconv.FormatUint(before, 10)
			return false
		}
		before = ^binary.BigEndian.Uint64(key[len(key)-8:])
		damage = grow(&page.Items).UnmarshalVT(value)
		return damage == nil
	})
	return page, errors.Join(err, damage)
}
