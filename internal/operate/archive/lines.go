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
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/operate/snapshot"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// longestLine fits the largest record with every byte escaped.
const longestLine = 8 * limits.RecordBytes

// line is a record if it has a key, and otherwise a tenant.
type line struct {
	Tenant string

	Home       string
	Epoch, Seq uint64

	Key   string
	Value json.RawMessage
	Text  string

	home   pb.Region
	number int // in the input of an import
}

// member returns where a member of a line's object is decoded to, or nil if lines have none of that name.
func (l *line) member(name json.Token) any {
	switch name {
	case "tenant":
		return &l.Tenant
	case "home":
		return &l.Home
	case "epoch":
		return &l.Epoch
	case "seq":
		return &l.Seq
	case "key":
		return &l.Key
	case "value":
		return &l.Value
	case "text":
		return &l.Text
	}
	return nil
}

// request returns what a line asks of the cluster.
func (l *line) request() *pb.Request {
	if l.Key != "" {
		return &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: l.Tenant, Ops: []*pb.Op{{Key: l.Key, Value: l.Value}}}}}
	}
	create := &pb.CreateTenantRequest{Tenant: l.Tenant, Home: l.home, AfterEpoch: min(l.Epoch, limits.AfterEpoch)}
	return &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: create}}
}

// creatable says why a tenant cannot be created above its line's epoch. The line is still good for a tenant that exists.
func (l *line) creatable() error {
	if l.Epoch > limits.AfterEpoch {
		return fmt.Errorf("no tenant can be created above epoch %d; if a lower one will do, create the tenant first", l.Epoch)
	}
	return nil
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

// decode reads a line's object one member at a time. encoding/json allows 10,000 levels of nesting,
// and so does the server in a document. Decoded whole, the line around such a document would have 10,001.
func (l *line) decode(text []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	if first, _ := decoder.Token(); first != json.Delim('{') {
		return errors.New("it is not a JSON object")
	}
	for seen := make([]json.Token, 0, 4); decoder.More(); {
		name, err := decoder.Token()
		if err != nil {
			return err
		}
		into := l.member(name)
		if into == nil {
			return fmt.Errorf("it has the unknown member %.50q", name)
		}
		if slices.Contains(seen, name) {
			return fmt.Errorf("it has %q twice", name)
		}
		seen = append(seen, name)
		if err := decoder.Decode(into); err != nil {
			return fmt.Errorf("%q: %w", name, err)
		}
	}
	if last, _ := decoder.Token(); last != json.Delim('}') || len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0 {
		return errors.New("it does not end with its object")
	}
	return nil
}

// parseLine accepts only what the server's own validation accepts. It leaves a record's document in
// Value, however it was given.
func parseLine(text []byte) (*line, error) {
	l := new(line)
	err := l.decode(text)
	switch {
	case err != nil:
	case !utf8.Valid(text):
		err = errors.New("it is not UTF-8") // encoding/json has quietly replaced the bad bytes of a "text"
	case strings.ContainsRune(l.Key+l.Text, utf8.RuneError) && hasLoneSurrogate(text, l.Value):
		err = errors.New("it escapes half of a surrogate pair, which is no character") // and which encoding/json has replaced too
	case l.Tenant == "":
		err = errors.New(`it has no "tenant"`)
	case l.Key == "" && (l.Home == "" || l.Value != nil || l.Text != ""):
		err = errors.New(`it needs either a "home", or a "key" and a "value"`)
	case l.Key == "":
		l.home, err = pb.ParseRegion(l.Home)
	case l.Home != "" || l.Epoch != 0 || l.Seq != 0:
		err = errors.New(`a record takes no "home", "epoch" or "seq"; give its tenant a line of its own`)
	case (l.Value == nil) == (l.Text == ""):
		err = errors.New(`a record needs one of "value" and "text"`)
	case l.Value == nil:
		l.Value = []byte(l.Text)
	}
	if err != nil {
		return nil, err
	}
	if refusal := validate.Request(l.request()); refusal != nil {
		return nil, refusal
	}
	return l, nil
}

// escapes matches each escape of JSON, and a surrogate pair as one. Its group is a surrogate that is in no pair.
var escapes = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f]..)|\\.`)

// hasLoneSurrogate looks at all of a line but its "value", which is kept as it was written.
func hasLoneSurrogate(text, value []byte) bool {
	count := func(in []byte) (lone int) {
		for _, match := range escapes.FindAllSubmatchIndex(in, -1) {
			if match[2] >= 0 {
				lone++
			}
		}
		return lone
	}
	return count(text) > count(value)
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
			if l.number = number; !yield(l, nil) {
				return
			}
		}
		if err := scanner.Err(); err != nil {
			yield(nil, fmt.Errorf("line %d: %w", number, err))
		}
	}
}
