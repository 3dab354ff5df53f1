package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/protocol/checkin"
)

func deviceSuspectsCommand() *cobra.Command {
	return remote(&cobra.Command{Use: "suspects", Short: "List the devices that have lately broken a bound, or are suspended"}, func(s session, _ []string) error {
		devices, err := s.Suspects(s.ctx)
		if err != nil {
			return err
		}
		return s.show(devices, func(t table) {
			for _, d := range devices {
				t.row(d.ID, d.Name, d.Region, d.State, strings.Join(d.Breaches, ","))
			}
		})
	})
}

func deviceSuspendCommand() *cobra.Command {
	return onDevice(&cobra.Command{Use: "suspend NAME|ID", Short: "Give a device no share until it is resumed"}, func(s session, d api.Device) error {
		if err := s.Suspend(s.ctx, d.ID); err != nil {
			return err
		}
		return s.show(map[string]any{"suspended": d.ID}, func(t table) {
			t.line("suspended %s (%v); it gives up its share at its next check-in, and its reports are still saved", d.Name, d.ID)
		})
	})
}

func deviceResumeCommand() *cobra.Command {
	return onDevice(&cobra.Command{Use: "resume NAME|ID", Short: "Bring a suspended device back"}, func(s session, d api.Device) error {
		if err := s.Resume(s.ctx, d.ID); err != nil {
			return err
		}
		return s.show(map[string]any{"resumed": d.ID}, func(t table) { t.line("resumed %s (%v)", d.Name, d.ID) })
	})
}

func deviceResumeAllCommand() *cobra.Command {
	return remote(&cobra.Command{Use: "resume-all", Short: "Bring every suspended device back"}, func(s session, _ []string) error {
		if err := s.ResumeAll(s.ctx); err != nil {
			return err
		}
		return s.show(map[string]any{"resumed": "all"}, func(t table) { t.line("resumed every suspended device") })
	})
}

func deviceBarCommand() *cobra.Command {
	return onDeviceID(&cobra.Command{Use: "bar ID", Short: "Keep a device's check-ins from its shard, which they halt"}, func(s session, id checkin.DeviceID) error {
		if err := s.Bar(s.ctx, id); err != nil {
			return err
		}
		return s.show(map[string]any{"barred": id}, func(t table) { t.line("barred %v; it keeps its reports until it is let in again", id) })
	})
}

func deviceUnbarCommand() *cobra.Command {
	return onDeviceID(&cobra.Command{Use: "unbar ID", Short: "Let a barred device check in again"}, func(s session, id checkin.DeviceID) error {
		if err := s.Unbar(s.ctx, id); err != nil {
			return err
		}
		return s.show(map[string]any{"unbarred": id}, func(t table) { t.line("%v may check in again", id) })
	})
}

// onDeviceID makes a command that needs the authority, and takes a device's id. It cannot take a name,
// since the shard that would look one up may be halted.
func onDeviceID(cmd *cobra.Command, run func(session, checkin.DeviceID) error) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	return byAuthority(cmd, func(s session, args []string) error {
		var id checkin.DeviceID
		if err := id.UnmarshalText([]byte(args[0])); err != nil {
			return err
		}
		return run(s, id)
	})
}
