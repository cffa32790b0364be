package cores

import (
	"errors"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// Of returns the cores that a process may run on.
func Of(pid int) (Set, error) {
	var mask unix.CPUSet
	if err := unix.SchedGetaffinity(pid, &mask); err != nil {
		return nil, err
	}
	var s Set
	for core := 0; len(s) < mask.Count(); core++ {
		if mask.IsSet(core) {
			s = append(s, core)
		}
	}
	return s, nil
}

func (s Set) confine(thread int) error {
	var mask unix.CPUSet
	for _, core := range s {
		mask.Set(core)
	}
	return unix.SchedSetaffinity(thread, &mask)
}

// Run calls f on these cores. A process that f starts, in the same goroutine, stays on them with all its descendants.
func (s Set) Run(f func() error) (err error) {
	const thisThread = 0
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	former, err := Of(thisThread)
	if err != nil {
		return err
	}
	if err := s.confine(thisThread); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, former.confine(thisThread)) }()
	return f()
}

// Enter moves every thread of this process to these cores.
func (s Set) Enter() error {
	// A thread that has yet to be moved may start another, so the list is read until it has no new one.
	moved := map[int]bool{}
	for known := -1; known < len(moved); {
		known = len(moved)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, entry := range threads {
			thread, _ := strconv.Atoi(entry.Name())
			moved[thread] = true
			if err := s.confine(thread); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}
