package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"time"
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

// Backup saves the named tenants, or all, as Export reads them. After ErrLeftOut it has made a backup of the others,
// which names those that it lacks. After any other error, what it has written has no checksum, and will not pass for
// one.
func (c Cluster) Backup(ctx context.Context, to io.Writer, names []string) (totals Totals, err error) {
	err = sealed(to, time.Now(), func(out *output) (err error) {
		totals, err = c.export(ctx, out, names)
		return err
	})
	return totals, err
}

func sealed(file io.Writer, taken time.Time, export func(*output) error) error {
	first, err := json.Marshal(heading{backupFormat, taken.UTC()})
	if err != nil {
		return err
	}
	out := &output{to: file, sum: sha256.New().(hash.Cloner)}
	if err := out.write(part{lines: append(first, '\n')}.compressed()); err != nil {
		return err
	}
	err = export(out)
	if err != nil && !errors.Is(err, ErrLeftOut) {
		return err
	}
	return cmp.Or(out.write(part{lines: seal(out.sum.Sum(nil))}.compressed()), err)
}
