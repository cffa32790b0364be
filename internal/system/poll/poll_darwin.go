package poll

import (
	"errors"
	"syscall"
	"time"
)

// Set cannot be made on macOS, where each socket keeps its own goroutine.
type Set struct{}

// New fails.
func New() (*Set, error) { return nil, errors.ErrUnsupported }

func (*Set) Add(syscall.RawConn, int32) error      { return errors.ErrUnsupported }
func (*Set) Remove(syscall.RawConn)                {}
func (*Set) Ready(func(Event))                     {}
func (*Set) Run(time.Duration, func() (goOn bool)) {}
func (*Set) Wake()                                 {}
func (*Set) Again()                                {}
func (*Set) Close()                                {}
