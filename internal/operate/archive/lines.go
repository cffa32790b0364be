package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/operate/snapshot"
	"tidewell.dev/homeport/internal/rawjson"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// longestLine fits the largest record with every byte escaped.
const longestLine = 8 * limits.RecordBytes

// line is a record if it has a key, and otherwise a tenant's own. That is the one description of all that a tenant has
// beside its records: backups, archives and exports write it with ownLine, and restores and imports read it here.
type line struct {
	Tenant string

	Home       string
	Epoch, Seq uint64
	MaxBytes   *uint64
	Indexes    definitions
	// These five tell a backup's tenant from others of its name (identity.go).
	// Backups from before 0.3.0 lack them, as do the exports of tenants that have given no number.
	FirstHome string
	Creation  *uint64
	Token     string
	Landmark  string
	History   []string
	// Numbers is as in the pb.Tenant. It comes with those five, from feature level 4 on.
	Numbers *uint64
	// LeftOut says why a backup lacks the tenant.
	LeftOut string

	Key   string
	Value json.RawMessage
	Text  string

	home pb.Region
	// setsQuota is true even if MaxBytes is nil, which then lifts the tenant's own quota.
	setsQuota bool
	// strayMember is one that only the other kind of line may have.
	strayMember string
	number      int // in the input of an import
}

// member returns where a member of a line's object is decoded to, or nil if lines have none of that name.
func (l *line) member(name string) any {
	switch name {
	case "tenant":
		return &l.Tenant
	case "home":
		return &l.Home
	case "epoch":
		return &l.Epoch
	case "seq":
		return &l.Seq
	case "max_bytes":
		return &l.MaxBytes
	case "indexes":
		return &l.Indexes
	case "creation":
		return &l.Creation
	case "first_home":
		return &l.FirstHome
	case "token":
		return &l.Token
	case "landmark":
		return &l.Landmark
	case "history":
		return &l.History
	case "numbers":
		return &l.Numbers
	case "left_out":
		return &l.LeftOut
	case "key":
		return (*keyOrInteger)(&l.Key)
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
		return &pb.Request{
			Body: &pb.Request_Commit{
				Commit: &pb.CommitRequest{Tenant: l.Tenant, Ops: []*pb.Op{{Key: l.Key, Value: l.Value}}},
			},
		}
	}
	create := &pb.CreateTenantRequest{Tenant: l.Tenant, Home: l.home, AfterEpoch: min(l.Epoch, limits.AfterEpoch)}
	for _, name := range l.Indexes.names() {
		create.Indexes = append(create.Indexes, &pb.NamedIndex{Name: name, Definition: l.Indexes[name]})
	}
	return &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: create}}
}

// creatable says why a tenant cannot be created above its line's epoch. The line is still good for a tenant that
// exists.
func (l *line) creatable(highestEpoch uint64) error {
	if l.Epoch > highestEpoch {
		return fmt.Errorf("no tenant can be created above epoch %d; if a lower one will do, create the tenant first, "+
			"and have a restore name it", l.Epoch)
	}
	return nil
}

// ownLine returns a tenant's. Its name needs no escaping, unlike a key.
func ownLine(t *pb.Tenant, at snapshot.Point, ofBackup bool) []byte {
	b := fmt.Appendf(nil, `{"tenant":"%s","home":"%s","epoch":%d,"seq":%d`, t.Name, t.Home.Name(), at.Epoch, at.Seq)
	if t.OwnQuota {
		b = fmt.Appendf(b, `,"max_bytes":%d`, t.GetMaxBytes())
	}
	b = definitionsOf(t).appendTo(b)
	identified := ofBackup || t.GetNumbers() > 0 // An import skips numbers unless it finds this very tenant.
	if identified {
		b = fmt.Appendf(b, `,"creation":%d,"first_home":"%s","token":"%s"`, t.Creation, t.FirstHome.Name(), at.Token)
		history, _ := json.Marshal(spellHistory(t))
		b = fmt.Appendf(b, `,"landmark":"%s","history":%s`, landmarkOf(t), history)
	}
	if identified && t.Numbers != nil {
		b = fmt.Appendf(b, `,"numbers":%d`, *t.Numbers)
	}
	return append(b, "}\n"...)
}

