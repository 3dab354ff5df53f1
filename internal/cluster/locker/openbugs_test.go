package locker

import (
	"testing"
	"time"

	"prearm/internal/sys/known"
)

// A logout may empty /dev/shm.
func TestNotesAreWrittenAnewIfTheirFileIsDeleted(t *testing.T) {
	if known.Bug(t, "P3610", `its note is "", and not "second"`) {
		return
	}
	inRig(t, func(r *rig) {
		r.keep("first")
		if err := r.configs[1].Memory.Remove("notes"); err != nil {
			r.t.Fatal(err)
		}
		time.Sleep(time.Minute)
		r.keep("second")
		r.comesBackWith("second")
	})
}
