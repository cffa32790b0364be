package cores

import "runtime"

// Of returns all the machine's cores.
func Of(int) (Set, error) {
	s := make(Set, runtime.NumCPU())
	for core := range s {
		s[core] = core
	}
	return s, nil
}

// Run calls f.
func (Set) Run(f func() error) error { return f() }

// Enter does nothing.
func (Set) Enter() error { return nil }
