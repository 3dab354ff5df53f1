package format_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"prearm/internal/core/format"
	"prearm/internal/core/format/formattest"
)

// Much of what nodes say and store is JSON or CBOR, whose layout is that of a Go type. This test
// reads the source for those types, for the names of calls and files, and for the fields that each
// hand-written decoder takes. So it also finds a message that is new.
func TestFormatInTheSource(t *testing.T) {
	s := survey{
		structs: map[string]string{}, names: map[string]string{}, decoders: map[string]string{},
		seen: map[types.Type]bool{}, carriers: map[string]bool{},
	}
	for _, p := range load(t, "./internal/core/...", "./internal/cluster/...", "./internal/node/...") {
		s.read(p)
	}
	for _, known := range []string{"fleet.Command", "fleet.Case", "roster.Device", "nodedir.Owner"} {
		if !slices.Contains(slices.Collect(maps.Values(s.structs)), known) {
			t.Fatalf("the survey has missed %s, and so may miss others", known)
		}
	}
	newest := format.Shipped.Newest().Number
	formattest.Pin(t, newest, "types.txt", lines(s.structs))
	formattest.Pin(t, newest, "names.txt", lines(s.names))
	formattest.Pin(t, newest, "decoders.txt", lines(s.decoders))
}

var (
	// forOthers matches the files whose output is for operators and their tools. The API has its own description.
	forOthers = regexp.MustCompile(`test/|/console/|/settlement/export|/bootstrap/spec`)
	// callOrFile matches a literal such as "shard/summary" or "owner.json".
	callOrFile = regexp.MustCompile(`^"[a-z-]+[./][a-z-]+"$`)
	takesField = regexp.MustCompile(`wire\.Reader\)\.(Uint|UpTo|Int|Within|Fixed|Millis|Bytes|Take|Count|Flags)$|wire\.ReadList$`)
	encoders   = regexp.MustCompile(`^(encoding/json|github.com/fxamacker/cbor/v2|prearm/.*)$`)
)

// A survey maps each thing that it finds to a name for the reader.
type survey struct {
	structs, names, decoders map[string]string
	seen                     map[types.Type]bool
	// carriers are the generic types that encode their type arguments, as a call does.
	carriers map[string]bool
}

func lines(found map[string]string) (lines []string) {
	for _, key := range slices.Sorted(maps.Keys(found)) {
		lines = append(lines, key+" # "+found[key])
	}
	return lines
}

func (s *survey) read(p source) {
	for _, f := range p.functions {
		s.noteDecoder(p, f)
	}
	for _, f := range slices.Repeat(p.functions, 2) { // twice, since a carrier may use one that is declared later
		encodes := false
		ast.Inspect(f, func(n ast.Node) bool {
			for _, encoded := range p.encodedBy(n) {
				s.describe(encoded)
				encodes = true
			}
			if expression, ok := n.(ast.Expr); ok && s.carriers[genericName(p.TypeOf(expression))] {
				encodes = true
			}
			return true
		})
		if encodes && f.Recv != nil {
			if receiver := genericName(p.TypeOf(f.Recv.List[0].Type)); receiver != "" {
				s.carriers[receiver] = true
			}
		}
	}
	for _, expression := range p.Types {
		if s.carriers[genericName(expression.Type)] {
			for argument := range types.Unalias(expression.Type).(*types.Named).TypeArgs().Types() {
				s.describe(argument)
			}
		}
	}
	for _, literal := range p.literals {
		if callOrFile.MatchString(literal) {
			s.names[literal] = p.name
		}
	}
}

// noteDecoder lists what a function takes from a wire.Reader. Of a core's, only those of an
// extract count: the rest are held by a recorded log, which does not mind how they are divided into functions.
func (s *survey) noteDecoder(p source, f *ast.FuncDecl) {
	var fields []string
	ast.Inspect(f, func(n ast.Node) bool {
		if call, callee := p.callee(n); callee != nil && takesField.MatchString(callee.FullName()) {
			fields = append(fields, fmt.Sprint(callee.Name(), "/", len(call.Args)))
		}
		return true
	})
	if len(fields) == 0 || p.core && !strings.Contains(f.Name.Name, "Extract") {
		return
	}
	layout := strings.Join(fields, " ")
	for s.decoders[layout] != "" {
		layout += "'" // another function has the same
	}
	s.decoders[layout] = p.name + "." + f.Name.Name
}

// describe returns a type's layout. It says only "struct" of a struct, which gets a line of its own.
func (s *survey) describe(t types.Type) string {
	t = types.Unalias(t)
	if named, ok := t.(*types.Named); ok && named.Obj().Pkg() != nil && !strings.HasPrefix(named.Obj().Pkg().Path(), "prearm/") {
		return named.String()
	}
	text := ""
	if method, _, _ := types.LookupFieldOrMethod(t, true, nil, "MarshalText"); method != nil {
		text = "text:"
	}
	switch u := t.Underlying().(type) {
	case *types.Pointer:
		return "*" + s.describe(u.Elem())
	case *types.Slice:
		return text + "[]" + s.describe(u.Elem())
	case *types.Array:
		return text + fmt.Sprintf("[%d]", u.Len()) + s.describe(u.Elem())
	case *types.Map:
		return text + "map[" + s.describe(u.Key()) + "]" + s.describe(u.Elem())
	case *types.Struct:
		s.describeStruct(t, u)
		return text + "struct"
	default:
		return text + u.String()
	}
}

