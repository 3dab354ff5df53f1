package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/core/roster"
)

const rosterPage = 10_000

func deviceListCommand() *cobra.Command {
	var since timeFlag
	var filter client.DeviceFilter
	cmd := remote(&cobra.Command{
		Use:   "list [TEXT]",
		Short: "List the devices, or those with some text in their name, id, tags or program",
		Long: `List the devices, or those with some text in their name, id, tags or program. Each line has a
device's id, name, region and state, when it was enrolled, why it offers nothing, its program and its tags.`,
		Args: cobra.MaximumNArgs(1),
	}, func(s session, args []string) error {
		filter.Search, filter.EnrolledSince = strings.Join(args, ""), since.Time
		devices, err := s.listDevices(filter)
		if err != nil {
			return err
		}
		return s.show(devices, func(t table) {
			for _, d := range devices {
				t.row(d.ID, cmp.Or(d.Name, "-"), d.Region, d.State, when(d.Enrolled), cmp.Or(d.Cause, "-"), cmp.Or(d.Program, "-"), cmp.Or(strings.Join(d.Tags, " "), "-"))
			}
		})
	})
	flags := cmd.Flags()
	flags.Var(&since, "enrolled-since", "leave out the devices enrolled before this time")
	flags.StringVar(&filter.Region, "region", "", "only the devices of this region")
	flags.StringVar(&filter.State, "state", "", "only those in this state, such as armed or fallback")
	flags.StringVar(&filter.Cause, "cause", "", "only those that offer nothing for this cause, such as opted_out")
	flags.BoolVar(&filter.Unproved, "unproved", false, "only those whose last reports could not be proved, and so are not saved")
	flags.IntVar(&filter.Limit, "limit", 0, "list one page of at most `N`, and say how to get the next")
	flags.StringVar(&filter.After, "after", "", "start where the last page said")
	for flag, names := range map[string][]string{"state": roster.StateNames[1:], "cause": roster.CauseNames[1:]} {
		cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(names, cobra.ShellCompDirectiveNoFileComp)))
	}
	return cmd
}

// listDevices returns one page or, if the filter has no limit, every page.
func (s session) listDevices(filter client.DeviceFilter) ([]api.Device, error) {
	onePage := filter.Limit != 0
	filter.Limit = cmp.Or(filter.Limit, rosterPage)
	page, err := s.Devices(s.ctx, filter)
	devices, total := page.Devices, page.Matches-page.Skipped
	if err != nil || page.Next == "" {
		return devices, err
	}
	if onePage {
		if more := total - len(devices); more > 0 { // a cluster that is being upgraded does not count them
			fmt.Fprint(s.err, more, " ")
		}
		fmt.Fprintf(s.err, "more match: add --after %s\n", page.Next)
		return devices, nil
	}
	listed := s.bar("listed", total)
	for err == nil && page.Next != "" {
		filter.After = page.Next
		page, err = s.Devices(s.ctx, filter)
		devices = append(devices, page.Devices...)
		listed(len(devices))
	}
	return devices, err
}

func deviceTagCommand() *cobra.Command {
	var list bool
	cmd := remote(&cobra.Command{
		Use: "tag NAME|ID [TAG]...", Short: "Replace a device's tags, to search by", Args: cobra.MinimumNArgs(1),
	}, func(s session, args []string) error {
		ids, err := s.deviceOrList(args[0], list)
		if err != nil {
			return err
		}
		if err := s.Tag(s.ctx, ids, args[1:]); err != nil {
			return err
		}
		return s.show(map[string]any{"tagged": ids}, func(t table) { t.line("tagged %s", english.Plural(len(ids), "device", "")) })
	})
	cmd.Flags().BoolVar(&list, "list", false, "the first argument is a file from prearm device list")
	return cmd
}

func deviceRerateCommand() *cobra.Command {
	return remote(&cobra.Command{
		Use: "rerate NAME|ID WATTS", Short: "Change the most that a device may be asked for",
		Long: `Change the most that a device may be asked for. No revision of a statement changes.

A lower rating holds from its next check-in. One above the highest that it has had needs the
authority. The device keeps within its credential, so for that, enrol it again with the new
rating, give it the credential that you get, and probe it again.`,
		Args: cobra.ExactArgs(2),
	}, func(s session, args []string) error {
		rating, err := parseWatts(args[1])
		if err != nil {
			return fmt.Errorf("a rating of %q: give whole watts", args[1])
		}
		d, err := s.findDevice(args[0], "")
		if err != nil {
			return err
		}
		if err := s.Rerate(s.ctx, d.ID, rating); err != nil {
			return err
		}
		return s.show(map[string]any{"rerated": d.ID, "rating_w": rating}, func(t table) {
			t.line("rerated %s (%v) from %d W to %d W", d.Name, d.ID, d.Rating, rating)
		})
	})
}

func deviceForgetCommand() *cobra.Command {
	return onDevice(&cobra.Command{
		Use: "forget NAME|ID", Short: "Erase a revoked device's name and tags", Annotations: authorityOnly(),
		Long: `Erase a revoked device's name and tags. Its records stay, under its id, so no statement's amounts change.
The audit log, backups and files that were exported keep whatever they say of it.`,
	}, func(s session, d api.Device) error {
		if err := s.Forget(s.ctx, d.ID); err != nil {
			return err
		}
		return s.show(map[string]any{"forgotten": d.ID}, func(t table) { t.line("forgot %v", d.ID) })
	})
}
