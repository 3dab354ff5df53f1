package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"prearm/internal/cli/prequalify"
	"prearm/internal/core/nordic"
	"prearm/internal/sys/command"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

type prequalifyFlags struct {
	out, area string
	endurance time.Duration
	sensorLag time.Duration
	mostKW    float64
}

func prequalifyCommand() *cobra.Command {
	stop := remote(&cobra.Command{Use: "stop", Short: "Stop the test that is being played"}, func(s session, _ []string) error {
		if err := s.StopTest(s.ctx); err != nil {
			return err
		}
		fmt.Fprintln(s.err, "any test that was playing is stopped, and each home ends it at its next check-in")
		return nil
	})
	var flags prequalifyFlags
	dynamic := programmeCommand("dynamic", "Play the Nordic tests of dynamic FCR-D to a region: about an hour", &flags, nordic.DynamicProgramme,
		"nordic-fcr-d-up", "nordic-fcr-d-down")
	static := programmeCommand("static", "Play the Nordic tests of static FCR-D to a region: about an hour", &flags,
		func() []nordic.Test { return nordic.StaticProgramme(flags.endurance) }, "nordic-fcr-d-up-static")
	static.Flags().DurationVar(&flags.endurance, "endurance", 15*time.Minute, "how long to hold 49.5 Hz: 30m for a limited store")
	normal := programmeCommand("fcr-n", "Play the Nordic steps and sines of FCR-N to a region: about an hour and three quarters", &flags, nordic.NormalProgramme)
	normalEnergy := programmeCommand("fcr-n-energy", "Play the Nordic test of energy management in FCR-N to a region: about two hours", &flags, nordic.NormalEnergyProgramme)
	for _, cmd := range []*cobra.Command{dynamic, static, normal} {
		cmd.Flags().DurationVar(&flags.sensorLag, "sensor-lag", 0, "the sensors' time constant, from their maker, in place of what the homes' probes found; the operators' default is 1s")
	}
	energy := programmeCommand("energy", "Play the Nordic test of energy management in FCR-D to a region: about 50 minutes", &flags, nordic.EnergyProgramme,
		"nordic-fcr-d-up", "nordic-fcr-d-down")
	return command.Group("prequalify", "Play a grid operator's tests to a region, and score them", dynamic, static, energy, normal, normalEnergy, stop)
}

// programmeCommand plays a programme that is meant for some presets. A user's own product may suit it too.
// One with no presets is for a continuous product, which the player insists on.
func programmeCommand(name, short string, flags *prequalifyFlags, programme func() []nordic.Test, presets ...string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   name + " REGION --out DIR",
		Short: short,
		Long: short + ".\n\nIts homes follow the test's signal with their usual plans, so first give the region the product and the\n" +
			"share that you apply for. They deliver real power, which no statement pays for. A real dip ends the test.",
		Args: cobra.ExactArgs(1),
	}
	if presets == nil {
		cmd.Long = short + ".\n\nIts batteries follow the test's signal in place of the grid, so first book the region the share that you apply for, with\n" +
			"no price, for the whole time. They give and take real power, and stay armed for dips. A test ends if the grid leaves 49.9 to 50.1 Hz."
	}
	cmd.Flags().StringVar(&flags.out, "out", "", "the `DIR` for the operator's files and the report")
	cmd.Flags().StringVar(&flags.area, "area", "area", "the bidding `ZONE`, for the files' names")
	cmd.Flags().Float64Var(&flags.mostKW, "most-kw", 11, "the largest share with which a home may answer")
	return byAuthority(cmd, func(s session, args []string) error {
		if flags.out == "" || filepath.Base(flags.area) != flags.area {
			return errors.New("give a folder for the results, with --out, and a plain name for the bidding zone, with --area")
		}
		if name == "static" && (flags.endurance < 15*time.Minute || flags.endurance > 30*time.Minute) {
			return errors.New("give an --endurance of 15m to 30m")
		}
		if cmd.Flags().Changed("sensor-lag") && (flags.sensorLag < time.Millisecond || flags.sensorLag > checkin.MaxSensorLag) {
			return fmt.Errorf("give a --sensor-lag of 1ms to %v", checkin.MaxSensorLag)
		}
		capacity, err := s.Capacity(s.ctx)
		if err != nil {
			return err
		}
		for _, r := range capacity.Regions {
			if r.Name == args[0] && presets != nil && !slices.Contains(presets, r.Product.String()) {
				fmt.Fprintf(s.err, "warning: these tests are for %s, but %s sells %v and will answer as that. To change it, interrupt this and see prearm contract set\n",
					strings.Join(presets, " or "), r.Name, r.Product)
			}
		}
		player := prequalify.Player{Client: s.Client, Region: args[0], MostWatts: unit.FromMW(flags.mostKW / 1000), Progress: s.err}
		return s.prequalify(&player, programme(), flags)
	})
}

func (s session) prequalify(player *prequalify.Player, tests []nordic.Test, flags *prequalifyFlags) error {
	results, err := player.Programme(s.ctx, tests, flags.out, flags.area)
	if err != nil {
		return err
	}
	for i := range results {
		if flags.sensorLag != 0 {
			results[i].SensorLag, results[i].LagGiven = flags.sensorLag, true
		}
	}
	verdicts, err := prequalify.Score(results)
	if err != nil {
		return err
	}
	page, err := prequalify.Report(results, verdicts)
	if err != nil {
		return err
	}
	report := filepath.Join(flags.out, "report.html")
	err = errors.Join(os.WriteFile(report, page, 0o644), s.show(verdicts, func(t table) {
		t.row("RULE", "", "PASSED", "FOUND", "LIMIT")
		for _, v := range verdicts {
			t.row(v.Rule, v.Name, v.Passed, v.Found, v.Limit)
		}
	}))
	if err == nil && !prequalify.Passed(verdicts) {
		err = fmt.Errorf("%s fails a rule: see %s", player.Region, report)
	}
	return err
}
