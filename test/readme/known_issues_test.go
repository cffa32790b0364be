package readme

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var listedBug = regexp.MustCompile(`\]\((?:\.\./)*journal/bugs/0?(\d+)-`)

func capturedIn(text string, pattern *regexp.Regexp) (captured []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		captured = append(captured, match[1])
	}
	return captured
}

// expectListed demands that a text links to just the bugs whose tests call one function of package knownissue.
func expectListed(t *testing.T, function, text string) {
	mark := regexp.MustCompile(`knownissue\.` + function + `\(t, (\d+),`)
	var marked []string
	for _, top := range []string{"client", "cmd", "internal", "test"} {
		err := fs.WalkDir(os.DirFS(root), top, func(name string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(name, "_test.go") {
				marked = append(marked, capturedIn(read(t, name), mark)...)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	marked = slices.Compact(slices.Sorted(slices.Values(marked)))
	listed := slices.Compact(slices.Sorted(slices.Values(capturedIn(text, listedBug))))
	if !slices.Equal(marked, listed) {
		t.Errorf("the tests of bugs %v call knownissue.%s, but the listed bugs are %v", marked, function, listed)
	}
}

func TestTheKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	expectListed(t, "Expect", read(t, "README.md")+read(t, "docs/reference/known-issues.md"))
}

func TestThePromisesExceptEachRunThatStands(t *testing.T) {
	expectListed(t, "Stands", read(t, "docs/reference/promises.md"))
}
