package virtual

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/depth"
)

// The cluster goes on from two disks, and adds a node. It then goes on from older copies of those, which know nothing of that.
func TestASecondLossRepeatsNothingThatWasSignedAfterAFirstThatItNeverHeardOf(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	var older [2]*vfs.MemFS
	copyDisks := func(o *operator) error {
		for i, m := range o.machines[3:] {
			older[i] = m.image(m.disk, 0)
		}
		return nil
	}
	useCopies := func(o *operator) error {
		for i, m := range o.machines[3:] {
			m.disk = older[i]
		}
		return nil
	}
	var made [2]bootstrap.Change
	add := func(change *bootstrap.Change) chore {
		return func(o *operator) (err error) {
			*change, err = o.authority.Admit(o.ctx, o.client, api.JoinRequest{Site: site(5)}, vfs.NewCrashableMem(), folder)
			return err
		}
	}
	s := parsed(t, `{name: two-losses, duration: 200s, contract: {lease: 12s}, regions: [{name: north, devices: 20, mw: 0.01}]}`)
	play(t, s, powerLoss,
		at(5*time.Second), on(kill, 3, 4), copyDisks, on(destroy, 0, 1, 2), on(start, allFive...),
		at(15*time.Second), acceptLoss, at(30*time.Second), add(&made[0]),
		at(110*time.Second), on(kill, 3, 4), useCopies, on(destroy, 0, 1, 2), on(start, allFive...),
		at(120*time.Second), acceptLoss, at(140*time.Second), add(&made[1]))
	first, second := made[0], made[1]
	if first.Added == nil || second.Added == nil || first.Added.ID != second.Added.ID {
		t.Fatalf("the two nodes were to have one id: %+v", made)
	}
	if second.Serial <= first.Serial || second.Added.Key == first.Added.Key {
		t.Errorf("directory %d lists the key %v, after directory %d listed %v", second.Serial, second.Added.Key, first.Serial, first.Added.Key)
	}
}
