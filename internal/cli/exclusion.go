package cli

import (
	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/internal/sys/command"
)

func deviceExcludeCommand() *cobra.Command {
	var (
		event  uint64
		reason string
	)
	cmd := onDevice(&cobra.Command{
		Use:   "exclude NAME|ID --event EVENT --reason TEXT",
		Short: "Leave a device out of an event's statement, as a new revision",
	}, func(s session, d api.Device) error {
		return s.showStatement(s.Exclude(s.ctx, event, d.ID, reason))
	})
	cmd.Flags().Uint64Var(&event, "event", 0, "the event's number")
	cmd.Flags().StringVar(&reason, "reason", "", "why, for the device's record and the audit log")
	return command.MustGive(command.MustGive(cmd, "event"), "reason")
}

func deviceIncludeCommand() *cobra.Command {
	var event uint64
	cmd := onDevice(&cobra.Command{
		Use:   "include NAME|ID --event EVENT",
		Short: "Put a device back into an event's statement, as a new revision",
	}, func(s session, d api.Device) error {
		return s.showStatement(s.Include(s.ctx, event, d.ID))
	})
	cmd.Flags().Uint64Var(&event, "event", 0, "the event's number")
	return command.MustGive(cmd, "event")
}

func (s session) showStatement(statement api.Statement, err error) error {
	if err != nil {
		return err
	}
	return s.show(statement, func(t table) { printStatement(t, statement) })
}
