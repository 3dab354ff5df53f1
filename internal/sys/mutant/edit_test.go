package mutant

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnEditFollowsItsCode(t *testing.T) {
	edit := Edit{In: "meter:Meter.Low", Old: "hz < m.limit", New: "hz <= m.limit"}
	for name, c := range map[string]struct{ source, want string }{
		"as written": {
			"func (m *Meter) Low(hz int) bool { return hz < m.limit }",
			"return hz <= m.limit }",
		},
		"renamed and laid out anew": {
			"func (meter Meter) Low(reading int) bool {\n return reading < // strictly\n meter.limit\n}",
			"return reading <= meter.limit\n",
		},
		"after the same code in another function": {
			"func Low(hz int, m Meter) bool { return hz < m.limit }\nfunc (m Meter) Low(hz int) bool { return (hz < m.limit) }",
			"{ return hz < m.limit }\nfunc (m Meter) Low(hz int) bool { return (hz <= m.limit) }",
		},
		"with another field":    {"func (m Meter) Low(hz int) bool { return hz < m.floor }", "occurs 0 times"},
		"with another variable": {"func (m Meter) Low(hz, last int) bool { return last < m.limit }", "occurs 0 times"},
		"twice":                 {"func (m Meter) Low(hz int) bool { return hz < m.limit || hz < m.limit }", "occurs 2 times"},
		"in no such function":   {"func (m Meter) High(hz int) bool { return hz < m.limit }", "no such declaration"},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			path := writeSource(t, root, "meter", c.source)
			edited := sources{}
			err := edited.apply(root, edit)
			got := edited[path]
			if err != nil {
				got = err.Error()
			}
			if !strings.Contains(got, c.want) {
				t.Errorf("got %q, which lacks %q", got, c.want)
			}
		})
	}
}

func writeSource(t *testing.T, root, name, source string) string {
	path := filepath.Join(root, name, "any.go")
	if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("package "+name+"\n"+source), 0o600)); err != nil {
		t.Fatal(err)
	}
	return path
}
