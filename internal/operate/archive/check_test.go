package archive

import (
	"bytes"
	"maps"
	"math"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func backupOf(t testing.TB, export []byte) []byte {
	var file bytes.Buffer
	err := sealed(&file, time.Now(), func(out *output) error { return out.write(part{lines: export}.compressed()) })
	if err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func nested(depth int, core string) string {
	return strings.Repeat("[", depth) + core + strings.Repeat("]", depth)
}

// roundTrip demands that a record which the server accepts is imported and restored byte for byte.
func roundTrip(t *testing.T, tenant, key, document string, epoch uint64) (accepted bool) {
	records := map[string][]byte{key: []byte(document)}
	commit := &pb.CommitRequest{Tenant: tenant, Ops: []*pb.Op{{Key: key, Value: records[key]}}}
	if document == "" || validate.Request(&pb.Request{Body: &pb.Request_Commit{Commit: commit}}) != nil {
		return false
	}
	export := linesOf(tenant, epoch, records)
	imported := map[string][]byte{}
	err := split(bytes.NewReader(export), func(b *batch) bool {
		for _, op := range b.ops {
			imported[op.Key] = op.Value
		}
		return true
	})
	if err != nil || !maps.EqualFunc(imported, records, bytes.Equal) {
		t.Errorf("%.80q was imported as %.80q: %v", document, imported[key], err)
	}
	if restored, err := contents(backupOf(t, export)); err != nil || !maps.EqualFunc(restored[tenant], records, bytes.Equal) {
		t.Errorf("%.80q was restored as %.80q: %v", document, restored[tenant][key], err)
	}
	return true
}

func TestRecordsAtTheServersLimitsAreRestored(t *testing.T) {
	longest := strings.Repeat(":", limits.NameLength)
	for _, document := range []string{
		nested(10_000, ""), nested(9_999, "{}"), nested(10_000, "\n"),
		strings.Repeat("\n", limits.RecordBytes-1) + "1",
		` "` + strings.Repeat("<", limits.RecordBytes-3) + `"`, // each byte takes six in a "text"
		`"\ud800"`, " \"\\ud800\u2028\ufffd\x7f\"", `{"tenant":"other","tenant":1}`,
	} {
		if !roundTrip(t, longest, longest, document, math.MaxUint32+2) {
			t.Errorf("the server refuses %.80q", document)
		}
	}
}

func FuzzRoundTrip(f *testing.F) {
	for key, document := range awkward {
		f.Add("sha256", key, string(document), uint16(0), uint64(1))
	}
	f.Add("acme", "...", "1", uint16(10_000), uint64(math.MaxUint64))
	f.Fuzz(func(t *testing.T, tenant, key, core string, depth uint16, epoch uint64) {
		roundTrip(t, tenant, key, nested(int(depth), core), epoch)
	})
}

func TestATenantThatCannotBeRestoredIsNamedAndSparesTheOthers(t *testing.T) {
	const own = `{"tenant":"bad","home":"east"}` + "\n"
	good := func(name string) string {
		return string(linesOf(name, 0, awkward))
	}
	for _, bad := range []string{
		own + `{"tenant":"bad","key":"k","value":` + nested(10_001, "") + `}`,
		own + `{"tenant":"bad","key":"k","value":"` + strings.Repeat("x", limits.RecordBytes) + `"}`,
		own + `{"tenant":"bad","key":"k","text":"not JSON"}`,
		own + `{"tenant":"bad","key":"k","text":"\"` + "\xff" + `\""}`,
		own + `{"tenant":"bad","key":"a\tb","value":1}`,
		own + `{"tenant":"bad","key":"k","value":1}` + "\n" + `{"tenant":"bad","key":"k","value":2}`,
		own + good("between") + `{"tenant":"bad","key":"k","value":1}`,
		`{"tenant":"bad","key":"k","value":1}`,
		`{"tenant":"bad","home":"north"}`,
	} {
		file := backupOf(t, []byte(good("acme")+bad+"\n"+good("zeta")))
		if b, err := Check(bytes.NewReader(file)); err != nil || len(b.Unusable) != 1 || b.Unusable["bad"] == nil {
			t.Fatalf("%.100q was checked as %v, %v", bad, b, err)
		}
		restored, err := contents(file)
		if err != nil || restored["bad"] != nil || len(restored["acme"]) != len(awkward) || len(restored["zeta"]) != len(awkward) {
			t.Errorf("%.100q was restored as %.100q, %v", bad, restored, err)
		}
	}
}