// leftOutLine stands in a backup for a tenant that could not be read.
func leftOutLine(tenant string, why error) []byte {
	quoted, _ := json.Marshal(why.Error())
	return fmt.Appendf(nil, `{"tenant":"%s","left_out":%s}`+"\n", tenant, quoted)
}

func appendRecords(b []byte, tenant string, puts []*pb.Op) []byte {
	opening, size := `{"tenant":"`+tenant+`","key":`, 0
	for _, put := range puts {
		size += len(opening) + len(put.Key) + len(`"","value":`) + len(put.Value) + len("}\n")
	}
	b = slices.Grow(b, size)
	for _, put := range puts {
		member, document := `,"value":`, put.Value
		if !fitsALine(document) {
			member = `,"text":`
			document, _ = json.Marshal(string(document))
		}
		b, _ = jsontext.AppendQuote(append(b, opening...), put.Key) // It fails only on bad UTF-8, which no key has.
		b = append(append(b, member...), document...)
		b = append(b, "}\n"...)
	}
	return b
}

func fitsALine(document []byte) bool {
	return bytes.IndexByte(document, '\n') < 0 && bytes.IndexByte(document, '\r') < 0 &&
		len(bytes.TrimSpace(document)) == len(document)
}

// decode reads a line's object one member at a time. The server allows 10,000 levels of nesting in a document.
// Decoded whole, the line around such a document would have one too many.
func (l *line) decode(text []byte) error {
	rest, isObject := cutMark(text, "{")
	if !isObject {
		return errors.New("it is not a JSON object")
	}
	_, isEmpty := cutMark(rest, "}")
	seen := make([]string, 0, 4)
	for more := !isEmpty; more; rest, more = cutMark(rest, ",") {
		name, after, err := l.decodeMember(rest)
		if err != nil {
			return err
		}
		if slices.Contains(seen, name) {
			return fmt.Errorf("it has %q twice", name)
		}
		seen, rest = append(seen, name), after
	}
	rest, ends := cutMark(rest, "}")
	if !ends || len(bytes.TrimSpace(rest)) > 0 {
		return errors.New("it does not end with its object")
	}
	l.setsQuota = slices.Contains(seen, "max_bytes")
	for _, name := range seen {
		ofRecord := name == "key" || name == "value" || name == "text"
		if name != "tenant" && ofRecord != (l.Key != "") {
			l.strayMember = name
		}
	}
	if slices.Contains(seen, "value") && slices.Contains(seen, "text") {
		return errOneDocument
	}
	return nil
}

var errOneDocument = errors.New(`a record needs one of "value" and "text"`)

// decodeMember reads the one that text begins with.
func (l *line) decodeMember(text []byte) (name string, rest []byte, _ error) {
	quoted, rest, _ := rawjson.Cut(text)
	name, err := unquote(quoted)
	rest, hasValue := cutMark(rest, ":")
	if err != nil || !hasValue {
		return "", nil, fmt.Errorf("it needs a name in quotes and a colon at %.30q", text)
	}
	into := l.member(name)
	if into == nil {
		return "", nil, fmt.Errorf("it has the unknown member %.50q", name)
	}
	rest, err = decodeValue(rest, into)
	if err != nil {
		return "", nil, fmt.Errorf("%q: %w", name, err)
	}
	return name, rest, nil
}

// decodeValue reads the one that text begins with, and shares no memory with it.
func decodeValue(text []byte, into any) (rest []byte, err error) {
	value, rest, wellFormed := rawjson.Cut(text)
	if !wellFormed {
		why := json.NewDecoder(bytes.NewReader(text)).Decode(new(json.RawMessage))
		return nil, cmp.Or(why, errors.New("it is not JSON"))
	}
	switch into := into.(type) {
	case *json.RawMessage:
		*into = bytes.Clone(value)
	case *definitions:
		err = into.decode(value)
	case *string:
		*into, err = unquote(value)
	case *keyOrInteger:
		err = into.decode(value)
	default:
		err = json.Unmarshal(value, into)
	}
	return rest, err
}

