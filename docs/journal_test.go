package docs_test

import (
	"io/fs"
	"path"
	"strings"
	"testing"
)

func pagesMatching(t *testing.T, pattern string) []string {
	pages, err := fs.Glob(tree, pattern)
	if err != nil || len(pages) == 0 {
		t.Fatalf("found no %s: %v", pattern, err)
	}
	return pages
}

func TestTheJournalsIndexesListEveryPage(t *testing.T) {
	for _, folder := range []string{"journal", "journal/bugs", "journal/promise-check"} {
		index := folder + "/README.md"
		listed := prose(t, index)
		for _, page := range pagesMatching(t, folder+"/*.md") {
			if page != index && !strings.Contains(listed, "]("+path.Base(page)) {
				t.Errorf("add %s to %s", path.Base(page), index)
			}
		}
	}
}

func TestNoTwoBugsShareAName(t *testing.T) {
	taken := make(map[string]string)
	for _, page := range pagesMatching(t, "journal/bugs/[A-Z][0-9]*-*.md") {
		name, _, _ := strings.Cut(path.Base(page), "-")
		if other := taken[name]; other != "" {
			t.Errorf("%s and %s are both %s: give one an unused number", other, page, name)
		}
		taken[name] = page
	}
}
