package cli

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"prearm/internal/node/bootstrap"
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

	o.writes("safe", o.reads(bootstrap.AuthorityPath(".")))
	o.ok(os.Symlink("safe", "link"))
	o.types("audit copy audit", command.ExitOK)
	o.types("restore daily --authority safe --out restored", command.ExitOK)
	o.types("restore daily --authority safe --out tickets --tickets", command.ExitOK)
	for pattern, what := range map[string]string{
		bootstrap.AuthorityPath("."): "authority", "safe": "authority", "link": "authority", bootstrap.ProfilePath("."): "a profile", "audit": "the audit log",
		"restored/*/identity.json": "a node's identity", "tickets/*/ticket.json": "a node's ticket",
		"restored/*/data/fleet-config.json": "a node's data", "restored/*/data/archive/MANIFEST*": "a node's data",
	} {
		paths, _ := filepath.Glob(pattern)
		if len(paths) == 0 {
			t.Fatalf("there is no %s", pattern)
		}
		before := o.reads(paths[0])
		for _, writer := range []string{"backup ", "device enroll homes.csv --out ", "settle 1 --csv "} {
			o.types(writer+paths[0], command.ExitFailed, what, "nothing was written")
		}
		if keeps(paths[0]); o.reads(paths[0]) != before {
			t.Errorf("%s has changed", paths[0])
		}
	}
}