// keyOrInteger is a record's key. Tables often have integers for keys, and one stands for the key with its digits.
type keyOrInteger string

func (k *keyOrInteger) decode(value []byte) error {
	if value[0] != '-' && (value[0] < '0' || value[0] > '9') {
		text, err := unquote(value)
		*k = keyOrInteger(text)
		return err
	}
	if bytes.ContainsAny(value, ".eE") {
		return fmt.Errorf("%.30s is not an integer; put it in quotes", value)
	}
	*k = keyOrInteger(value)
	return nil
}

// unquote decodes a well-formed value that should be a string.
func unquote(value []byte) (string, error) {
	if len(value) > 0 && value[0] == '"' && bytes.IndexByte(value, '\\') < 0 {
		return string(value[1 : len(value)-1]), nil
	}
	var text string
	err := json.Unmarshal(value, &text)
	return text, err
}

// cutMark takes any space, and then a mark of punctuation if that is next.
func cutMark(text []byte, mark string) (rest []byte, found bool) {
	return bytes.CutPrefix(bytes.TrimLeft(text, " \t\r\n"), []byte(mark))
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
	case l.LeftOut != "":
		err = fmt.Errorf("it could not be read when the backup was taken: %q", l.LeftOut)
	case l.Key == "" && (l.Home == "" || l.strayMember != ""):
		err = errors.New(`it needs either a "home", or a "key" and a "value"`)
	case l.Key == "":
		l.home, err = pb.ParseRegion(l.Home)
	case l.strayMember != "":
		err = fmt.Errorf("a record takes no %q; give its tenant a line of its own", l.strayMember)
	case (l.Value == nil) == (l.Text == ""):
		err = errOneDocument
	case l.Value == nil:
		l.Value = []byte(l.Text)
	}
	if err != nil {
		return nil, err
	}
	if refusal := validate.Request(l.request()); refusal != nil {
		return nil, refusal
	}
	if l.Numbers != nil && *l.Numbers > limits.HighestNumber {
		return nil, errors.New(`no sequence can have reached its "numbers"`)
	}
	if l.MaxBytes != nil {
		quota := &pb.SetQuotaRequest{Tenant: l.Tenant, MaxBytes: l.MaxBytes}
		if refusal := validate.Request(&pb.Request{Body: &pb.Request_SetQuota{SetQuota: quota}}); refusal != nil {
			return nil, refusal
		}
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

const byteOrderMark = "\ufeff"

// zstdMagic begins every backup.
var zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}

// BadLine is a line of an import that is refused.
type BadLine struct {
	Number int
	Why    error
}

func (b *BadLine) Error() string { return fmt.Sprintf("line %d: %v", b.Number, b.Why) }

func (b *BadLine) Unwrap() error { return b.Why }

// lines yields each line that is not blank. It goes on after a BadLine, and after no other error.
func lines(r io.Reader) iter.Seq2[*line, error] {
	return func(yield func(*line, error) bool) {
		scanner := bufio.NewScanner(r)
		scanner.Buffer(make([]byte, 64<<10), longestLine)
		number := 1
		for ; scanner.Scan(); number++ {
			text := bytes.TrimLeft(scanner.Bytes(), byteOrderMark) // Each of several joined files may begin with one.
			if len(bytes.TrimSpace(text)) == 0 {
				continue
			}
			if number == 1 && bytes.HasPrefix(text, zstdMagic) {
				yield(nil, errors.New("line 1: it is compressed; if it is a backup, use `homeport restore`"))
				return
			}
			l, err := parseLine(text)
			if err == nil {
				l.number = number
			} else {
				err = &BadLine{number, err}
			}
			if !yield(l, err) {
				return
			}
		}
		if err := scanner.Err(); err != nil {
			yield(nil, fmt.Errorf("line %d: %w", number, err))
		}
	}
}
