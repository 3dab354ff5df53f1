// Documents copies the manual and the journal, as a package holds them, from the checkout that it is run in.
// A link to a part of the source that is left behind becomes that part's path, as text.
//
//	documents DIR
package main

import (
	"fmt"
	"io/fs"
	"log"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

// linkOrCode matches code too, so that what only looks like a link there is passed over.
var linkOrCode = regexp.MustCompile("(?ms)^```.*?^```|`[^`\n]*`|\\[([^\\[\\]]*)\\]\\(([^)\\s]+)\\)")

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: documents DIR")
	}
	if err := copyAll(os.DirFS("."), os.Args[1]); err != nil {
		log.Fatal("documents: ", err)
	}
}

// shipped reports whether a package holds a file or a folder.
func shipped(name string) bool {
	top, _, _ := strings.Cut(name, "/")
	return path.Ext(top) == ".md" || (top == "docs" || top == "journal") && path.Ext(name) != ".go"
}

func copyAll(source fs.FS, out string) error {
	return fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (name == "." || shipped(name)):
			return os.MkdirAll(filepath.Join(out, name), 0o755)
		case entry.IsDir():
			return fs.SkipDir
		case !shipped(name):
			return nil
		}
		text, err := fs.ReadFile(source, name)
		if err != nil {
			return err
		}
		if path.Ext(name) == ".md" {
			text = []byte(unlinkSource(source, name, string(text)))
		}
		return os.WriteFile(filepath.Join(out, name), text, 0o644)
	})
}

// unlinkSource leaves a link to nothing as it is, for deploy/check-release to find.
func unlinkSource(source fs.FS, page, text string) string {
	return linkOrCode.ReplaceAllStringFunc(text, func(found string) string {
		parts := linkOrCode.FindStringSubmatch(found)
		words := parts[1]
		file, _, _ := strings.Cut(parts[2], "#")
		target := path.Join(path.Dir(page), file)
		if _, err := fs.Stat(source, target); file == "" || shipped(target) || err != nil {
			return found
		}
		return fmt.Sprintf("%s (`%s` in the source)", words, target)
	})
}
