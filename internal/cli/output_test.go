package cli

import (
	"path/filepath"
	"slices"
	"testing"

	"prearm/internal/sys/command"
)

func TestNoCommandLosesTheFileThatItWritesOver(t *testing.T) {
	o := newOperator(t)
	keeps := func(name string, want ...string) {
		t.Helper()
		paths, err := filepath.Glob(name + ".*")
		o.ok(err)
		var got []string
		for _, path := range paths {
			got = append(got, o.reads(path))
		}
		slices.Sort(got)
		slices.Sort(want)
		if !slices.Equal(got, want) {
			t.Errorf("%v are not the %d earlier files of %s", paths, len(want), name)
		}
	}
	var credentials, backups []string
	for _, name := range []string{"a", "b", "c"} {
		o.writesDevices("homes.csv", "name,region,kind,rating_w\n"+name+",north,battery,5000\n")
		for range 2 { // the same bytes need no copy; they differ only if the gateways were divided again meanwhile
			o.types("device enroll homes.csv --out keys", command.ExitOK)
			credentials = slices.Compact(append(credentials, o.reads("keys")))
			keeps("keys", slices.Clone(credentials[:len(credentials)-1])...)
		}
		o.types("backup daily", command.ExitOK)
		keeps("daily", backups...)
		backups = append(backups, o.reads("daily"))
	}
}
