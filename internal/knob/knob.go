// Package knob holds switches in a file that a benchmark changes while the nodes run. It is for experiments only.
package knob

import (
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

var values = new([128]atomic.Int64)

func init() {
	if f, err := os.OpenFile(os.Getenv("HP_KNOBS"), os.O_RDWR|os.O_CREATE, 0o600); err == nil {
		_ = f.Truncate(4096)
		b, _ := syscall.Mmap(int(f.Fd()), 0, 4096, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
		values = (*[128]atomic.Int64)(unsafe.Pointer(&b[0]))
	}
}

func Get(name byte) int    { return int(values[name].Load()) }
func On(name byte) bool    { return Get(name) != 0 }
func Set(name byte, v int) { values[name].Store(int64(v)) }
