package core

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const prefix = "prearm/"

// cores are pure, and so is every package of ours that they import.
var cores = []string{
	"device", "battery", "api/topology",
	"internal/core/fleet", "internal/core/health", "internal/core/reserve", "internal/core/settlement", "internal/core/shard", "internal/core/storm",
	"internal/core/measured", "internal/core/room", "internal/core/tally",
}

// harmless are the other packages that a core may import. Think before adding one.
var harmless = strings.Fields(`bufio bytes cmp compress/gzip crypto/ed25519 crypto/sha256 crypto/subtle encoding/base64
	encoding/binary encoding/csv encoding/hex encoding/json errors hash/crc32 io iter maps math math/bits net/netip
	reflect regexp slices sort strconv strings unicode unicode/utf8 github.com/parquet-go/parquet-go
	github.com/fxamacker/cbor/v2 github.com/klauspost/compress/gzip`)

// mixed packages may be imported, but not for the names that match.
var mixed = map[string]func(name string) bool{
	"time":         matches(`Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTicker|NewTimer|Local|LoadLocation`),
	"fmt":          matches(`Print.*|Scan.*`),
	"math/rand/v2": allBut(`New|NewPCG|PCG|Rand`),
	prefix + "api": matches(`NewSecret`),
	"net":          allBut(`SplitHostPort|JoinHostPort|ParseIP`),
}

func matches(pattern string) func(string) bool {
	return regexp.MustCompile("^(" + pattern + ")$").MatchString
}

func allBut(pattern string) func(string) bool {
	allowed := matches(pattern)
	return func(name string) bool { return !allowed(name) }
}

// inspect returns what is impure in a file, and the packages of ours that it imports.
func inspect(name string, source any) (faults, ours []string, err error) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, name, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, nil, err
	}
	fault := func(n ast.Node, what string) {
		faults = append(faults, fmt.Sprintf("%v: %s", files.Position(n.Pos()), what))
	}

	forbidden := map[string]func(string) bool{}
	for _, spec := range file.Imports {
		imported := strings.Trim(spec.Path.Value, `"`)
		switch own, isOurs := strings.CutPrefix(imported, prefix); {
		case mixed[imported] != nil && spec.Name == nil:
			forbidden[path.Base(strings.TrimSuffix(imported, "/v2"))] = mixed[imported]
		case isOurs:
			ours = append(ours, own)
		case !slices.Contains(harmless, imported):
			fault(spec, "imports "+imported)
		}
	}
	for node := range ast.Preorder(file) {
		switch n := node.(type) {
		case *ast.GoStmt:
			fault(n, "starts a goroutine")
		case *ast.ChanType:
			fault(n, "has a channel")
		case *ast.SelectorExpr:
			if pkg, ok := n.X.(*ast.Ident); ok && forbidden[pkg.Name] != nil && forbidden[pkg.Name](n.Sel.Name) {
				fault(n, "uses "+pkg.Name+"."+n.Sel.Name)
			}
		}
	}
	return faults, ours, nil
}

func TestCoresArePure(t *testing.T) {
	queue := slices.Clone(cores)
	for i := 0; i < len(queue); i++ {
		names, _ := filepath.Glob(filepath.Join("../..", queue[i], "*.go"))
		if len(names) == 0 {
			t.Errorf("there is no package %s", queue[i])
		}
		for _, name := range slices.DeleteFunc(names, matches(`.*_test\.go`)) {
			faults, ours, err := inspect(name, nil)
			if err != nil {
				t.Fatal(err)
			}
			for _, fault := range faults {
				t.Errorf("%s; do that in a shell, and pass the result in", fault)
			}
			for _, own := range ours {
				if !slices.Contains(queue, own) {
					queue = append(queue, own)
				}
			}
		}
	}
}

func TestImpurityIsNoticed(t *testing.T) {
	for _, source := range []string{
		`import "os"`,
		`import "crypto/rand"`,
		`import clock "time"`,
		`import "time"; var now = time.Now`,
		`import "math/rand/v2"; var n = rand.IntN(6)`,
		`import "net"; var dial = net.Dial`,
		`func f() { go f() }`,
		`var c chan int`,
	} {
		if faults, _, err := inspect("planted.go", "package planted; "+source); err != nil || len(faults) != 1 {
			t.Errorf("%s: got %q and %v, want one fault", source, faults, err)
		}
	}
}
