package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sys/command"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func meterCommand() *cobra.Command {
	return command.Group("meter", "Feed and correct the reference meter's trace, from which events come", meterImportCommand(), meterEraseCommand())
}

func meterImportCommand() *cobra.Command {
	var (
		form      recordingForm
		replace   bool
		recording api.Recording
	)
	cmd := remote(&cobra.Command{
		Use:   "import TRACE.csv",
		Short: "Add a recording to the reference meter's trace, or replace a wrong one",
		Long: `Add a recording to the reference meter's trace, and list the events in it.
Recordings may come in any order, and more than once. The columns are t (RFC 3339)
and hz, or with --start, seconds and hz. Samples over 30 s apart leave a hole.
Begin at least 5 s before an event, or it may have no pay factor.

Files are also read as grid operators publish them: with any headings or none, with
decimal commas, and with Unix times or times such as 20270104120000. A column that no
heading names is known by what it holds. If the times show no zone, name it
with --zone. Repeated rows are left out, as are those whose value is 0, blank or NaN.

A recording that contradicts the trace is refused. If the meter was wrong,
use --replace: all that it said between the recording's first
sample and its last is forgotten. False events are withdrawn, and statements get new
revisions. Earlier revisions stay as they are. This needs the cluster's authority.`,
		Args: cobra.ExactArgs(1),
	}, func(s session, args []string) (err error) {
		if !replace && (recording.Reopen || recording.Forged || recording.Reason != "") {
			return errors.New("--forged, --reason and --reopen go with --replace: add it, or leave them out")
		}
		if recording.Samples, err = form.read(args[0], s.err); err != nil {
			return err
		}
		if replace {
			return s.replaceMeter(recording)
		}
		return s.importSamples(recording.Samples)
	})
	form.addFlags(cmd)
	// --replace corrects a wrong recording. It is off because it forgets trace and revises statements: turn it on only if
	// the meter was wrong. See journal/meter.md.
	cmd.Flags().BoolVar(&replace, "replace", false, "forget what the meter said of the same period")
	replacementFlags(cmd, &recording)
	cmd.PreRun = func(cmd *cobra.Command, _ []string) {
		if replace {
			cmd.Annotations = authorityOnly()
		}
	}
	return cmd
}

func meterEraseCommand() *cobra.Command {
	var (
		from, to  timeFlag
		recording api.Recording
	)
	cmd := byAuthority(&cobra.Command{
		Use:   "erase --from TIME --to TIME --reason TEXT",
		Short: "Forget a wrong period of the trace, of which there is no true recording",
	}, func(s session, _ []string) error {
		recording.From = from.Time
		recording.To = to.Time
		if from.IsZero() || to.IsZero() {
			return errors.New("give the period, with --from and --to")
		}
		return s.replaceMeter(recording)
	})
	cmd.Flags().Var(&from, "from", "the start of the period")
	cmd.Flags().Var(&to, "to", "the end of the period")
	replacementFlags(cmd, &recording)
	return cmd
}

func replacementFlags(cmd *cobra.Command, r *api.Recording) {
	cmd.Flags().StringVar(&r.Reason, "reason", "", "what was wrong, for the audit log")
	// --reopen lets the correction reach closed statements. It is off because those may have been paid: turn it on if they
	// are to be billed again. See journal/meter.md.
	cmd.Flags().BoolVar(&r.Reopen, "reopen", false, "reopen the period's closed statements")
	// --forged undoes a thief's readings of the clocks. It is off because true readings are what places reports: turn it
	// on only after a meter's token was stolen. See journal/bugs/S10-forged-readings-of-clocks.md.
	cmd.Flags().BoolVar(&r.Forged, "forged", false, "also forget the readings of the nodes' clocks that were posted in the period, as by a stolen token")
}

func (s session) importSamples(samples []api.Sample) error {
	if len(samples) > api.MaxSamples {
		fmt.Fprintf(s.err, "checking and then posting %d samples\n", len(samples))
	}
	if err := s.ImportMeter(s.ctx, samples); err != nil {
		return err
	}
	events, err := s.EventsDuring(s.ctx, samples[0].Time, samples[len(samples)-1].Time)
	if err != nil {
		return err
	}
	return s.showEvents(events)
}

func (s session) replaceMeter(recording api.Recording) error {
	if recording.Reason == "" {
		return errors.New("say what was wrong, with --reason: it goes into the audit log")
	}
	replacement, err := s.ReplaceMeter(s.ctx, recording)
	if err != nil {
		return err
	}
	return s.show(replacement, func(t table) {
		printEvents(t, slices.Concat(replacement.Withdrawn, replacement.Events))
	})
}

