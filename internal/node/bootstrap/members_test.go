package bootstrap

import (
	"errors"
	"math"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api"
	"prearm/api/client"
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
