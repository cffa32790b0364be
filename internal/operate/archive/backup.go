package archive

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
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

// Backup saves the named tenants, or all, as Export reads them. After an error, what it has written
// lacks the checksum, and will not pass for a backup.
func (c Cluster) Backup(ctx context.Context, to io.Writer, names []string) (totals Totals, err error) {
	err = sealed(to, time.Now(), func(w io.Writer) (err error) {
		totals, err = c.Export(ctx, w, names)
		return err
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
