package archive

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestABackupNamesATenantThatCouldNotBeReadAndHasTheOthers(t *testing.T) {
	var file bytes.Buffer
	err := sealed(&file, time.Now(), func(out *output) error {
		e := &exporter{Cluster: Cluster{Progress: func(Totals) {}}, out: out}
		gone := pb.Errorf(pb.Code_CODE_TENANT_NOT_FOUND, "it was deleted")
		for name, err := range map[string]error{"acme": nil, "bad": errors.New(`a "record" is lost`), "gone": gone} {
			read := &turn{source: source{tenant: &pb.Tenant{Name: name}}, done: make(chan struct{}), err: err}
			read.whole = part{lines: linesOf(name, 1, awkward)}.compressed()
			close(read.done)
			if err := e.take(t.Context(), read); err != nil {
				return err
			}
		}
		return fmt.Errorf("%w: %v", ErrLeftOut, e.totals.LeftOut)
	})
	if !strings.HasSuffix(err.Error(), ": [bad]") {
		t.Fatal(err)
	}
	b, err := Check(bytes.NewReader(file.Bytes()))
	if err != nil || len(b.Records) != 1 || !strings.Contains(fmt.Sprint(b.Unusable["bad"]), "is lost") {
		t.Errorf("it was checked as %+v, %v", b, err)
	}
}

func TestATenantThatIsBegunAgainLeavesNoTrace(t *testing.T) {
	var file bytes.Buffer
	err := sealed(&file, time.Now(), func(out *output) (err error) {
		for _, outcome := range []error{errors.New("its node died"), nil} {
			err = out.writeWhole(t.TempDir(), func(write func(part) error) error {
				return errors.Join(write(part{lines: linesOf("acme", 1, awkward)}.compressed()), outcome)
			})
		}
		return errors.Join(err, out.write(part{lines: linesOf("empty", 1, nil)}.compressed()))
	})
	if tenants, flaw := contents(file.Bytes()); err != nil || flaw != nil || !intact(tenants) {
		t.Errorf("%q, %v, %v", tenants, err, flaw)
	}
}

// A restore deletes what a slice's range has beside its records, so a record in another slice's range would be lost.
func TestTheSlicesOfALargeTenantCoverEveryKeyOnce(t *testing.T) {
	records := map[string][]byte{}
	for i := range 20 {
		records[fmt.Sprint("k", 10+i)] = bytes.Repeat([]byte("1"), sliceBytes/16)
	}
	lines := linesOf("acme", 1, records)
	b, err := Check(bytes.NewReader(backupOf(t, lines)))
	if err != nil {
		t.Fatal(err)
	}
	ranges, found := "", map[string][]byte{}
	err = b.slices(func(s *slice) bool {
		ranges += fmt.Sprintf("[%s,%s)", s.start, s.end)
		maps.Copy(found, s.records)
		return true
	})
	if err != nil || ranges != "[,k26)[k26,)" || !maps.EqualFunc(found, records, bytes.Equal) {
		t.Errorf("%d records in %s, %v", len(found), ranges, err)
	}
	lines = appendRecords(lines, "acme", []*pb.Op{{Key: "a", Value: []byte("1")}})
	if b, err := Check(bytes.NewReader(backupOf(t, lines))); err != nil || b.Unusable["acme"] == nil {
		t.Errorf("a record out of order passed: %v", err)
	}
}

func TestABackupThatCannotListItsTenantsIsNotSealed(t *testing.T) {
	var file bytes.Buffer
	failure := sealed(&file, time.Now(), func(out *output) error {
		e := &exporter{out: out, totals: Totals{Tenants: 1}, failures: []error{errors.New("shard 3 has no leader")}}
		if err := out.write(part{lines: linesOf("acme", 1, awkward)}.compressed()); err != nil {
			t.Fatal(err)
		}
		_, err := e.takeAll(t.Context(), nil)
		return err
	})
	if _, err := Check(bytes.NewReader(file.Bytes())); err == nil || failure == nil {
		t.Errorf("the backup returned %v, and its check %v", failure, err)
	}
}
