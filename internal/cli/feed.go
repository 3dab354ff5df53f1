package cli

import (
	"encoding/json"
	"fmt"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"prearm/api"
)

// namedInFeed is how many of an item's devices a line of text names.
const namedInFeed = 4

func feedCommand() *cobra.Command {
	var after string
	var follow bool
	cmd := remote(&cobra.Command{
		Use:   "feed",
		Short: "Print the events, statements, alarms and changes of devices, in order",
		Long: `Print the events, statements, alarms and changes of devices, oldest first and one to a line.

Each line begins with its cursor. Give the last one to --after, at any node, and the feed goes on with no gap and no repeat.
If a restore has forgotten that item, or it is too old, the command fails and says so. With --json each line is an object.`,
	}, func(s session, _ []string) error {
		if follow {
			err := s.FollowFeed(s.ctx, after, s.printItem, func(err error) { fmt.Fprintf(s.err, "waiting for the cluster: %v\n", err) })
			if s.ctx.Err() != nil {
				return nil
			}
			return err
		}
		for {
			page, err := s.Feed(s.ctx, after, 0)
			if err == nil && after == api.FeedNow {
				return s.show(page, func(t table) { t.line("%s", page.Next) })
			}
			for i := 0; i < len(page.Items) && err == nil; i++ {
				err = s.printItem(page.Items[i])
			}
			if after = page.Next; err != nil || len(page.Items) == 0 {
				return err
			}
		}
	})
	cmd.Flags().StringVar(&after, "after", "", "begin after this `CURSOR`. With now, begin at the end, or without --follow print its cursor")
	cmd.Flags().BoolVar(&follow, "follow", false, "keep running, and print items as they come")
	return cmd
}

func (s session) printItem(item api.FeedItem) error {
	if s.json {
		return json.NewEncoder(s.out).Encode(item)
	}
	_, err := fmt.Fprintf(s.out, "%-16s  %s  %-19s  %s\n", item.Cursor, when(item.Time), item.Type, describeItem(item))
	return err
}

func describeItem(item api.FeedItem) string {
	switch {
	case item.Event != nil:
		return fmt.Sprintf("event %d, from %s", item.Event.ID, when(item.Event.Start))
	case item.Statement != nil && item.Statement.Revision == 0:
		return fmt.Sprintf("event %d", item.Statement.Event)
	case item.Statement != nil:
		return fmt.Sprintf("event %d, revision %d", item.Statement.Event, item.Statement.Revision)
	case item.Alarm != nil:
		return fmt.Sprintf("alarm %d, %s: %s", item.Alarm.ID, item.Alarm.Severity, item.Alarm.Message)
	case item.Gap != nil:
		return fmt.Sprintf("a restore or an accepted loss has forgotten what happened from %s to %s", when(item.Gap.From), when(item.Gap.To))
	case item.Devices == nil:
		return "-"
	}
	text := fmt.Sprint(item.Devices)
	if n := len(item.Devices); n > namedInFeed {
		text = english.Plural(n, "device", "")
	}
	if item.Region != "" {
		text += " to " + item.Region
	}
	return text
}
