package vfs

import (
	"errors"
	"syscall"
)

// NoRoom reports whether an error comes of a full disk, or of a quota.
func NoRoom(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// ErrNoSpareDescriptor refuses to keep one more file open. The file may still be opened for a moment.
var ErrNoSpareDescriptor = errors.New("no more files may stay open")
