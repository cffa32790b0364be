package readme

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	markedBug = regexp.MustCompile(`knownissue\.Expect\(t, (\d+),`)
	listedBug = regexp.MustCompile(`\]\(journal/bugs/0?(\d+)-`)
)

func capturedIn(text string, pattern *regexp.Regexp) (captured []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		captured = append(captured, match[1])
	}
	return captured
}

func TestTheKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	var marked []string
	for _, top := range []string{"client", "cmd", "internal", "test"} {
		err := fs.WalkDir(os.DirFS(root), top, func(name string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(name, "_test.go") {
				marked = append(marked, capturedIn(read(t, name), markedBug)...)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	_, section, _ := strings.Cut(read(t, "README.md"), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	listed := capturedIn(section, listedBug)
	slices.Sort(marked)
	slices.Sort(listed)
	if marked, listed = slices.Compact(marked), slices.Compact(listed); !slices.Equal(marked, listed) {
		t.Errorf("the tests of bugs %v are expected to fail, but the README's known issues are %v", marked, listed)
	}
}
