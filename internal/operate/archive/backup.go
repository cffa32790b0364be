package archive

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/klauspost/compress/zstd"
)

// A backup is an export between two more lines, compressed with Zstandard. The first says what the
// file is, and the last has the SHA-256 of all before it, so `zstd -dc` and `sha256sum` can read and
// check a backup without Homeport.

const backupFormat = 1

type heading struct {
	Format int       `json:"homeport_backup"`
	Taken  time.Time `json:"taken"`
}

func seal(sum []byte) []byte { return fmt.Appendf(nil, `{"sha256":"%x"}`+"\n", sum) }

// writeFile makes a file that appears under its name only once it is whole and on disk.
func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := write(file); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer folder.Close()
	return folder.Sync()
}

// Backup saves the named tenants, or all, as Export reads them.
func (c Cluster) Backup(ctx context.Context, path string, names []string) (totals Totals, err error) {
	err = writeFile(path, func(file io.Writer) error {
		return sealed(file, time.Now(), func(w io.Writer) (err error) {
			totals, err = c.Export(ctx, w, names)
			return err
		})
	})
	return totals, err
}

func sealed(file io.Writer, taken time.Time, export func(io.Writer) error) error {
	compressed, err := zstd.NewWriter(file)
	if err != nil {
		return err
	}
	defer compressed.Close()
	sum := sha256.New()
	w := io.MultiWriter(compressed, sum)
	if err := json.NewEncoder(w).Encode(heading{backupFormat, taken.UTC()}); err != nil {
		return err
	}
	if err := export(w); err != nil {
		return err
	}
	_, err = compressed.Write(seal(sum.Sum(nil)))
	return errors.Join(err, compressed.Close())
}

// Backup is a file that has been read to its end and found whole.
type Backup struct {
	Taken time.Time
	// Records counts each tenant's.
	Records map[string]int

	file io.ReadSeeker
	// The export lies between these offsets of the decompressed file.
	start, end int64
}

// Check reads a backup through. The file must stay open while the backup is used.
func Check(file io.ReadSeeker) (*Backup, error) {
	b := &Backup{Records: map[string]int{}, file: file}
	if err := b.read(b.check); err != nil {
		return nil, fmt.Errorf("the file is cut short, damaged, or no backup: %w", err)
	}
	return b, nil
}

func (b *Backup) read(use func(io.Reader) error) error {
	if _, err := b.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	plain, err := zstd.NewReader(b.file)
	if err != nil {
		return err
	}
	defer plain.Close()
	return use(plain)
}

func (b *Backup) check(plain io.Reader) error {
	r, sum := bufio.NewReaderSize(plain, longestLine), sha256.New()
	text, err := r.ReadSlice('\n')
	if err != nil {
		return err
	}
	var h heading
	if json.Unmarshal(text, &h) != nil || h.Format != backupFormat {
		return fmt.Errorf("it does not begin as one of format %d", backupFormat)
	}
	b.Taken, b.start = h.Taken, int64(len(text))
	for {
		sum.Write(text)
		b.end += int64(len(text))
		if text, err = r.ReadSlice('\n'); err != nil {
			return fmt.Errorf("it has no checksum at its end: %w", err)
		}
		rest, ofTenant := bytes.CutPrefix(text, []byte(`{"tenant":"`))
		if !ofTenant {
			break
		}
		tenant, rest, _ := bytes.Cut(rest, []byte(`"`))
		if bytes.HasPrefix(rest, []byte(`,"key"`)) {
			b.Records[string(tenant)]++
		} else {
			b.Records[string(tenant)] = 0
		}
	}
	if !bytes.Equal(text, seal(sum.Sum(nil))) {
		return errors.New("its checksum does not match")
	}
	if _, err := r.ReadByte(); !errors.Is(err, io.EOF) {
		return errors.Join(errors.New("it does not end after its checksum"), err)
	}
	return nil
}

// tenants calls take with each tenant's own line and its records, until it returns false.
func (b *Backup) tenants(take func(own *line, records map[string][]byte) bool) error {
	return b.read(func(plain io.Reader) error {
		if _, err := io.CopyN(io.Discard, plain, b.start); err != nil {
			return err
		}
		var own *line
		var records map[string][]byte
		// A tenant is handed over only if it has what was checked: restoring part of one would delete the rest.
		flush := func() error {
			switch {
			case own == nil:
			case len(records) != b.Records[own.Tenant]:
				return errors.New("the file has changed since it was checked")
			case !take(own, records):
				return errStopped
			}
			return nil
		}
		for l, err := range lines(io.LimitReader(plain, b.end-b.start)) {
			switch {
			case err != nil:
				return err
			case l.Key == "":
				if err := flush(); err != nil {
					return err
				}
				own, records = l, map[string][]byte{}
			case own == nil || l.Tenant != own.Tenant:
				return fmt.Errorf("a record of %s is out of place", l.Tenant)
			default:
				records[l.Key] = l.Value
			}
		}
		return flush()
	})
}
