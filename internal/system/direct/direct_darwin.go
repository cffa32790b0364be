package direct

import "tidewell.dev/homeport/internal/vfs"

// New returns fs: macOS has no such requests.
func New(fs vfs.FS) vfs.FS { return fs }
