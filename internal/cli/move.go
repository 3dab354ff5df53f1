package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
)

func deviceMoveCommand() *cobra.Command {
	var list bool
	var wait time.Duration
	cmd := remote(&cobra.Command{
		Use:   "move NAME|ID REGION",
		Short: "Move a device to another region, with its key and its history",
		Long: `Move a device to another region, with its key and its history. It needs no new
credential. It first gives up its share, which takes a check-in, or a lease if it cannot
be reached. The move goes on if you stop waiting. To undo it, move the device back.
Tokens may move only so many in a day. For more, give --authority.`,
		Args:        cobra.ExactArgs(2),
		Annotations: map[string]string{usesAuthority: ifSet},
	}, func(s session, args []string) error {
		ids, err := s.deviceOrList(args[0], list)
		if err != nil {
			return err
		}
		if err := s.checkNoneRevoked(ids); err != nil {
			return err
		}
		if err := s.Move(s.ctx, ids, args[1]); err != nil {
			return err
		}
		ids = slices.Compact(slices.Sorted(slices.Values(ids)))
		ended, err := s.awaitMoves(ids, wait)
		if err != nil {
			return err
		}
		revoked, err := s.revokedOutside(args[1], ended)
		if err != nil {
			return err
		}
		moved, left := len(ended)-revoked, len(ids)-len(ended)
		return s.show(map[string]any{"moved": moved, "moving": left, "revoked": revoked}, func(t table) {
			if t.line("moved %s to %s", english.Plural(moved, "device", ""), args[1]); left > 0 {
				t.line("%d more will follow by themselves, once their plans or responses have ended", left)
			}
			if revoked > 0 {
				t.line("%s revoked meanwhile, and did not move", english.Plural(revoked, "was", "were"))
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

// checkNoneRevoked is for a list that takes several requests. The cluster would refuse only the one that has the device.
func (s session) checkNoneRevoked(ids []checkin.DeviceID) error {
	if len(ids) <= api.MaxMove {
		return nil
	}
	ids = slices.Sorted(slices.Values(ids))
	revoked, err := s.listDevices(client.DeviceFilter{State: "revoked"})
	for i := range revoked {
		if _, listed := slices.BinarySearch(ids, revoked[i].ID); listed {
			return fmt.Errorf("device %v was revoked for good, so none was moved: leave it out", revoked[i].ID)
		}
	}
	return err
}

// awaitMoves returns those of some devices whose moves have ended, once all have or the time is up.
func (s session) awaitMoves(ids []checkin.DeviceID, wait time.Duration) (map[checkin.DeviceID]bool, error) {
	tell := s.progress("moved %d of %d")
	for end := time.Now().Add(wait); ; {
		moves, err := s.Moves(s.ctx)
		ended := notMoving(moves, ids)
		if err != nil || len(ended) == len(ids) || time.Now().After(end) || !clock.Sleep(s.ctx, 250*time.Millisecond) {
			return ended, err
		}
		tell(len(ended), len(ids))
	}
}

func notMoving(moves []api.Move, ids []checkin.DeviceID) map[checkin.DeviceID]bool {
	still := make(map[checkin.DeviceID]bool, len(ids))
	for _, id := range ids {
		still[id] = true
	}
	for _, move := range moves {
		for _, id := range move.Devices {
			delete(still, id)
		}
	}
	return still
}

// revokedOutside counts those of some devices whose move to a region was ended by a revocation.
func (s session) revokedOutside(region string, ids map[checkin.DeviceID]bool) (n int, err error) {
	revoked, err := s.listDevices(client.DeviceFilter{State: "revoked"})
	for i := range revoked {
		if ids[revoked[i].ID] && revoked[i].Region != region {
			n++
		}
	}
	return n, err
}
