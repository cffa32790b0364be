// Package selfcheck says whether to make the checks of the program's own logic that cost too much for production.
package selfcheck

import "testing"

var on = testing.Testing()

// On is true in a test, and in a program that was built with the tag selfcheck, as are those that the tests start.
func On() bool { return on }

// Suspend is for a benchmark, which should time what production does. Nothing else may be running.
func Suspend(b *testing.B) {
	on = false
	b.Cleanup(func() { on = true })
}
