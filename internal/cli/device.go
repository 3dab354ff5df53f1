package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/agent/agentcli"
	"prearm/internal/sys/command"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

func deviceCommand() *cobra.Command {
	return command.Group("device", "Test, enrol, inspect, suspend and revoke devices", agentcli.KeygenCommand(), deviceTestCommand(), enrollCommand(), deviceShowCommand(), deviceListCommand(), deviceConfirmCommand(), resaveCommand(),
		deviceSuspectsCommand(), deviceSuspendCommand(), deviceResumeCommand(), deviceResumeAllCommand(), deviceBarCommand(), deviceUnbarCommand(),
		deviceMoveCommand(), deviceTagCommand(), deviceRerateCommand(), deviceForgetCommand(),
		deviceRevokeCommand(), deviceRevokeListCommand(), deviceExcludeCommand(), deviceIncludeCommand())
}

func enrollCommand() *cobra.Command {
	var out, heldPath string
	cmd := remote(&cobra.Command{
		Use:     "enroll DEVICES.csv --out FILE",
		Aliases: []string{"enrol"},
		Short:   "Enrol devices, and write their credentials",
		Long: `Enrol devices, and write their credentials: one line of JSON each, in the same
order. A line on its own is the credential file of prearm-agent. Enrolling again
gives the same credentials, so after a failure just repeat the command. Each public
key is the 64 hex digits that prearm device keygen printed on that device. Name a device
after its customer, as in c-1001/battery, and prearm customer finds it. An optional
column, tags, gives new devices their tags, with spaces between them.

A restore forgets the ids and fallbacks that were given since the backup. So when you enrol
those devices again, give the credentials that they hold, with --held. They then have
records in the events since the backup.

name,region,kind,rating_w,public_key
home-1,north,battery,5000,8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a
home-2,coast,water_heater,3000,de9edb7d7b7dc1b4d35b61c2ece435373f8343c85b78674dadfc7e146f882b4f`,
		Args: cobra.ExactArgs(1),
	}, func(s session, args []string) error {
		applicants, tags, input, err := s.readApplicants(args[0])
		if err != nil {
			return err
		}
		held, err := readHeld(heldPath)
		if err != nil {
			return err
		}
		held.Tags = tags
		if err := s.writeWhole(out, func(w io.Writer) error { return s.enroll(applicants, held, input, w) }); err != nil {
			return err
		}
		return s.show(map[string]any{"enrolled": len(applicants), "credentials": out}, func(t table) {
			t.line("enrolled %s; their credentials are in %s", english.Plural(len(applicants), "device", ""), out)
		})
	})
	cmd.Flags().StringVar(&out, "out", "", "the `FILE` for the credentials")
	cmd.Flags().StringVar(&heldPath, "held", "", "keep the ids and fallbacks in this `FILE` of credentials, from before a restore")
	return command.MustGive(cmd, "out")
}

// readHeld returns the fallbacks, the ids and the ratings in a file of credentials. With no path there are none.
func readHeld(path string) (api.Applications, error) {
	held := api.Applications{Held: map[string]api.Curve{}, HeldIDs: map[string]checkin.DeviceID{}, HeldRatings: map[string]unit.Watts{}}
	if path == "" {
		return held, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return held, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		var c api.Credential
		switch err := decoder.Decode(&c); {
		case errors.Is(err, io.EOF) && len(held.Held) > 0:
			return held, nil
		case err != nil || c.Name == "" || c.Fallback.Shape == "":
			return held, fmt.Errorf("%s: credential %d cannot be read: give a file that prearm device enroll wrote", path, len(held.Held)+1)
		}
		held.Held[c.Name], held.HeldIDs[c.Name], held.HeldRatings[c.Name] = c.Fallback, c.ID, c.Rating
	}
}

func regionNames(ctx context.Context, c *client.Client) ([]string, error) {
	status, err := c.Contract(ctx)
	return slices.Sorted(maps.Keys(status.Contract.Shares)), err
}

var applicantColumns = []column{headed("name"), headed("region"), headed("kind"), headed("rating_w"), headed("public_key"), headed("tags", "tag").ifAny()}

var (
	// wholeWatts allows what spreadsheets add to a whole number. Three zeros after a point or a comma could be thousands.
	wholeWatts = regexp.MustCompile(`^([-+]?\d+|\d{1,3}(?:\pZ\d{3})+)(?:[.,]00?)?(?:\pZ?[Ww])?$`)
	scientific = regexp.MustCompile(`^(\d)[.,](\d+)[Ee]\+?0?(\d)$`)
)

