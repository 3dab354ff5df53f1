package mutant

import (
	"crypto/sha256"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"prearm/internal/sys/known"
)

// chosen is the variable of the environment that names the one bug that is switched on.
const chosen = "PREARM_PLANTED"

// A Garden is one build of the current package's tests that holds many bugs. Each function that
// a bug edits has an edited copy, which runs in its place only if that bug is chosen.
type Garden struct {
	root string
	// detours has, the code to put in, by file and offset.
	detours map[string]map[int]string
	build   func() (program string, err error)
}

// NewGarden returns an empty garden, which lasts as long as t.
func NewGarden(t *testing.T) *Garden {
	root, err := moduleRoot()
	if err != nil {
		t.Fatal(err)
	}
	g, dir := &Garden{root: root, detours: map[string]map[int]string{}}, t.TempDir()
	g.build = sync.OnceValues(func() (string, error) {
		changed, err := g.sources()
		if err != nil {
			return "", err
		}
		overlay, err := changed.write(dir)
		if err != nil {
			return "", err
		}
		program := filepath.Join(dir, "planted.test")
		if out, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", string(overlay), "-vet=off", "-c", "-o", program, ".").CombinedOutput(); err != nil {
			return "", fmt.Errorf("a planted bug does not compile: %w\n%s", err, out)
		}
		return program, nil
	})
	return g
}

// Plant adds a bug, before any is run. The test fails if an edit does not fit, or is not in a function.
func (g *Garden) Plant(t *testing.T, bug string, edits ...Edit) {
	t.Helper()
	if err := g.plant(bug, edits); err != nil {
		t.Fatalf("%v: plant this bug in the code as it now is", err)
	}
}

// RunTests runs the tests that match a pattern, with one bug switched on, and returns their output.
func (g *Garden) RunTests(t *testing.T, bug, pattern string) string {
	t.Helper()
	program, err := g.build()
	if err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), program, "-test.failfast", "-test.timeout=30m", "-test.run="+pattern)
	command.Env = append(command.Environ(), chosen+"="+bug)
	known.ExpectFailure(command)
	output, _ := command.CombinedOutput() // it is meant to fail, and the caller reads how
	return string(output)
}

func (g *Garden) plant(bug string, edits []Edit) error {
	changed, err := edited(g.root, edits)
	if err != nil {
		return err
	}
	for path, after := range changed {
		before, err := sources{}.read(path)
		if err != nil {
			return err
		}
		found, err := detours(bug, before, after)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if g.detours[path] == nil {
			g.detours[path] = map[int]string{}
		}
		for offset, code := range found {
			g.detours[path][offset] += code
		}
	}
	return nil
}

// detours compares a file before and after a bug's edits, and returns a detour for each function that differs.
func detours(bug, before, after string) (map[int]string, error) {
	was, err := parser.ParseFile(token.NewFileSet(), "", before, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	now, err := parser.ParseFile(token.NewFileSet(), "", after, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	if len(was.Decls) != len(now.Decls) {
		return nil, fmt.Errorf("%q adds or removes a declaration", bug)
	}
	found := map[int]string{}
	for i, decl := range now.Decls {
		if text(before, was, was.Decls[i]) == text(after, now, decl) {
			continue
		}
		function, ok := decl.(*ast.FuncDecl)
		if !ok {
			return nil, fmt.Errorf("%q edits what is not a function, and so cannot be switched on", bug)
		}
		call, copied := detour(bug, function, func(node ast.Node) string { return text(after, now, node) })
		found[int(was.Decls[i].(*ast.FuncDecl).Body.Lbrace-was.FileStart)+1] = call
		found[len(before)] += copied
	}
	return found, nil
}

func text(source string, file *ast.File, node ast.Node) string {
	return source[node.Pos()-file.FileStart : node.End()-file.FileStart]
}

// detour returns a copy of a function under a new name, and the statement that turns to it if the bug is chosen.
func detour(bug string, f *ast.FuncDecl, text func(ast.Node) string) (call, copied string) {
	name := fmt.Sprintf("planted%x", sha256.Sum256([]byte(bug+text(f))))
	header, callee := name, name
	if f.Recv != nil && len(named(f.Recv)) > 0 {
		header, callee = text(f.Recv)+name, named(f.Recv)[0].name+"."+name
	}
	if f.Type.TypeParams != nil {
		var names []string
		for _, p := range named(f.Type.TypeParams) {
			names = append(names, p.name)
		}
		header, callee = header+text(f.Type.TypeParams), callee+"["+strings.Join(names, ", ")+"]"
	}
	var declared, passed []string
	for _, p := range named(f.Type.Params) {
		declared = append(declared, p.name+" "+text(p.kind))
		if _, variadic := p.kind.(*ast.Ellipsis); variadic {
			p.name += "..."
		}
		passed = append(passed, p.name)
	}
	header, call = header+"("+strings.Join(declared, ", ")+")", callee+"("+strings.Join(passed, ", ")+")"
	if f.Type.Results == nil {
		call += "\nreturn"
	} else {
		header, call = header+text(f.Type.Results), "return "+call
	}
	return fmt.Sprintf("\nif chosenBug == %q {\n%s\n}\n", bug, call), fmt.Sprintf("\nfunc %s %s\n", header, text(f.Body))
}

type parameter struct {
	name string
	kind ast.Expr
}

// named returns the parameters that a body can use.
func named(list *ast.FieldList) (parameters []parameter) {
	for _, field := range list.List {
		for _, name := range field.Names {
			if name.Name != "_" {
				parameters = append(parameters, parameter{name.Name, field.Type})
			}
		}
	}
	return parameters
}

// sources returns each file with its detours, and for each package one more file, which reads the choice.
func (g *Garden) sources() (sources, error) {
	changed := sources{}
	for path, detours := range g.detours {
		source, err := changed.read(path)
		if err != nil {
			return nil, err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.PackageClauseOnly)
		if err != nil {
			return nil, err
		}
		for _, offset := range slices.Backward(slices.Sorted(maps.Keys(detours))) {
			source = source[:offset] + detours[offset] + source[offset:]
		}
		changed[path] = source
		changed[filepath.Join(filepath.Dir(path), "chosenbug.go")] = fmt.Sprintf("package %s\nimport \"os\"\nvar chosenBug = os.Getenv(%q)\n", file.Name.Name, chosen)
	}
	return changed, nil
}
