package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"prearm/internal/api"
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
