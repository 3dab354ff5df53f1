// Package docs_test keeps the documents in step with the tree. The commands in
// them are run by the tests in deploy.
package docs_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	tree    = os.DirFS("..")
	fenced  = regexp.MustCompile("(?ms)^```.*?^```")
	link    = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading = regexp.MustCompile(`(?m)^#+ (.*)`)
	unsaid  = regexp.MustCompile(`[^\pL\pN _-]`)
)

// files returns ours whose names end in suffix.
func files(t *testing.T, suffix string) (names []string) {
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == "node_modules" || entry.Name() == ".git" && entry.IsDir():
			return fs.SkipDir
		case strings.HasSuffix(name, suffix):
			names = append(names, name)
		}
		return nil
	})
	if err != nil || len(names) == 0 {
		t.Fatalf("found %d %s files: %v", len(names), suffix, err)
	}
	return names
}

func prose(t *testing.T, page string) string {
	text, err := fs.ReadFile(tree, page)
	if err != nil {
		t.Fatal(err)
	}
	return fenced.ReplaceAllString(string(text), "")
}

// anchors returns the names that GitHub gives to a page's headings.
func anchors(t *testing.T, page string) (names []string) {
	for _, found := range heading.FindAllStringSubmatch(prose(t, page), -1) {
		names = append(names, strings.ReplaceAll(unsaid.ReplaceAllString(strings.ToLower(found[1]), ""), " ", "-"))
	}
	return names
}

func TestEveryRelativeLinkResolves(t *testing.T) {
	for _, page := range files(t, ".md") {
		for _, found := range link.FindAllStringSubmatch(prose(t, page), -1) {
			if strings.Contains(found[1], "://") {
				continue
			}
			file, anchor, _ := strings.Cut(found[1], "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			if _, err := fs.Stat(tree, target); err != nil {
				t.Errorf("%s links to %s, which is not there", page, found[1])
			} else if anchor != "" && !slices.Contains(anchors(t, target), anchor) {
				t.Errorf("%s links to %s, and there is no such heading", page, found[1])
			}
		}
	}
}

func TestTheMapOfTheCodePlacesEveryPackage(t *testing.T) {
	text := prose(t, "internal/README.md")
	for _, parent := range []string{"api", "protocol", "internal", "internal/agent", "internal/cluster", "internal/core", "internal/node", "internal/sim", "internal/sys"} {
		entries, err := fs.ReadDir(tree, parent)
		if err != nil {
			t.Fatal(err)
		}
		for _, entry := range entries {
			if named := regexp.MustCompile("[`/]" + entry.Name() + "[`/)]"); entry.IsDir() && !named.MatchString(text) {
				t.Errorf("internal/README.md does not say where %s/%s belongs", parent, entry.Name())
			}
		}
	}
}

// A command that confirms can never succeed on a wrong name.
func TestNoGuideRepeatsAConfirmationForEver(t *testing.T) {
	endless := regexp.MustCompile(`(?m)^until prearm \w+ confirm.*`)
	for _, name := range []string{"docs/guides/backup.md", "docs/guides/disaster.md"} {
		if text, err := fs.ReadFile(tree, name); err != nil || endless.Match(text) {
			t.Errorf("%s has %q: %v", name, endless.Find(text), err)
		}
	}
}
