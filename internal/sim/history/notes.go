package history

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"prearm/protocol/unit"
)

// Notes are a record's columns for what was assumed, was not measured, or came after the release, and its caveats.
type Notes struct {
	Given, CutShort, Unsettled bool
	Assumed, WayBackEnergy     unit.Millijoules
	Unmeasured, WayBack        time.Duration
}

func notesName(event int) string { return fmt.Sprintf("notes-%03d.bin", event) }

func writeNotes(folder Folder, event int, rows []Row) error {
	return writeTable(folder, notesName(event), rows, func(r Row, cells []uint64) []uint64 {
		n := &r.Notes
		return append(cells, r.Device, uint64(r.Baseline), uint64(flag(n.Given)), uint64(flag(n.CutShort)), uint64(flag(n.Unsettled)),
			uint64(n.Assumed), uint64(n.WayBackEnergy), uint64(n.Unmeasured), uint64(n.WayBack))
	})
}

// readNotes gives an event's rows their baselines and notes, if the history has any.
func readNotes(folder Folder, event int, rows []Row) error {
	noted, err := readTable(folder, notesName(event), 9, func(c []uint64) Row {
		return Row{Device: c[0], Baseline: unit.Watts(c[1]), Notes: Notes{
			Given: c[2] != 0, CutShort: c[3] != 0, Unsettled: c[4] != 0,
			Assumed: unit.Millijoules(c[5]), WayBackEnergy: unit.Millijoules(c[6]), Unmeasured: time.Duration(c[7]), WayBack: time.Duration(c[8]),
		}}
	})
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !slices.EqualFunc(rows, noted, func(a, b Row) bool { return a.Device == b.Device }):
		return fmt.Errorf("%s does not have the devices of %s, in their order", notesName(event), statementName(event))
	}
	for i, n := range noted {
		rows[i].Baseline, rows[i].Notes = n.Baseline, n.Notes
	}
	return nil
}
