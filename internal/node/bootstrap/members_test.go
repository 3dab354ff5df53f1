package bootstrap

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/sys/durable"
	"prearm/internal/sys/vfsdisk"
	"prearm/protocol/directory"
)

// Every true node refuses a directory that has been overtaken, so a thief is sent it too. That one may list the thief,
// and tell of a later theft. The thief must not keep the command from signing another.
func TestOneNodeCannotHideThatAChangeWasOvertaken(t *testing.T) {
	const nodes = 4
	for thief := range nodes {
		asked := 0
		err := committee{new(client.Client), make([]directory.Node, nodes)}.take(t.Context(), func(*client.Client) error {
			if asked++; asked-1 == thief {
				return &api.Problem{Status: http.StatusBadRequest}
			}
			return &api.Problem{Status: http.StatusConflict}
		}, nil)
		if problem, _ := errors.AsType[*api.Problem](err); problem == nil || problem.Status != http.StatusConflict {
			t.Errorf("with the thief in place %d, got %#v", thief, err)
		}
	}
}

// A thief may claim any skip, and the authority's clock may be behind the last serial.
func TestNoSkipLiftsAnOrdinaryChangeOverATheft(t *testing.T) {
	last := &directory.Directory{Serial: uint64(time.Now().Add(time.Hour).UnixMilli())}
	for _, skip := range []uint64{0, 100, 1 << 40, math.MaxUint64} {
		if got := (head{last, skip}).next(nil).Serial; got <= last.Serial || got >= overriding(last) {
			t.Errorf("with a skip of %d, directory %d follows %d, where a theft gets %d", skip, got, last.Serial, overriding(last))
		}
	}
}

// A node is stolen a minute after the founding. A minute later, a backup from before that is restored.
func TestARestoreFromBeforeATheftDisplacesItsDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		founded := &directory.Directory{Serial: overriding(new(directory.Directory))}
		time.Sleep(time.Minute)
		theft := overriding(founded)
		time.Sleep(time.Minute)
		if restored := overriding(founded); restored <= theft {
			t.Errorf("homes that hold directory %d refuse the restored cluster's %d", theft, restored)
		}
	})
}

func TestANewcomersFolderMayBeOneThatAnInterruptedTryBegan(t *testing.T) {
	for _, c := range []struct {
		name  string
		files []string
		want  string
	}{
		{"e", nil, "<nil>"},
		{"e", []string{"identity.json.new"}, "<nil>"},
		{"e", []string{"identity.json"}, "the node has been added"},
		{"e", []string{"identity.json", "data"}, "may hold a cluster's only keys"},
		{"operator", nil, "choose another name"},
	} {
		disk := vfs.NewMem()
		err := disk.MkdirAll("/out/e", 0o700)
		for _, file := range c.files {
			err = errors.Join(err, durable.Replace(vfsdisk.Of(disk), "/out/e/"+file))
		}
		if err != nil {
			t.Fatal(err)
		}
		if err := CheckNewcomer(disk, "/out", c.name); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s, with %q: got %v, want %q", c.name, c.files, err, c.want)
		}
	}
}

// One backup is restored by a clock that is a day fast, and then by a true one, with the authority that the first restore wrote.
func TestARestoreDisplacesTheOneThatWroteItsAuthority(t *testing.T) {
	spec, err := parseSpec([]byte(sampleSpec))
	if err != nil {
		t.Fatal(err)
	}
	var authority Authority
	var backup *fleet.Config
	restoreAfter := func(shown time.Duration) (serial uint64) {
		synctest.Test(t, func(t *testing.T) { // each begins at the same time
			var err error
			if backup == nil {
				backup, err = spec.config("token", time.Now())
				if err == nil {
					authority, err = newAuthority()
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(shown)
			disk, config := vfs.NewMem(), *backup
			err = founding{disk, "/out", authority, &config, "token"}.write(func(founding, topology.Node) error { return nil })
			if err != nil {
				t.Fatal(err)
			}
			if authority, err = LoadAuthority(disk, AuthorityPath("/out")); err != nil {
				t.Fatal(err)
			}
			signed, err := config.Keys.OpenDirectory()
			if err != nil {
				t.Fatal(err)
			}
			serial = signed.Serial
		})
		return serial
	}
	first := restoreAfter(24 * time.Hour)
	synctest.Test(t, func(*testing.T) {
		for range 10 { // thefts are declared to the first, by a true clock
			first = overriding(&directory.Directory{Serial: first})
		}
	})
	if second := restoreAfter(time.Hour); second <= first {
		t.Errorf("homes that hold directory %d refuse the second restore's %d", first, second)
	}
}
