package readme

import (
	"regexp"
	"slices"
	"testing"
)

func TestEachAlarmHasOneRowInTheRunbooks(t *testing.T) {
	declared := capturedIn(read(t, "internal/alarm/alarm.go")+read(t, "proto/homeportv1/wait.go"),
		regexp.MustCompile(` = "([a-z_]+)"`))
	listed := capturedIn(read(t, "docs/runbooks/README.md")+read(t, "docs/runbooks/needs-a-human.md"),
		regexp.MustCompile("(?m)(?:^\\| |, )`([a-z_]+)`"))
	slices.Sort(declared)
	slices.Sort(listed)
	if len(declared) == 0 || !slices.Equal(declared, listed) {
		t.Errorf("the code has\n%v\nand the runbooks have\n%v", declared, listed)
	}
}
