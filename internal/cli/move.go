package cli

import (
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
)

func deviceMoveCommand() *cobra.Command {
	var list bool
	var wait time.Duration
	cmd := byAuthority(&cobra.Command{
		Use:   "move NAME|ID REGION",
		Short: "Move a device to another region, with its key and its history",
		Long: `Move a device to another region, with its key and its history. It needs no new
credential. It first gives up its share, which takes a check-in, or a lease if it cannot
be reached. The move goes on if you stop waiting. To undo it, move the device back.`,
		Args: cobra.ExactArgs(2),
	}, func(s session, args []string) error {
		ids, err := s.deviceOrList(args[0], list)
		if err != nil {
			return err
		}
		if err := s.Move(s.ctx, ids, args[1]); err != nil {
			return err
		}
		left, err := s.awaitMoves(ids, wait)
		if err != nil {
			return err
		}
		return s.show(map[string]any{"moved": len(ids) - left, "moving": left}, func(t table) {
			if t.line("moved %s to %s", english.Plural(len(ids)-left, "device", ""), args[1]); left > 0 {
				t.line("%d more will follow by themselves, once their plans or responses have ended", left)
			}
		})
	})
	cmd.Flags().BoolVar(&list, "list", false, "the first argument is a file from prearm device list")
	cmd.Flags().DurationVar(&wait, "wait", time.Minute, "how long to wait for the devices to arrive")
	return cmd
}

// deviceOrList returns the id of the device that an argument names, or the ids in the file that it names.
func (s session) deviceOrList(arg string, list bool) ([]checkin.DeviceID, error) {
	if list {
		return readDeviceIDs(arg)
	}
	d, err := s.findDevice(arg, "")
	return []checkin.DeviceID{d.ID}, err
}

// awaitMoves returns how many of some devices are still on their way, once none is or the time is up.
func (s session) awaitMoves(ids []checkin.DeviceID, wait time.Duration) (int, error) {
	ids = slices.Sorted(slices.Values(ids))
	tell := s.progress("moved %d of %d")
	for end := time.Now().Add(wait); ; {
		moves, err := s.Moves(s.ctx)
		left := countMoving(moves, ids)
		if err != nil || left == 0 || time.Now().After(end) || !clock.Sleep(s.ctx, 250*time.Millisecond) {
			return left, err
		}
		tell(len(ids)-left, len(ids))
	}
}

func countMoving(moves []api.Move, sorted []checkin.DeviceID) (n int) {
	for _, move := range moves {
		for _, id := range move.Devices {
			if _, found := slices.BinarySearch(sorted, id); found {
				n++
			}
		}
	}
	return n
}
