package direct

import "github.com/cockroachdb/pebble/v2/vfs"

// New returns fs: macOS has no such requests.
func New(fs vfs.FS) vfs.FS { return fs }
