package hostile

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// withstandEdits sends the commits that ask the most work of an owner for their size. Some rewrite as much as a commit
// may, in documents that are all tokens and are stored in next to nothing. The others name as many fields as they may.
func (s *siege) withstandEdits(t *testing.T) {
	const records = limits.CommitBytes / limits.RecordBytes
	dense := []byte("[" + strings.Repeat("0,", limits.RecordBytes/2-50) + "0]")
	var adds []*pb.Op
	for i := range records {
		put := &pb.Op{Key: fmt.Sprint("tokens-", i), Value: dense}
		harness.Eventually(t, "the hog has a dense record", func() error { return once(s.operator, commit(hog, put)) })
		adds = append(adds, &pb.Op{Key: put.Key, Add: &pb.Add{Path: "/500000", By: 1}})
	}
	deep := &pb.Op{Key: "tokens-0", Add: &pb.Add{Path: strings.Repeat("/", limits.PathBytes)}}
	wide := &pb.Op{Key: "none", Check: true, If: []byte(`{"":[` + strings.Repeat("0,", limits.CommitFields-2) + "0]}")}
	s.withstand(t, func(a *assault) {
		a.flood(1, a.tokens[hog], pause, batch(16, commit(hog, adds...)))
		a.flood(1, a.tokens[hog], pause, batch(4, commit(hog, slices.Repeat(adds, limits.CommitOps/records)...)))
		a.flood(1, a.tokens[hog], pause, batch(16,
			commit(hog, wide), commit(hog, slices.Repeat([]*pb.Op{deep}, limits.CommitFields/limits.PathBytes)...)))
	})
}
