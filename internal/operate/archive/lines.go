package archive

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/operate/snapshot"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// longestLine fits the largest record with every byte escaped.
const longestLine = 8 * limits.RecordBytes

// line is a record if it has a key, and otherwise a tenant.
type line struct {
	Tenant string `json:"tenant"`

	Home  string `json:"home"`
	Epoch uint32 `json:"epoch"`
	Seq   uint64 `json:"seq"`

	Key   string          `json:"key"`
	Value json.RawMessage `json:"value"`
	Text  string          `json:"text"`

	home pb.Region
}

// appendTenant needs to escape no name, since names have only plain characters.
func appendTenant(b []byte, home pb.Region, s *snapshot.Snapshot) []byte {
	b = fmt.Appendf(b, `{"tenant":"%s","home":"%s","epoch":%d,"seq":%d}`+"\n", s.Tenant, home.Name(), s.Epoch, s.Seq)
	for _, key := range slices.Sorted(maps.Keys(s.Records)) {
		member, document := "value", s.Records[key]
		if bytes.ContainsAny(document, "\r\n") || len(bytes.TrimSpace(document)) < len(document) {
			member = "text"
			document, _ = json.Marshal(string(document))
		}
		b = fmt.Appendf(b, `{"tenant":"%s","key":"%s","%s":%s}`+"\n", s.Tenant, key, member, document)
	}
	return b
}

// parseLine leaves a record's document in Value, however it was given.
func parseLine(text []byte) (*line, error) {
	l := new(line)
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(l); err != nil {
		return nil, err
	}
	var err error
	switch {
	case len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0:
		err = errors.New("something follows its object")
	case l.Tenant == "":
		err = errors.New(`it has no "tenant"`)
	case l.Key == "" && (l.Home == "" || l.Value != nil || l.Text != ""):
		err = errors.New(`it needs either a "home", or a "key" and a "value"`)
	case l.Key == "":
		l.home, err = pb.ParseRegion(l.Home)
	case (l.Value == nil) == (l.Text == ""):
		err = errors.New(`a record needs one of "value" and "text"`)
	case l.Value == nil:
		l.Value = []byte(l.Text)
	}
	return l, err
}

// zstdMagic begins every backup.
var zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}

// lines yields each line that is not blank. An error is the last thing that it yields.
func lines(r io.Reader) iter.Seq2[*line, error] {
	return func(yield func(*line, error) bool) {
		scanner := bufio.NewScanner(r)
		scanner.Buffer(make([]byte, 64<<10), longestLine)
		number := 1
		for ; scanner.Scan(); number++ {
			if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
				continue
			}
			l, err := parseLine(scanner.Bytes())
			if number == 1 && bytes.HasPrefix(scanner.Bytes(), zstdMagic) {
				err = errors.New("it is compressed; if it is a backup, use `homeport restore`")
			}
			if err != nil {
				yield(nil, fmt.Errorf("line %d: %w", number, err))
				return
			}
			if !yield(l, nil) {
				return
			}
		}
		if err := scanner.Err(); err != nil {
			yield(nil, fmt.Errorf("line %d: %w", number, err))
		}
	}
}