func (s *survey) describeStruct(t types.Type, u *types.Struct) {
	if s.seen[t] {
		return
	}
	s.seen[t] = true
	var fields []string
	for i := range u.NumFields() {
		f := u.Field(i)
		tags := reflect.StructTag(u.Tag(i))
		name := f.Name()
		if f.Embedded() {
			name = "embedded"
		}
		if (f.Exported() || f.Embedded()) && tags.Get("json") != "-" {
			fields = append(fields, strings.TrimSpace(name+" "+s.describe(f.Type())+" "+tags.Get("json")+tags.Get("cbor")))
		}
	}
	layout := "{" + strings.Join(fields, "; ") + "}"
	name, _, _ := strings.Cut(types.TypeString(t, (*types.Package).Name), "[")
	if other, taken := s.structs[layout]; !taken || name < other {
		s.structs[layout] = name
	}
}

// A source is one package, type-checked.
type source struct {
	types.Info
	name      string
	core      bool
	functions []*ast.FuncDecl
	literals  []string
}

// callee returns the function that a node calls by name, or nil.
func (p source) callee(n ast.Node) (*ast.CallExpr, *types.Func) {
	call, ok := n.(*ast.CallExpr)
	if !ok {
		return nil, nil
	}
	name, _ := call.Fun.(*ast.Ident)
	if selector, ok := call.Fun.(*ast.SelectorExpr); ok {
		name = selector.Sel
	}
	callee, _ := p.Uses[name].(*types.Func)
	return call, callee
}

// encodedBy returns the types that a call passes as "any" to an encoder, or to a helper of ours.
func (p source) encodedBy(n ast.Node) (encoded []types.Type) {
	call, callee := p.callee(n)
	if callee == nil || callee.Pkg() == nil || !encoders.MatchString(callee.Pkg().Path()) || callee.Signature().Variadic() {
		return nil
	}
	for i, argument := range call.Args {
		if types.Identical(callee.Signature().Params().At(i).Type(), types.Universe.Lookup("any").Type()) {
			encoded = append(encoded, p.TypeOf(argument))
		}
	}
	return encoded
}

// genericName returns the name of the generic type that t is an instance of, or "".
func genericName(t types.Type) string {
	if named, ok := types.Unalias(t).(*types.Named); ok && named.TypeArgs() != nil {
		return named.Obj().Pkg().Path() + "." + named.Obj().Name()
	}
	return ""
}

// A listing is what go list says of a package.
type listing struct {
	ImportPath, Name, Dir, Export string
	GoFiles                       []string
	DepOnly                       bool
}

func load(t *testing.T, patterns ...string) (sources []source) {
	list := exec.CommandContext(t.Context(), "go", append([]string{"list", "-export", "-deps", "-json=ImportPath,Name,Dir,Export,GoFiles,DepOnly"}, patterns...)...)
	list.Dir = formattest.Root(t)
	out, err := list.Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	files := token.NewFileSet()
	exports := map[string]string{}
	config := types.Config{Importer: importer.ForCompiler(files, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })}
	for decoder := json.NewDecoder(bytes.NewReader(out)); decoder.More(); {
		var l listing
		if err := decoder.Decode(&l); err != nil {
			t.Fatal(err)
		}
		exports[l.ImportPath] = l.Export // a package is listed after those that it imports
		if !l.DepOnly {
			sources = append(sources, check(t, l, files, &config))
		}
	}
	return sources
}

func check(t *testing.T, l listing, files *token.FileSet, config *types.Config) source {
	p := source{name: l.Name, core: strings.Contains(l.ImportPath, "/core/"), Info: types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}}}
	var parsed []*ast.File
	for _, name := range l.GoFiles {
		file, err := parser.ParseFile(files, filepath.Join(l.Dir, name), nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		parsed = append(parsed, file)
		// Of the API's server, only the calls to the leader pass between nodes.
		if forOthers.MatchString(l.ImportPath+"/"+name) || l.Name == "apiserver" && name != "leadercall.go" {
			continue
		}
		ast.Inspect(file, func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.ImportSpec:
				return false
			case *ast.FuncDecl:
				p.functions = append(p.functions, n)
			case *ast.BasicLit:
				p.literals = append(p.literals, n.Value)
			}
			return true
		})
	}
	if _, err := config.Check(l.ImportPath, files, parsed, &p.Info); err != nil {
		t.Fatal(err)
	}
	return p
}
