package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/internal/sys/command"
)

// clockTrusted explains each value of a statement's Clock.
var clockTrusted = map[string]string{
	"measured":  "reports were matched to it by the live meter, and no wall clock was trusted",
	"recording": "the clock of an imported recording was trusted; with no live meter at all, see prearm clock trust",
	"wall":      "the wall clocks of the nodes and of the recording were trusted",
	"linked":    "the operator's link of cluster time to the trace was trusted",
}

var clockToTrust = map[string]string{
	api.TrustMeter: "the live meter's readings of the nodes' clocks",
	api.TrustWall:  "the wall clocks of the nodes and of the recording",
}

func clockCommand() *cobra.Command {
	return command.Group("clock", "Say how cluster time stands to the trace, where no live meter measured that", clockTrustCommand(), clockLinkCommand())
}

func clockTrustCommand() *cobra.Command {
	return byAuthority(&cobra.Command{
		Use:   "trust meter|wall",
		Short: "Say whether the cluster has a live meter",
		Long: `Say what matches reports to events. A cluster starts with meter: a live meter reads the
nodes' monotonic clocks, and no wall clock is believed.

A cluster that only imports recordings needs wall, or its reports stay unplaced. The nodes'
wall clocks and the recording's are then believed, and each statement says so. If one is
wrong by the time between two like dips, the wrong event is paid, and nothing can tell.`,
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		ValidArgs: []string{api.TrustMeter, api.TrustWall},
	}, func(s session, args []string) error {
		trust := api.ClockTrust{Trust: args[0]}
		if err := s.TrustClock(s.ctx, trust.Trust); err != nil {
			return err
		}
		return s.show(trust, func(t table) {
			t.line("from now on, settling matches reports to events by %s", clockToTrust[trust.Trust])
		})
	})
}

func clockLinkCommand() *cobra.Command {
	var (
		from, to timeFlag
		ahead    time.Duration
		link     api.ClockLink
	)
	cmd := byAuthority(&cobra.Command{
		Use:   "link --from TIME --to TIME --reason TEXT",
		Short: "State how far cluster time was from the trace in a period",
		Long: `State that cluster time, while it showed the times from --from to --to, was --ahead of the
trace. Use it if reports are unplaced because the meter never read the nodes' clocks, or a
restore lost its readings. Then settle again.

A link is followed only where the meter's readings leave a date open, and do not rule it
out. It replaces the links that it overlaps. A statement that rests on one says so.`,
	}, func(s session, _ []string) error {
		if from.IsZero() || to.IsZero() || link.Reason == "" {
			return errors.New("give the period, with --from and --to, and how you know, with --reason: it goes into the audit log")
		}
		link.From = from.Time
		link.To = to.Time
		link.Ahead = api.InSeconds(ahead)
		if err := s.LinkClock(s.ctx, link); err != nil {
			return err
		}
		return s.show(link, func(t table) { t.line("done: settle the events of that period again") })
	})
	cmd.Flags().Var(&from, "from", "the start of the period, as cluster time showed it")
	cmd.Flags().Var(&to, "to", "the end of the period, as cluster time showed it")
	cmd.Flags().DurationVar(&ahead, "ahead", 0, "how far cluster time was ahead, such as 20s or -1h (default 0: it was right)")
	// --remove takes a link back. It is off because the command is for making one. Turn it on if a link was wrong.
	// See journal/ties.md.
	cmd.Flags().BoolVar(&link.Remove, "remove", false, "only take away the period's links")
	cmd.Flags().StringVar(&link.Reason, "reason", "", "how you know, for the audit log")
	return cmd
}
