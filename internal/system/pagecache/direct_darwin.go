package pagecache

import (
	"sync"

	"tidewell.dev/homeport/internal/vfs"
)

// On macOS every read goes through the kernel's cache.
type (
	directFile struct{}
	queue      struct{}
)

func (*file) knownUncached(int64, int) bool           { return false }
func (*file) closeDirect() error                      { return nil }
func (*queue) add([]*vfs.Read, bool, *sync.WaitGroup) {}
