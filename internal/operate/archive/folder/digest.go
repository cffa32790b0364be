package folder

import (
	"errors"
	"strings"

	"tidewell.dev/homeport/internal/operate/archive/event"
)

// A merged file has a digest of each tenant that wrote the same records over and over (event/digest.go). It stands
// beside the tenant's lines, and replaces none. It is filed under the tenant's name and a suffix that no name has, and
// that sorts before any character which one can have.

const (
	digestSuffix = "!"
	// A digest is kept if it stands for digestedBytes of lines, and is digestGain times smaller than they are.
	digestedBytes = 2 << 20
	digestGain    = 4
)

// Digest returns the lines of a tenant's, or nil if the file has none that is sound.
func (r *Reader) Digest(tenant string) (lines []byte, _ error) {
	if r.Name.Level == 0 {
		return nil, nil
	}
	err := r.Read(tenant+digestSuffix, func(some []byte) error {
		lines = append(lines, event.Rename(some, tenant+digestSuffix, tenant)...)
		return nil
	})
	if _, isHole := errors.AsType[*Hole](err); isHole {
		return nil, nil
	}
	return lines, err
}

// TenantAfter returns the first that the file has after a name. With a Hole it returns the next that is known.
func (r *Reader) TenantAfter(name string) (string, error) {
	next, err := r.nameAfter(name + digestSuffix)
	return strings.TrimSuffix(next, digestSuffix), err
}

// addDigest follows the lines of a tenant, which have been copied from these files.
func (w *Writer) addDigest(tenant string, parts []*Reader) error {
	if w.tenantBytes < digestedBytes {
		return nil
	}
	var digest event.Digest
	add := func(lines []byte) error { return digest.Add(tenant, lines) }
	for _, r := range parts {
		lines, err := r.Digest(tenant)
		if lines != nil {
			err = add(lines)
		} else if err == nil {
			err = r.Read(tenant, add)
		}
		if errors.Is(err, event.ErrNoDigest) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	lines := digest.Lines()
	if int64(len(lines))*digestGain > w.tenantBytes {
		return nil
	}
	return w.Add(tenant+digestSuffix, event.Rename(lines, tenant, tenant+digestSuffix))
}