func parseWatts(text string) (unit.Watts, error) {
	if watts, err := strconv.ParseInt(text, 10, 64); err == nil {
		return unit.Watts(watts), nil
	}
	var digits string
	if parts := wholeWatts.FindStringSubmatch(text); parts != nil {
		digits = strings.Join(strings.Fields(parts[1]), "")
	} else if parts := scientific.FindStringSubmatch(text); parts != nil {
		// With fewer decimals than its exponent, the spreadsheet may have rounded it.
		if n := int(parts[3][0] - '0'); len(parts[2]) >= n && strings.Trim(parts[2][n:], "0") == "" {
			digits = parts[1] + parts[2][:n]
		}
	}
	watts, err := strconv.ParseInt(digits, 10, 64)
	return unit.Watts(watts), err
}

var toUnderscores = strings.NewReplacer(" ", "_", "-", "_")

func parseApplicant(cells []string) (a api.Applicant, err error) {
	a = api.Applicant{Name: cells[0], Region: cells[1]}
	if a.Rating, err = parseWatts(cells[3]); err != nil {
		return a, fmt.Errorf("rating_w %q: give whole watts", cells[3])
	}
	if err := a.PublicKey.UnmarshalText([]byte(cells[4])); err != nil {
		return a, fmt.Errorf("public_key: %w, from prearm device keygen", err)
	}
	return a, a.Kind.UnmarshalText([]byte(toUnderscores.Replace(strings.ToLower(cells[2]))))
}

func (s session) readApplicants(path string) ([]api.Applicant, map[string][]string, *csvInput, error) {
	var applicants []api.Applicant
	tags := make(map[string][]string)
	input, err := readCSV(path, applicantColumns, func(cells []string) error {
		a, err := parseApplicant(cells)
		if own := splitTags(cells[5]); err == nil && len(own) > 0 {
			tags[a.Name], err = own, api.CheckTags(own)
		}
		if err == nil {
			applicants = append(applicants, a)
		}
		return err
	})
	if err != nil {
		return nil, nil, nil, err
	}
	input.noteIgnored(s.err)
	regions, err := regionNames(s.ctx, s.Client)
	if err != nil {
		return nil, nil, nil, err
	}
	input.addDeviceFaults(api.CheckApplicants(applicants, regions))
	return applicants, tags, input, input.badLinesError("nothing was enrolled")
}

// splitTags takes a cell's tags apart at whatever people put between them. No tag has any of these.
func splitTags(cell string) []string {
	return strings.FieldsFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(",;|", r) })
}

// addDeviceFaults marks the line of each device that has a fault.
func (s *csvInput) addDeviceFaults(faults []api.Fault) {
	for _, fault := range faults {
		if row, ok := fault.Device(); ok {
			s.addBadLine(s.lines[row], fault.Message)
		}
	}
}

func (s session) enroll(applicants []api.Applicant, held api.Applications, input *csvInput, w io.Writer) error {
	explain := func(err error, consequence string) error {
		if problem, ok := errors.AsType[*api.Problem](err); ok {
			input.addDeviceFaults(problem.Errors)
		}
		return cmp.Or(input.badLinesError(consequence), err)
	}
	// If the list needs several requests, check all of it first. A single request is all or nothing anyway.
	if len(applicants) > api.MaxEnrolment {
		if err := s.Vet(s.ctx, applicants, s.bar("checked", len(applicants))); err != nil {
			return explain(err, "nothing was enrolled")
		}
	}
	held.Devices = applicants
	err := explain(s.EnrollTo(s.ctx, w, held, s.bar("enrolled", len(applicants))), "enrolment stopped")
	if err != nil && len(applicants) > api.MaxEnrolment {
		return fmt.Errorf("some parts of the list may be enrolled, and repeating that is harmless. Of one part: %w", err)
	}
	return err
}

// onDevice makes a command whose argument is a device's name or id.
func onDevice(cmd *cobra.Command, run func(session, api.Device) error) *cobra.Command {
	var region string
	cmd.Args = cobra.ExactArgs(1)
	remote(cmd, func(s session, args []string) error {
		device, err := s.findDevice(args[0], region)
		if err != nil {
			return err
		}
		return run(s, device)
	})
	cmd.Flags().StringVar(&region, "region", "", "look for the name only in this region")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("region", suggest(func(ctx context.Context, c *client.Client) []string {
		names, _ := regionNames(ctx, c) // no answer, no suggestions
		return names
	})))
	return cmd
}

func (s session) findDevice(name, region string) (api.Device, error) {
	var id checkin.DeviceID
	if id.UnmarshalText([]byte(name)) == nil {
		device, err := s.Device(s.ctx, id)
		problem, refused := errors.AsType[*api.Problem](err)
		unknown := refused && problem.Status == http.StatusNotFound
		elsewhere := err == nil && region != "" && device.Region != region
		if !unknown && !elsewhere {
			device.ID = id
			return device, err
		}
	}
	page, err := s.Devices(s.ctx, client.DeviceFilter{Name: name, Region: region})
	switch {
	case err != nil:
		return api.Device{}, err
	case len(page.Devices) == 0:
		return api.Device{}, fmt.Errorf("no device has the name or id %q: give it as it was enrolled", name)
	case len(page.Devices) > 1:
		return api.Device{}, fmt.Errorf("%d regions have a device named %q: choose one with --region", len(page.Devices), name)
	case page.Devices[0].ID != checkin.Place(name, []checkin.ShardID{page.Devices[0].ID.Shard()}):
		// Or a stolen node could have the authority sign another home's revocation.
		return api.Device{}, fmt.Errorf("a node gave another device's id for %q, and may be stolen: ask another, with --via", name)
	}
	return page.Devices[0], nil
}

