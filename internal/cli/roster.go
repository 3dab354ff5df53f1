package cli

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"prearm/internal/sys/textfile"
	"prearm/protocol/checkin"
)

func deviceRevokeListCommand() *cobra.Command {
	var disown bool
	cmd := byAuthority(&cobra.Command{
		Use:   "revoke-list FILE",
		Short: "Shut out for good every device in a file from prearm device list",
		Args:  cobra.ExactArgs(1),
	}, func(s session, args []string) error {
		ids, err := readDeviceIDs(args[0])
		if err != nil {
			return err
		}
		if err := s.RevokeAll(s.ctx, ids, disown, s.bar("revoked", len(ids))); err != nil {
			return fmt.Errorf("%w; some may have been revoked, and repeating the command is harmless", err)
		}
		return s.show(map[string]any{"revoked": ids}, func(t table) { t.line("revoked %s", english.Plural(len(ids), "device", "")) })
	})
	// --disown frees a false device's share at once. It is off because a real home keeps its plan until its lease ends,
	// which would break promise 5. Turn it on only for devices that a thief enrolled. See journal/drills.md.
	cmd.Flags().BoolVar(&disown, "disown", false, "they were never yours: give their shares to others without waiting for their leases")
	return cmd
}

// readDeviceIDs returns the first word of each line that has one.
func readDeviceIDs(path string) ([]checkin.DeviceID, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	ids := []checkin.DeviceID{}
	for i, line := range strings.Split(string(text), "\n") {
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		var id checkin.DeviceID
		if id.UnmarshalText([]byte(words[0])) != nil {
			return nil, fmt.Errorf("%s:%d: %q is not a device's id, so nothing was changed: use lines from prearm device list", path, i+1, words[0])
		}
		ids = append(ids, id)
	}
	return ids, nil
}
