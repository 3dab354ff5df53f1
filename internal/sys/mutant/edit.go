package mutant

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/scanner"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// sources holds the text of each file that has been edited, by its path.
type sources map[string]string

func (s sources) apply(root string, edit Edit) error {
	folder, name, _ := strings.Cut(edit.In, ":")
	paths, err := filepath.Glob(filepath.Join(root, folder, "*.go"))
	if err != nil {
		return err
	}
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		source, err := s.read(path)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(file.Decls, func(d ast.Decl) bool { return declares(d, name) })
		if i < 0 {
			continue
		}
		start, end := file.Decls[i].Pos()-file.FileStart, file.Decls[i].End()-file.FileStart
		edited, err := replace(source[start:end], localNames(file.Decls[i]), edit)
		s[path] = source[:start] + edited + source[end:]
		return err
	}
	return errors.New("there is no such declaration")
}

func (s sources) read(path string) (string, error) {
	if source, ok := s[path]; ok {
		return source, nil
	}
	source, err := os.ReadFile(path)
	return string(source), err
}

// declares reports whether d declares a function, a Type.method, a constant or a variable of that name.
func declares(d ast.Decl, name string) bool {
	switch d := d.(type) {
	case *ast.FuncDecl:
		if d.Recv == nil {
			return d.Name.Name == name
		}
		receiver := strings.TrimPrefix(types.ExprString(d.Recv.List[0].Type), "*")
		return receiver+"."+d.Name.Name == name
	case *ast.GenDecl:
		return slices.ContainsFunc(d.Specs, func(spec ast.Spec) bool {
			values, ok := spec.(*ast.ValueSpec)
			return ok && slices.ContainsFunc(values.Names, func(id *ast.Ident) bool { return id.Name == name })
		})
	}
	return false
}

// localNames returns the names of a function's receiver, parameters, results and variables.
func localNames(d ast.Decl) map[string]bool {
	names := map[string]bool{}
	add := func(expressions ...ast.Expr) {
		for _, e := range expressions {
			if id, ok := e.(*ast.Ident); ok {
				names[id.Name] = true
			}
		}
	}
	ast.Inspect(d, func(node ast.Node) bool {
		var declared []*ast.Ident
		switch node := node.(type) {
		case *ast.Field:
			declared = node.Names
		case *ast.ValueSpec:
			declared = node.Names
		case *ast.RangeStmt:
			add(node.Key, node.Value)
		case *ast.AssignStmt:
			if node.Tok == token.DEFINE {
				add(node.Lhs...)
			}
		}
		for _, id := range declared {
			add(id)
		}
		return true
	})
	return names
}

// A word is one token of Go, and where it starts in its text.
type word struct {
	text   string
	offset int
	// variable is set for an identifier that does not follow a dot.
	variable bool
}

func (w word) end() int { return w.offset + len(w.text) }

// split returns the tokens of some code, without comments or the semicolons that ends of lines imply.
func split(code string) (words []word) {
	var s scanner.Scanner
	file := token.NewFileSet().AddFile("", -1, len(code))
	s.Init(file, []byte(code), nil, 0)
	previous := token.ILLEGAL
	for {
		position, kind, text := s.Scan()
		if kind == token.EOF {
			return words
		}
		if text == "" {
			text = kind.String()
		}
		if text != "\n" {
			words = append(words, word{text, file.Offset(position), kind == token.IDENT && previous != token.PERIOD})
		}
		previous = kind
	}
}

// replace makes an edit in the code of a declaration.
func replace(code string, locals map[string]bool, edit Edit) (string, error) {
	words, old := split(code), split(edit.Old)
	var edited []string
	for first := 0; first+len(old) <= len(words); first++ {
		found := words[first : first+len(old)]
		if renamed, ok := match(old, found, locals); ok {
			edited = append(edited, code[:found[0].offset]+rename(edit.New, renamed)+code[found[len(found)-1].end():])
		}
	}
	if len(edited) != 1 {
		return "", fmt.Errorf("%q occurs %d times", edit.Old, len(edited))
	}
	return edited[0], nil
}

// match reports whether found is old, but for local variables that have been renamed. It returns their new names.
func match(old, found []word, locals map[string]bool) (renamed map[string]string, ok bool) {
	renamed = map[string]string{}
	for i, was := range old {
		now := found[i]
		if was.text == now.text {
			continue
		}
		isRenaming := was.variable && now.variable && !locals[was.text] && locals[now.text]
		if !isRenaming || renamed[was.text] != "" && renamed[was.text] != now.text {
			return nil, false
		}
		renamed[was.text] = now.text
	}
	return renamed, true
}

func rename(code string, renamed map[string]string) string {
	for _, w := range slices.Backward(split(code)) {
		if name, ok := renamed[w.text]; ok && w.variable {
			code = code[:w.offset] + name + code[w.end():]
		}
	}
	return code
}
