package virtual

import (
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

// Every home is told that its report is saved, and keeps it on flash as a receipt. The cluster is then restored
// from an older backup, or goes on from two disks that were away.
func TestReportsThatHomesStillHoldAreSavedAgainAfterADisaster(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for name, chores := range map[string][]chore{
		"restore": {at(8 * time.Second), backUp, at(30 * time.Second), on(destroy, allFive...), restore, on(start, allFive...)},
		"restore-twice": {
			at(8 * time.Second), backUp, at(12 * time.Second), on(destroy, allFive...), restore, on(start, allFive...),
			at(40 * time.Second), on(destroy, allFive...), restore, on(start, allFive...),
		},
		"accepted-loss": {
			at(8 * time.Second), on(kill, 3, 4),
			at(30 * time.Second), on(destroy, 0, 1, 2), on(start, allFive...), pass(5 * time.Second), acceptLoss,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := upkeep("receipts-" + name)
			s.Duration = 110 * time.Second
			o := play(t, s, powerLoss, chores...)
			o.demand(t, o.Promises.Saved.Broken == 0, "%d reports that were called saved are on no three disks", o.Promises.Saved.Broken)
		})
	}
}

// Homes come back with old disks while the cluster is being restored, so they do not name their last versions.
func TestARestoreGrantsNoVersionAgainToAHomeWithAnOldDisk(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := parsed(t, `{name: restore-and-old-disks, duration: 60s, contract: {lease: 12s}, regions: [{name: north, devices: 100, mw: 0.06}],
  faults: [{at: 31s, do: rollback_devices, age: 25s, share: 0.2}]}`)
	o := play(t, s, powerLoss,
		at(2*time.Second), backUp, at(30*time.Second), on(destroy, allFive...), at(33*time.Second), restore, on(start, allFive...))
	o.demand(t, o.Promises.Version.Broken == 0, "%d times a version went back: %v", o.Promises.Version.Broken, o.Promises.Version.Examples)
}
