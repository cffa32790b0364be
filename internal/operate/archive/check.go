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
)

// Backup is a file that has been read to its end and found whole.
type Backup struct {
	Taken time.Time
	// Records counts those of each tenant that can be restored.
	Records map[string]int
	// Unusable says why each other tenant cannot be.
	Unusable map[string]error

	// uncreatable says why a tenant can be restored only into one that exists.
	uncreatable map[string]error

	file   io.ReadSeeker
	chosen map[string]bool // empty for all
}

// savedTenant is one tenant of a backup.
type savedTenant struct {
	name    string
	own     *line
	records map[string][]byte
	// flaw is what is wrong with the first of its lines that is of no use. Such a tenant is not restored
	// at all, since restoring part of it would delete the rest.
	flaw error
}

func (t *savedTenant) add(saved savedLine) error {
	switch l := saved.parsed; {
	case saved.flaw != nil:
		return saved.flaw
	case l.Tenant != t.name:
		return errors.New("it names two tenants")
	case (l.Key == "") != (t.own == nil):
		return errors.New("the tenant's own line must come once, and before its records")
	case l.Key == "":
		t.own = l
	case t.records[l.Key] != nil:
		return fmt.Errorf("the record %s comes twice", l.Key)
	default:
		t.records[l.Key] = l.Value
	}
	return nil
}

// Check reads a backup through with the very code that a restore uses, so a tenant that passes can
// be restored. If tenants are named, the others are only checksummed.
// The file must stay open while the backup is used.
func Check(file io.ReadSeeker, tenants ...string) (b *Backup, err error) {
	b = &Backup{Records: map[string]int{}, Unusable: map[string]error{}, uncreatable: map[string]error{}, file: file, chosen: map[string]bool{}}
	for _, tenant := range tenants {
		b.chosen[tenant] = true
	}
	b.Taken, err = b.read(func(t *savedTenant) error {
		if _, again := b.Records[t.name]; again || b.Unusable[t.name] != nil {
			t.flaw = cmp.Or(b.Unusable[t.name], errors.New("its lines are not all together"))
		}
		if b.Records[t.name] = len(t.records); t.flaw != nil {
			delete(b.Records, t.name)
			b.Unusable[t.name] = t.flaw
		} else if why := t.own.creatable(); why != nil {
			b.uncreatable[t.name] = why
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("the file is cut short, damaged, or no backup: %w", err)
	}
	return b, nil
}

// tenants calls take with each tenant that passed the check, until it returns false.
func (b *Backup) tenants(take func(own *line, records map[string][]byte) bool) error {
	_, err := b.read(func(t *savedTenant) error {
		switch checked, known := b.Records[t.name]; {
		case b.Unusable[t.name] != nil:
		case !known || t.flaw != nil || len(t.records) != checked:
			return errors.New("the file has changed since it was checked")
		case !take(t.own, t.records):
			return errStopped
		}
		return nil
	})
	return err
}

// read calls take with each chosen tenant, and returns when the backup was taken if its checksum matches.
func (b *Backup) read(take func(*savedTenant) error) (time.Time, error) {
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
func (b *Backup) readTenants(r *bufio.Reader, heading []byte, take func(*savedTenant) error) error {
	body := &backupBody{reader: r, chosen: b.chosen, sum: sha256.New(), number: 1}
	body.sum.Write(heading)
	var t *savedTenant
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
			if l.begins {
				if err := flush(); err != nil {
					return err
				}
				t = &savedTenant{name: l.tenant, records: map[string][]byte{}}
			}
			if err := t.add(l); err != nil && t.flaw == nil {
				t.flaw = fmt.Errorf("line %d: %w", l.number, err)
			}
		}
	}
	return flush()
}
