package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/api/client"
)

func alarmsCommand() *cobra.Command {
	var history int
	cmd := remote(&cobra.Command{Use: "alarms", Short: "List the alarms that stand now, or past ones"}, func(s session, _ []string) error {
		var alarms []api.Alarm
		var err error
		if history > 0 {
			alarms, err = s.AlarmHistory(s.ctx, history)
		} else {
			alarms, err = s.Alarms(s.ctx)
		}
		if err != nil {
			return err
		}
		return s.show(alarms, func(t table) {
			t.row("ALARM", "SEVERITY", "BEGAN", "ENDED", "ACKNOWLEDGED BY", "MESSAGE")
			for _, a := range alarms {
				t.row(alarmNumber(a), a.Severity, when(a.Began), when(a.Ended), cmp.Or(a.AcknowledgedBy, "-"), a.Message)
			}
			if history > 0 {
				t.line("\nthe cluster is looked at every 4 s, so a briefer alarm that nobody was shown may be missing")
			}
		})
	})
	cmd.Flags().IntVar(&history, "history", 0, "list the latest `N` that were recorded, ended or not")
	cmd.AddCommand(acknowledgeCommand())
	return cmd
}

func alarmNumber(a api.Alarm) string {
	if a.ID == 0 {
		return "-"
	}
	return fmt.Sprint(a.ID)
}

func acknowledgeCommand() *cobra.Command {
	return remote(&cobra.Command{
		Use: "acknowledge ALARM", Aliases: []string{"ack"}, Short: "Record that you have seen an alarm", Args: cobra.ExactArgs(1),
		ValidArgsFunction: suggest(func(ctx context.Context, c *client.Client) (numbers []string) {
			alarms, _ := c.Alarms(ctx) // no answer, no suggestions
			for _, a := range alarms {
				if a.ID != 0 && a.AcknowledgedBy == "" {
					numbers = append(numbers, cobra.CompletionWithDesc(alarmNumber(a), a.Message))
				}
			}
			return numbers
		}),
	}, func(s session, args []string) error {
		id, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil {
			return fmt.Errorf("%q is not an alarm's number: see prearm alarms", args[0])
		}
		if err := s.Acknowledge(s.ctx, id); err != nil {
			return err
		}
		return s.show(map[string]any{"acknowledged": id}, func(t table) { t.line("acknowledged alarm %d", id) })
	})
}

// escalate gives each notice that has stood too long the severity of its alarm.
func escalate(warnings []api.Warning, alarms []api.Alarm) {
	for i, w := range warnings {
		for _, a := range alarms {
			if w.Severity == api.Notice && a.Code == w.Code && a.Region == w.Region && a.Subject == w.Subject {
				warnings[i].Severity = a.Severity
			}
		}
	}
}
