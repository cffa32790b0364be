package archive

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Backup is a file that has been read to its end and found whole.
type Backup struct {
	Taken time.Time
	// ExactTime may be set if each tenant is as of just that time, and not of some moment after it.
	ExactTime bool
	// LaterReplays may be set to the replays, after that time, of writes that may have been acknowledged before it. They
	// are by tenant, which need not be one of the backup's: its creation may have been stranded too.
	LaterReplays map[string][]Replay
	// Records counts those of each tenant that can be restored.
	Records map[string]int
	// Unusable says why each other tenant cannot be.
	Unusable map[string]error

	// own has the own line of each tenant that can be restored.
	own map[string]*line
	// uncreatable says why a tenant can be restored only into one that exists.
	uncreatable map[string]error
	// sizes has what each one's records count toward a quota.
	sizes map[string]uint64
	// needRolling has those whose keys or numbers need the feature level release.Rolling.
	needRolling map[string]bool
	// sliced names the tenants that have several slices.
	sliced []string

	file   io.ReadSeeker
	chosen map[string]bool // empty for all
}

// sliceBytes of a tenant's records are checked or restored at a time.
const sliceBytes = 8 << 20

// slice is what a backup has of one tenant, from one key up to another. Most tenants are one slice.
type slice struct {
	name    string
	own     *line
	records map[string][]byte
	// start is empty in a tenant's first slice, and end in its last.
	start, end string
	// count is of the tenant's records so far, and weight is of these.
	count, weight int
	greatestKey   string
	// size and unplainKey are of the tenant's records so far too.
	size       uint64
	unplainKey bool
	// flaw is what is wrong with the first of the tenant's lines that is of no use. Such a tenant is not restored
	// at all, since restoring part of it would delete the rest.
	flaw error
}

func (s *slice) add(saved savedLine) error {
	switch l := saved.parsed; {
	case saved.flaw != nil:
		return saved.flaw
	case l.Tenant != s.name:
		return errors.New("it names two tenants")
	case (l.Key == "") != (s.own == nil):
		return errors.New("the tenant's own line must come once, and before its records")
	case l.Key == "":
		s.own = l
	case s.records[l.Key] != nil:
		return fmt.Errorf("the record %q comes twice", l.Key)
	case l.Key < s.start:
		return fmt.Errorf("the record %q is out of order", l.Key)
	default:
		s.records[l.Key] = l.Value
		s.count++
		s.size += uint64(len(l.Key) + len(l.Value))
		s.unplainKey = s.unplainKey || !pb.PlainName(l.Key)
		s.weight += recordBytes + len(l.Value)
		s.greatestKey = max(s.greatestKey, l.Key)
	}
	return nil
}

// endsBefore reports whether a line of the same tenant begins its next slice.
func (s *slice) endsBefore(saved savedLine) bool {
	return s.weight >= sliceBytes && saved.flaw == nil && saved.parsed.Key > s.greatestKey
}

// cutAt ends the slice, and returns the next.
func (s *slice) cutAt(key string) *slice {
	s.end = key
	next := *s
	next.records = make(map[string][]byte, len(s.records))
	next.start, next.end = key, ""
	next.weight, next.greatestKey = 0, ""
	return &next
}

// spans reports whether a key is in the slice's range.
func (s *slice) spans(key string) bool { return key >= s.start && (s.end == "" || key < s.end) }

// Check reads a backup through with the very code that a restore uses, so a tenant that passes can
// be restored. If tenants are named, the others are only checksummed.
// The file must stay open while the backup is used.
func Check(file io.ReadSeeker, tenants ...string) (b *Backup, err error) {
	b = &Backup{
		Records: map[string]int{}, own: map[string]*line{}, Unusable: map[string]error{},
		uncreatable: map[string]error{}, file: file, chosen: map[string]bool{},
		sizes: map[string]uint64{}, needRolling: map[string]bool{},
	}
	for _, tenant := range tenants {
		b.chosen[tenant] = true
	}
	b.Taken, err = b.read(func(s *slice) error {
		if s.end == "" {
			b.note(s)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("the file is cut short, damaged, or no backup: %w", err)
	}
	return b, nil
}

// note judges a tenant by its last slice.
func (b *Backup) note(s *slice) {
	if _, again := b.Records[s.name]; again || b.Unusable[s.name] != nil {
		s.flaw = cmp.Or(b.Unusable[s.name], errors.New("its lines are not all together"))
	}
	if s.flaw != nil {
		delete(b.Records, s.name)
		delete(b.own, s.name)
		b.Unusable[s.name] = s.flaw
		return
	}
	b.Records[s.name] = s.count
	b.own[s.name] = s.own
	b.sizes[s.name] = s.size
	b.needRolling[s.name] = s.unplainKey || s.own.highestNumber() > 0
	if s.start != "" {
		b.sliced = append(b.sliced, s.name)
	}
	if why := s.own.creatable(limits.RestoredEpoch); why != nil {
		b.uncreatable[s.name] = why
	}
}

// slices calls take with each one of the tenants that passed the check, until it returns false.
func (b *Backup) slices(take func(*slice) bool) error {
	_, err := b.read(func(s *slice) error {
		switch checked, known := b.Records[s.name]; {
		case b.Unusable[s.name] != nil:
		case !known || s.flaw != nil || s.end == "" && s.count != checked:
			return errors.New("the file has changed since it was checked")
		case !take(s):
			return errStopped
		}
		return nil
	})
	return err
}

// read calls take with each slice of the chosen tenants, and returns when the backup was taken if its checksum matches.
func (b *Backup) read(take func(*slice) error) (time.Time, error) {
	if _, err := b.file.Seek(0, io.SeekStart); err != nil {
		return time.Time{}, err
	}
	plain, err := zstd.NewReader(b.file)
	if err != nil {
		return time.Time{}, err
	}
	defer plain.Close()
	r := bufio.NewReaderSize(plain, longestLine)
	first, err := r.ReadSlice('\n')
	if err != nil {
		return time.Time{}, err
	}
	var h heading
	if json.Unmarshal(first, &h) != nil || h.Format != backupFormat {
		return time.Time{}, fmt.Errorf("it does not begin as one of format %d", backupFormat)
	}
	if err := b.readTenants(r, first, take); err != nil {
		return time.Time{}, err
	}
	if _, err := r.ReadByte(); !errors.Is(err, io.EOF) {
		return time.Time{}, errors.Join(errors.New("it does not end after its checksum"), err)
	}
	return h.Taken, nil
}

// readTenants reads from a backup's second line to its checksum.
func (b *Backup) readTenants(r *bufio.Reader, heading []byte, take func(*slice) error) error {
	body := &backupBody{reader: r, chosen: b.chosen, sum: sha256.New(), number: 1}
	body.sum.Write(heading)
	var t *slice
	flush := func() error {
		if t == nil {
			return nil
		}
		return take(t)
	}
	for !body.ended {
		lines, err := body.next()
		if err != nil {
			return err
		}
		for _, l := range lines {
			next := t
			if l.begins {
				next = &slice{name: l.tenant, records: map[string][]byte{}}
			} else if t.endsBefore(l) {
				next = t.cutAt(l.parsed.Key)
			}
			if next != t {
				if err := flush(); err != nil {
					return err
				}
				t = next
			}
			if err := t.add(l); err != nil && t.flaw == nil {
				t.flaw = fmt.Errorf("line %d: %w", l.number, err)
			}
		}
	}
	return flush()
}
