package archive

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"tidewell.dev/homeport/internal/operate/snapshot"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var awkward = map[string][]byte{
	"plain": []byte(`{"a": [1,  2]}`), "null": []byte(`null`), "string": []byte(`"<é\u00e9\n>"`),
	"lines": []byte("{\r\n \"a\": \"\u2028<\"\n}\n"), "spaced": []byte(" 1\t"), "number": []byte(`1.0e+400`),
}

func linesOf(tenant string, epoch uint64, records map[string][]byte) []byte {
	text := ownLine(&pb.Tenant{Name: tenant, Home: pb.West}, snapshot.Point{Epoch: epoch}, true)
	for _, key := range slices.Sorted(maps.Keys(records)) {
		text = appendRecords(text, tenant, []*pb.Op{{Key: key, Value: records[key]}})
	}
	return text
}

func smallBackup(t testing.TB) []byte {
	return backupOf(t, append(linesOf("acme", 0, awkward), linesOf("empty", 0, nil)...))
}

func contents(file []byte) (map[string]map[string][]byte, error) {
	b, err := Check(bytes.NewReader(file))
	if err != nil {
		return nil, err
	}
	tenants := map[string]map[string][]byte{}
	return tenants, b.slices(func(s *slice) bool {
		maps.Copy(s.records, tenants[s.name])
		tenants[s.name] = s.records
		return true
	})
}

func intact(tenants map[string]map[string][]byte) bool {
	return len(tenants) == 2 && len(tenants["empty"]) == 0 && maps.EqualFunc(tenants["acme"], awkward, bytes.Equal)
}

func TestDocumentsKeepTheirBytes(t *testing.T) {
	if tenants, err := contents(smallBackup(t)); err != nil || !intact(tenants) {
		t.Errorf("%q, %v", tenants, err)
	}
}

func TestEveryTruncationIsRefused(t *testing.T) {
	file := smallBackup(t)
	for size := range file {
		if _, err := Check(bytes.NewReader(file[:size])); err == nil {
			t.Errorf("%d of %d bytes passed", size, len(file))
		}
	}
}

func TestNoDamagedByteChangesWhatIsRestored(t *testing.T) {
	for i, file := 0, smallBackup(t); i < len(file); i++ {
		damaged := bytes.Clone(file)
		damaged[i] ^= 4
		if _, err := Check(bytes.NewReader(damaged)); err == nil {
			if tenants, err := contents(damaged); err != nil || !intact(tenants) {
				t.Errorf("damage at byte %d passed: %q, %v", i, tenants, err)
			}
		}
	}
}

// Zstandard's own checksum cannot see these.
func TestALineLostBeforeRecompressionIsRefused(t *testing.T) {
	plain, err := zstd.DecodeTo(nil, smallBackup(t))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Check(bytes.NewReader(zstd.EncodeTo(nil, plain))); err != nil {
		t.Fatal(err)
	}
	for line := range bytes.Lines(plain) {
		if _, err := Check(bytes.NewReader(zstd.EncodeTo(nil, bytes.Replace(plain, line, nil, 1)))); err == nil {
			t.Errorf("it passed without %s", line)
		}
	}
}

func FuzzLines(f *testing.F) {
	f.Add(`{"tenant":"a","home":"east"}` + "\n" + `{"tenant":"a","key":"k","value":null}`)
	f.Add(`{"tenant":"a","key":"k","text":""}`)
	f.Add(`{"tenant":"a","key":"k"}`)
	f.Fuzz(func(t *testing.T, text string) {
		for l, err := range lines(strings.NewReader(text)) {
			// A record without a document would be taken for a delete.
			if err == nil && (l.Tenant == "" || l.Key == "" && !l.home.Valid() || l.Key != "" && len(l.Value) == 0) {
				t.Errorf("accepted %+v", l)
			}
		}
	})
}
