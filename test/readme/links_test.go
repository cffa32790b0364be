package readme

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// documents returns the paths, from the root, of the files that match the patterns.
func documents(patterns ...string) (names []string) {
	for _, pattern := range patterns {
		found, _ := filepath.Glob(filepath.Join(root, pattern))
		for _, name := range found {
			names = append(names, strings.TrimPrefix(name, root+"/"))
		}
	}
	return names
}

var (
	link        = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\w -]`)
)

// anchors returns the names that GitHub gives to a document's headings. It numbers those that are repeated.
func anchors(text string) (names []string) {
	earlier := map[string]int{}
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		name := strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		if earlier[name] == 0 {
			names = append(names, name)
		} else {
			names = append(names, fmt.Sprint(name, "-", earlier[name]))
		}
		earlier[name]++
	}
	return names
}

func TestLinksLeadSomewhere(t *testing.T) {
	for _, document := range documents("*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/*/*.md", "model/*.md", "benchmarks/*.md", "test/*.md", "test/promises/*.md", "sdk/*/README.md") {
		for _, match := range link.FindAllStringSubmatch(read(t, document), -1) {
			target, anchor := document, match[2]
			if match[1] != "" {
				target = path.Join(path.Dir(document), match[1])
			}
			if _, err := os.Stat(filepath.Join(root, target)); err != nil {
				t.Errorf("%s: %v", document, err)
			} else if anchor != "" && !slices.Contains(anchors(read(t, target)), anchor) {
				t.Errorf("%s: %s has no heading #%s", document, target, anchor)
			}
		}
	}
}

func TestIndexesListEveryPage(t *testing.T) {
	for _, folder := range []string{"journal", "docs/runbooks"} {
		index := read(t, folder+"/README.md")
		for _, page := range documents(folder+"/*.md", folder+"/*/*.md") {
			if name := strings.TrimPrefix(page, folder+"/"); name != "README.md" && !strings.Contains(index, "]("+name+")") {
				t.Errorf("%s/README.md does not list %s", folder, name)
			}
		}
	}
}