func deviceShowCommand() *cobra.Command {
	return onDevice(&cobra.Command{Use: "show NAME|ID", Short: "Show a device's plan, lease and last 30 days of activations"}, func(s session, d api.Device) error {
		activations, err := s.Activations(s.ctx, d.ID)
		if err != nil {
			return err
		}
		return s.show(map[string]any{"device": d, "activations": activations}, func(t table) {
			t.row("device", fmt.Sprintf("%s (%v), a %v of %d W in %s", d.Name, d.ID, d.Kind, d.Rating, d.Region))
			t.row("state", d.State)
			if d.FullWithin > 0 {
				t.row("slow", fmt.Sprintf("takes up to %v to reach full power", d.FullWithin.Duration()))
			}
			for _, row := range [][2]string{{"offers nothing", d.Why}, {"program", d.Program}, {"tags", strings.Join(d.Tags, " ")}} {
				if row[1] != "" {
					t.row(row[0], row[1])
				}
			}
			if len(d.Breaches) > 0 {
				t.row("breaches", strings.Join(d.Breaches, ", "))
			}
			if d.Unproved {
				t.row("last reports", "not proved to be its own, so neither saved nor paid")
			}
			t.row("last heard", fmt.Sprintf("%s, offering %d W", when(d.Heard), d.Offer))
			if d.Held != nil {
				t.row("plan held", fmt.Sprintf("version %d: %v, surely valid for %.0f s more", d.Held.Version, d.Held.Curve, d.LeaseLeft))
			}
			if d.Sent != nil && (d.Held == nil || d.Sent.Version != d.Held.Version) {
				t.row("plan sent", fmt.Sprintf("version %d: %v", d.Sent.Version, d.Sent.Curve))
			}
			t.row("fallback", d.Fallback)
			if c := d.Continuous; c != nil {
				t.row(c.Product, describeContinuousPlan(c))
			}
			if len(activations) > 0 {
				t.line("")
				printActivations(t, activations)
			}
		})
	})
}

func printActivations(t table, activations []api.Activation) {
	t.row("DEVICE", "REPORT", "CROSSING", "EVENT", "PLAN", "SECONDS", "ENERGY J", "WITH THE WAY BACK", "BASELINE")
	for _, a := range activations {
		plan := a.Curve.String()
		if a.Version == 0 {
			plan = "fallback: " + plan
		}
		t.row(a.Device, a.Number, when(a.Crossing), cmp.Or(a.Stray, fmt.Sprint(a.Event)), plan, fmt.Sprintf("%.1f", a.Duration), fmt.Sprintf("%.0f", a.Energy),
			withWayBack(a), describeBaseline(a))
	}
}

// withWayBack returns the whole discharge, as the owner's page counts it. The part after the release is as planned.
func withWayBack(a api.Activation) string {
	if a.Notes == nil {
		return "not stated"
	}
	return fmt.Sprintf("%.1f s, %.1f Wh", a.Duration+a.WayBack, (a.Energy+a.Notes.WayBack)/3600)
}

func describeBaseline(a api.Activation) string {
	text := fmt.Sprintf("%d W", a.Baseline)
	if a.BaselineAge > 0 {
		text += fmt.Sprintf(", up to %.1f s old", a.BaselineAge)
	}
	if a.Solar {
		text += ", moves with the sunshine"
	}
	return text
}

func deviceRevokeCommand() *cobra.Command {
	var since timeFlag
	cmd := &cobra.Command{Use: "revoke NAME|ID", Short: "Shut a device out for good", Annotations: authorityOnly()}
	cmd.Flags().Var(&since, "since", "when it was first revoked, if a restore or an accepted loss has forgotten that")
	return onDevice(cmd, func(s session, d api.Device) error {
		revoke := s.Revoke
		if err := since.toMarket(s.marketZone); err != nil {
			return err
		} else if !since.IsZero() {
			revoke = func(ctx context.Context, id checkin.DeviceID) error { return s.RevokeAgain(ctx, id, false, since.Time) }
		}
		next := "at its next check-in it is told, and hands its equipment back for good"
		if err := revoke(s.ctx, d.ID); errors.Is(err, client.ErrUntold) {
			next = err.Error()
		} else if err != nil {
			return err
		}
		return s.show(map[string]any{"revoked": d.ID}, func(t table) { t.line("revoked %s (%v); %s", d.Name, d.ID, next) })
	})
}
