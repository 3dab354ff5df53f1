package cli

import (
	"fmt"
	"time"

	"prearm/api"

	"github.com/spf13/cobra"
)

func historyCommand() *cobra.Command {
	var region string
	cmd := overPeriod(&cobra.Command{Use: "history", Short: "List the reserve, the offer and the frequency, for any period of the last 90 days"}, func(s session, from, to time.Time) error {
		history, err := s.History(s.ctx, region, from, to)
		if err != nil {
			return err
		}
		lowest := make(map[string]string)
		for _, f := range history.Frequency {
			lowest[when(f.From)] = fmt.Sprintf("%.3f", f.Lowest)
		}
		return s.show(history, func(t table) {
			t.row("FROM", "SOLD MW", "MEAN ARMED", "LOWEST ARMED", "MEAN OFFER", "LOWEST HZ")
			for _, r := range history.Reserve {
				t.row(when(r.From), megawatts(r.Share), megawatts(r.Armed), megawatts(r.ArmedLowest), megawatts(r.Offered), lowest[when(r.From)])
			}
			for _, gap := range history.Gaps {
				t.line("not known for %.0f s between %s and %s, which is in no figure", gap.Unknown, when(gap.From), when(gap.To))
			}
		})
	})
	cmd.Flags().StringVar(&region, "region", "", "only this region")
	return cmd
}

func timeZoneCommand() *cobra.Command {
	return remote(&cobra.Command{
		Use: "time-zone NAME", Short: "Set the market's time zone, such as Europe/Stockholm, for the console, auction results and months", Args: cobra.ExactArgs(1),
	}, func(s session, args []string) error {
		if err := s.SetTimeZone(s.ctx, args[0]); err != nil {
			return err
		}
		return s.show(api.TimeZone{Name: args[0]}, func(t table) { t.line("the market's time zone is %s", args[0]) })
	})
}
