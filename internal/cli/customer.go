package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/command"
)

func customerCommand() *cobra.Command {
	group := command.Group("customer", "Move, remove and return customers, under your own ids",
		onCustomer("show ID", "List a customer's devices", nil),
		onCustomer("move ID REGION", "Move a customer's devices to another region", func(s session, args []string) error { return s.MoveCustomer(s.ctx, args[0], args[1]) }),
		onCustomer("remove ID", "Give a customer's devices no share and no fallback, until they return", func(s session, args []string) error { return s.RemoveCustomer(s.ctx, args[0]) }),
		onCustomer("return ID", "Put a removed customer's devices back in service", func(s session, args []string) error { return s.ReturnCustomer(s.ctx, args[0]) }),
		customerUndoCommand())
	group.Long = `Move, remove and return customers, under your own ids.

A customer's devices are those that were enrolled with the id as their name, or with the id,
a slash and any text: c-1001/battery and c-1001/heater. Give a whole name to change only that one.`
	return group
}

// onCustomer makes a command that changes a customer, if change is not nil, and then shows how its devices stand.
func onCustomer(use, short string, change func(session, []string) error) *cobra.Command {
	return remote(&cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(strings.Count(use, " "))}, func(s session, args []string) error {
		if args[0] == "" {
			return errors.New("the customer's id is empty: give it as it was enrolled")
		}
		if change != nil {
			if err := change(s, args); err != nil {
				return err
			}
		}
		c, err := s.Customer(s.ctx, args[0])
		if err != nil {
			return err
		}
		return s.show(c, func(t table) {
			t.row("ID", "NAME", "KIND", "RATING W", "REGION", "STATE", "TAGS")
			for _, d := range c.Devices {
				if d.MovingTo != "" {
					d.Region += ", moving to " + d.MovingTo
				}
				t.row(d.ID, d.Name, d.Kind, int64(d.Rating), d.Region, d.State, cmp.Or(strings.Join(d.Tags, " "), "-"))
			}
		})
	})
}

func customerUndoCommand() *cobra.Command {
	var since timeFlag
	cmd := &cobra.Command{
		Use:   "undo TOKEN... --since TIME",
		Short: "Undo the moves, removals and returns that a stolen token made",
		Long: `Undo the moves, removals and returns that some tokens have made since a time. Revoke the tokens first.

Each device goes back to where the audit log had it before. One that somebody else has changed since stays as it is.
What a token's rightful user did in that time is undone too. Running it again is harmless.`,
		Args: cobra.MinimumNArgs(1),
	}
	cmd.Flags().Var(&since, "since", "a time that is certainly before the theft")
	return command.MustGive(byAuthority(cmd, func(s session, tokens []string) error {
		undone, err := bootstrap.UndoCustomers(s.ctx, s.Client, tokens, since.Time)
		if err != nil {
			return err
		}
		return s.show(undone, func(t table) {
			t.line("returned %s, removed %d again, and began to move %d back", english.Plural(undone.Returned, "device", ""), undone.Removed, undone.Moved)
		})
	}), "since")
}

func (s session) removeAgain(audit []api.AuditEntry) error {
	done, err := bootstrap.RepeatRemovals(s.ctx, s.Client, audit)
	if err != nil {
		return fmt.Errorf("replaying the removals: %w; run this again", err)
	}
	if done.Removed+done.Returned > 0 {
		fmt.Fprintf(s.err, "Removed %s again, and returned %d.\n", english.Plural(done.Removed, "device", ""), done.Returned)
	}
	if done.Forgotten != nil {
		fmt.Fprintf(s.err, "These devices were removed, and their enrolment is forgotten too. If you enrol them again, then run this again: %v\n", done.Forgotten)
	}
	return nil
}
