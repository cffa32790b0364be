package reads

import (
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// responseMemory makes the small parts of responses many at a time. Each block is twice as large as the last, up to a
// bound, so a reader that is used only once takes little.
type responseMemory struct {
	// texts is never overwritten. A clone of a response shares its strings.
	texts strings.Builder
	// These are overwritten by the next read.
	records []pb.Record
	page    pb.ListResponse
	items   []*pb.Record
	// tokens has those that were lately made, by their offsets, or is nil. Half of all gets are of a few hundred tenants.
	tokens *[keptTokens]madeToken
}

type madeToken struct {
	position      ownership.Position
	tenant, token string
}

const (
	sharedTextBytes = 4 << 10
	sharedRecords   = 128
	keptTokens      = 512
)

func (m *responseMemory) beginRead() {
	clear(m.records)
	m.records = m.records[:0]
	if m.page.Items != nil {
		clear(m.items)
		m.page = pb.ListResponse{}
	}
}

// newPage takes the place of any other page of the same read.
func (m *responseMemory) newPage(items int) *pb.ListResponse {
	items = min(items, sharedRecords)
	m.items = slices.Grow(m.items[:0], items)[:items]
	m.page = pb.ListResponse{Items: m.items[:0:items]}
	return &m.page
}

func (m *responseMemory) text(b []byte) string {
	if had := m.texts.Cap(); len(b) > had-m.texts.Len() {
		m.texts.Reset()
		m.texts.Grow(min(2*max(had, len(b)), sharedTextBytes))
	}
	start := m.texts.Len()
	m.texts.Write(b)
	return m.texts.String()[start:]
}

func (m *responseMemory) etagOf(p ownership.Position) string {
	var b [ownership.SpelledBytes]byte
	return m.text(p.AppendETag(b[:0]))
}

func (m *responseMemory) tokenOf(p ownership.Position, tenant string) string {
	var b [ownership.SpelledBytes]byte
	if m.tokens == nil {
		return m.text(p.AppendToken(b[:0], tenant))
	}
	made := &m.tokens[(p.Offset^p.Incarnation)%keptTokens]
	if made.position != p || made.tenant != tenant {
		both := m.text(append(p.AppendToken(b[:0], tenant), tenant...))
		made.position, made.token, made.tenant = p, both[:len(both)-len(tenant)], both[len(both)-len(tenant):]
	}
	return made.token
}

func (m *responseMemory) newRecord() *pb.Record {
	if len(m.records) == cap(m.records) {
		m.records = make([]pb.Record, 0, min(2*cap(m.records)+1, sharedRecords))
	}
	m.records = m.records[:len(m.records)+1]
	return &m.records[len(m.records)-1]
}
