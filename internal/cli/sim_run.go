package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"prearm/internal/sim/chaos"
	"prearm/internal/sim/check"
	"prearm/internal/sim/observe"
	"prearm/internal/sim/run"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/command"
)

func simCommand() *cobra.Command {
	return command.Group("sim", "Play scenarios against a real cluster, and judge what happened",
		simRunCommand(), simCheckCommand(), simHostCommand(), simInitCommand(), simObserveCommand(), simJoinCommand(),
		simAwaitCommand(), simDiskCommand(), simIdealCommand(), simNextNodeCommand(), simLimitedNodeCommand())
}

// scenarioFlags change a scenario as it is loaded.
type scenarioFlags struct {
	scale float64
	seed  uint64
}

func (f *scenarioFlags) add(flags *pflag.FlagSet) {
	flags.Float64Var(&f.scale, "scale", 1, "multiply the devices and the megawatts by this")
	flags.Uint64Var(&f.seed, "seed", 0, "use this seed in place of the scenario's")
}

func (f *scenarioFlags) apply(cmd *cobra.Command, s *scenario.Scenario) (*scenario.Scenario, error) {
	if !(f.scale > 0 && f.scale <= 1e6) {
		return nil, fmt.Errorf("--scale %v: give a number above 0", f.scale)
	}
	s = s.Scaled(f.scale)
	if cmd.Flags().Changed("seed") {
		s.Seed = f.seed
	}
	return s, nil
}

func (f *scenarioFlags) load(cmd *cobra.Command, path string) (*scenario.Scenario, error) {
	s, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	return f.apply(cmd, s)
}

type simRunFlags struct {
	scenarioFlags
	run.Options
	chaos          uint64
	keep, recovery bool
}

func simRunCommand() *cobra.Command {
	var f simRunFlags
	cmd := &cobra.Command{
		Use:   "run [SCENARIO]",
		Short: "Play a scenario on real processes, and judge it",
		Long: `Start node and host processes, play the scenario, check the history and stop
everything. The folder gets summary.json, report.html and history/.

With --chaos the faults are drawn from the seed, and the scenario may be left out.

The exit status is 0 if every promise was kept, 1 if one was broken, and 2 if
the scenario could not be run or a node crashed.`,
		Example: `  prearm sim run scenarios/storm.yaml --out run --scale 0.1
  prearm sim run --chaos 7 --out run`,
		Args: cobra.MaximumNArgs(1),
		RunE: f.run,
	}
	flags := cmd.Flags()
	f.add(flags)
	flags.StringVar((*string)(&f.Out), "out", "", "the `DIR` for the results (default: a new temporary one)")
	flags.IntVar(&f.NodeCores, "node-cores", 0, "confine each node to this many cores of its own, and the hosts to the rest")
	flags.IntVar(&f.Hosts, "hosts", 0, "how many processes play the devices (default: one for each 60,000)")
	flags.DurationVar(&f.Poll, "poll", observe.DefaultPoll, "how often to ask for the capacity, which costs the nodes some work")
	flags.Uint64Var(&f.chaos, "chaos", 0, "draw the faults from this seed, and expect recovery")
	// --expect-recovery also catches a fleet that never comes back. It is off because a scenario may end in a fault: turn
	// it on for one that heals. See journal/simulator.md.
	flags.BoolVar(&f.recovery, "expect-recovery", false, "also exit 1 unless the fleet ends re-armed, with every record settled")
	// --cpu-profile shows where a storm's time goes. It is off because it disturbs the timing.
	// Turn it on to explain a figure, not to take one. See journal/cost-behind-the-gateway.md.
	flags.BoolVar(&f.Profile, "cpu-profile", false, "save CPU and heap profiles of every process over the first storm")
	// --ideal shows what the homes and their network cost by themselves. It is off because no promise is then checked.
	// Turn it on to learn the floor under a wait. See journal/honest-measure.md.
	flags.BoolVar(&f.Ideal, "ideal", false, "play against nodes that answer at once and store nothing, and give only the waits")
	// --keep leaves the disks to be looked at. It is off because they are large. Turn it on to study a run that passed.
	// See journal/safe-defaults.md.
	flags.BoolVar(&f.keep, "keep", false, "keep the nodes' folders even if all went well")
	return cmd
}

