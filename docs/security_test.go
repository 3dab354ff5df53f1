package docs_test

import (
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	namedTest    = regexp.MustCompile("`(\\w+\\.(?:Test|Fuzz)\\w+)`")
	declaredTest = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w+)\(`)
)

func TestEveryClaimOfTheThreatModelNamesATestThatExists(t *testing.T) {
	exists := make(map[string]bool)
	for _, file := range files(t, "_test.go") {
		source, err := fs.ReadFile(tree, file)
		if err != nil {
			t.Fatal(err)
		}
		for _, found := range declaredTest.FindAllSubmatch(source, -1) {
			exists[path.Base(path.Dir(file))+"."+string(found[1])] = true
		}
	}
	page := prose(t, "internal/threat-model.md")
	for _, found := range namedTest.FindAllStringSubmatch(page, -1) {
		if !exists[found[1]] {
			t.Errorf("internal/threat-model.md names %s, and there is no such test", found[1])
		}
	}

	rows := 0
	for line := range strings.Lines(page) {
		if !strings.HasPrefix(line, "| ") || strings.HasSuffix(line, "| test |\n") {
			continue
		}
		rows++
		if !namedTest.MatchString(line) {
			t.Errorf("this claim in internal/threat-model.md names no test: %s", line)
		}
	}
	if rows == 0 {
		t.Error("found no claims in internal/threat-model.md")
	}
}
