package stories

import (
	"path"
	"reflect"
	"runtime"
	"strings"
	"testing"
)

// RunWithDates runs stories again with a date on every word. Call it from a test that is named TestWithDates.
//
// A word with no date leaves the epochs to margins, and one with a date to a recovery. These stories must hold both ways.
func RunWithDates(t *testing.T, stories ...func(*testing.T)) {
	t.Parallel()
	for _, story := range stories {
		name := runtime.FuncForPC(reflect.ValueOf(story).Pointer()).Name()
		t.Run(strings.TrimPrefix(path.Ext(name), ".Test"), story)
	}
}
