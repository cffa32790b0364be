package pagecache

import "syscall"

// readCached fails: macOS has no such call.
func readCached(uintptr, []byte, int64) (int, syscall.Errno) { return 0, syscall.ENOSYS }