func eventsCommand() *cobra.Command {
	var newest uint16
	cmd := &cobra.Command{Use: "events", Short: "List frequency events and their statements"}
	cmd.Flags().Uint16Var(&newest, "newest", 0, "list only the newest `N` (default all)")
	return remote(cmd, func(s session, _ []string) error {
		events, err := s.ListEvents(s.ctx, client.EventFilter{Newest: int(newest)})
		if err != nil {
			return err
		}
		return s.showEvents(events)
	})
}

func (s session) showEvents(events []api.Event) error {
	return s.show(events, func(t table) { printEvents(t, events) })
}

const datedByAFastClock = "it is dated by a clock so far ahead of the meter's later one; if that one is right, use prearm meter import --replace"

func printEvents(t table, events []api.Event) {
	extreme := "NADIR HZ"
	if len(events) > 0 && plan.SideOf(unit.FromHz(events[0].Nadir)) == plan.High {
		extreme = "HIGHEST HZ"
	}
	t.row("EVENT", "CROSSING", "SECONDS", extreme, "STATE", "REVISION", "RECORDS", "MISSING")
	for _, e := range events {
		cells := []any{e.ID, when(e.Crossing), fmt.Sprintf("%.1f", e.End.Sub(e.Crossing).Seconds()), fmt.Sprintf("%.3f", e.Nadir), e.State}
		if st := e.Statement; st != nil {
			t.row(append(cells, st.Revision, st.Records, st.Missing)...)
		} else {
			t.row(append(cells, "-", "-", "-")...)
		}
	}
	for _, e := range events {
		if e.Late > 0 {
			t.line("event %d MAY BE %.1f s LATE: %s", e.ID, e.Late, datedByAFastClock)
		}
	}
}

// overPeriod makes a command that takes --from and --to.
func overPeriod(cmd *cobra.Command, run func(s session, from, to time.Time) error) *cobra.Command {
	var from, to timeFlag
	cmd.Flags().Var(&from, "from", "the start of the period; a date is the market's (default a day before its end)")
	cmd.Flags().Var(&to, "to", "the end of the period; a date is the first day to leave out (default now)")
	return remote(cmd, func(s session, _ []string) error { return run(s, from.Time, lastMoment(from, to)) })
}

// lastMoment returns a period's. Two periods that meet at a date have none in common.
func lastMoment(from, to timeFlag) time.Time {
	if to.bare && !to.Equal(from.Time) {
		return to.Add(-time.Millisecond)
	}
	return to.Time
}

func straysCommand() *cobra.Command {
	return overPeriod(&cobra.Command{Use: "strays", Short: "List saved activations that fit several events or none, or came after closing"}, func(s session, from, to time.Time) error {
		strays, err := s.Strays(s.ctx, from, to)
		if err != nil {
			return err
		}
		return s.show(strays, func(t table) {
			printActivations(t, strays.Activations)
			if more := strays.Total - len(strays.Activations); more > 0 {
				t.line("and %d more; if the meter missed an event, import its trace", more)
			}
			if len(strays.Lacking) > 0 {
				t.line("INCOMPLETE: shards %v could not be heard", strays.Lacking)
			}
			if !strays.ExportedBefore.IsZero() {
				t.line("INCOMPLETE: reports from before %s have been exported and deleted", when(strays.ExportedBefore))
			}
		})
	})
}

func availabilityCommand() *cobra.Command {
	return overPeriod(&cobra.Command{Use: "availability", Short: "List the megawatts that were surely armed in each half hour"}, func(s session, from, to time.Time) error {
		halfHours, err := s.Availability(s.ctx, from, to)
		if err != nil {
			return err
		}
		return s.show(halfHours, func(t table) {
			t.row("FROM", "SHARE MW", "MEAN ARMED", "LOWEST ARMED", "REVISION", "CLOCK")
			for _, h := range halfHours {
				revision := "-"
				if h.Revision > 0 {
					revision = strings.TrimSpace(fmt.Sprintf("%d %s", h.Revision, h.Cause))
				}
				t.row(when(h.From), strings.TrimSpace(megawatts(h.Share)+" "+h.ShareSource), megawatts(h.Mean), megawatts(h.Lowest), revision, cmp.Or(h.Clock, "-"))
			}
			if slices.ContainsFunc(halfHours, func(h api.HalfHour) bool { return h.Clock == api.TrustWall }) {
				t.line("These times trust the nodes' wall clocks. If those were wrong before all the nodes last rebooted, say by how much with prearm clock link.")
			}
			for _, h := range halfHours {
				for _, e := range h.Earlier {
					t.line("Revision %d of the half hour from %s had a mean of %s MW, and a lowest of %s MW.", e.Revision, when(h.From), megawatts(e.Mean), megawatts(e.Lowest))
				}
				if h.Disowned > 0 {
					t.line("The mean from %s leaves out %s MW, the most that disowned devices can have held.", when(h.From), megawatts(h.Disowned))
				}
				if h.DisownedEstimated {
					t.line("That is estimated: %s.", tooMuchDisowned)
				}
			}
		})
	})
}
