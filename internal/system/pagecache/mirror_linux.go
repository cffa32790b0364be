package pagecache

import (
	"strings"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/system/osfs"
	"tidewell.dev/homeport/internal/vfs"
)

// Create has a file named *.mirror leave the kernel's cache when it is closed. It is read only if its twin is damaged,
// and would otherwise displace records. The mirrors of an hour's idempotency records are a gigabyte at the peak.
func (fs *fileSystem) Create(name string) (vfs.File, error) {
	created, err := fs.FS.Create(name)
	if err != nil || !strings.HasSuffix(name, ".mirror") {
		return created, err
	}
	return mirror{created.(osfs.File)}, nil
}

type mirror struct{ osfs.File }

func (m mirror) Close() error {
	_ = unix.Fadvise(int(m.Fd()), 0, 0, unix.FADV_DONTNEED) // It is only a hint.
	return m.File.Close()
}