func (f *simRunFlags) scenario(cmd *cobra.Command, args []string) (s *scenario.Scenario, err error) {
	drawn := cmd.Flags().Changed("chaos")
	switch {
	case f.NodeCores < 0 || f.Hosts < 0:
		return nil, errors.New("--node-cores and --hosts cannot be negative")
	case f.Poll < 10*time.Millisecond:
		return nil, fmt.Errorf("--poll %v: give 10ms or more", f.Poll)
	case len(args) == 1:
		s, err = scenario.Load(args[0])
	case drawn:
		s = chaos.Small(f.chaos)
	default:
		err = errors.New("name a scenario, such as scenarios/storm.yaml, or draw one with --chaos SEED")
	}
	if err != nil {
		return nil, err
	}
	if drawn {
		s = chaos.Draw(s, f.chaos)
		f.recovery = true
	}
	return f.apply(cmd, s)
}

func (f *simRunFlags) run(cmd *cobra.Command, args []string) error {
	s, err := f.scenario(cmd, args)
	if err != nil {
		return err
	}
	if f.Ideal && s.Uses(scenario.Wipe) {
		return errors.New("--ideal takes its keys from the nodes' folders, which this scenario wipes: use kill in place of wipe")
	}
	if f.Program, err = os.Executable(); err != nil {
		return err
	}
	if f.Out == "" {
		dir, err := os.MkdirTemp("", "prearm-run-")
		if err != nil {
			return err
		}
		f.Out = run.Folder(dir)
	}
	f.Chatter = cmd.ErrOrStderr()
	result, err := run.Play(cmd.Context(), s, f.Options)
	if cmd.Flags().Changed("chaos") {
		// Save the drawn scenario outside history/, which is large and so the first thing to be deleted.
		err = cmp.Or(err, s.Save(filepath.Join(string(f.Out), "chaos.yaml")))
	}
	if err != nil {
		return err
	}
	fmt.Fprintln(cmd.OutOrStdout(), result.Cost)
	if f.Ideal {
		return errors.Join(measureIdealRun(cmd, f.Out), result.Mishap, f.Out.DropCluster())
	}
	if err := errors.Join(judgeRun(cmd, f.Out, f.recovery), result.Mishap); err != nil || f.keep {
		return err
	}
	return f.Out.DropCluster()
}

// judgeRun checks a run's history and prints the summary. It prints the wait last, since that is the
// run's main result.
func judgeRun(cmd *cobra.Command, out run.Folder, expectRecovery bool) error {
	summary, err := out.Judge()
	if err != nil {
		return err
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "the report is", out.Report())
	summary.Print(cmd.OutOrStdout())
	printWaits(cmd, summary.Storms, summary.HostLagMSMax, summary.HostQueueMSMax)
	if !summary.Kept() {
		return command.Broken(fmt.Errorf("promises broken: %s", strings.Join(summary.Broken(), ", ")))
	}
	if lacks := summary.Unrecovered(); expectRecovery && len(lacks) > 0 {
		return command.Broken(fmt.Errorf("the fleet did not recover: %s", strings.Join(lacks, "; ")))
	}
	return nil
}

func printWaits(cmd *cobra.Command, storms []check.Storm, hostLagMS, hostQueueMS float64) {
	if hostQueueMS >= 1000 {
		fmt.Fprintf(cmd.OutOrStdout(), "Packets or writes queued in a host for up to %.1f s, which counts in the waits.\n", hostQueueMS/1000)
	}
	for _, storm := range storms {
		fmt.Fprintf(cmd.OutOrStdout(), "host lag %.0f ms, unfinished %d, wait p50 %s p99 %s max %s\n",
			hostLagMS, storm.Unfinished, inMillis(storm.WaitMS.P50), inMillis(storm.WaitMS.P99), inMillis(storm.WaitMS.Max))
	}
}

func inMillis(m check.Millis) string {
	if m >= check.Never {
		return "never"
	}
	return fmt.Sprintf("%.0f ms", float64(m))
}
