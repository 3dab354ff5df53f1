package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"prearm/api/client"
	"prearm/internal/sim/history"
	"prearm/internal/sim/host"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/command"
)

type simHostFlags struct {
	index, count, step  int
	scale               float64
	profile, out, start string
	pprof               string
	gateways            []string
}

func simHostCommand() *cobra.Command {
	var f simHostFlags
	cmd := &cobra.Command{
		Use:   "host SCENARIO --profile FILE --out DIR --start TIME",
		Short: "Play one slice of a scenario's devices against a running cluster",
		Long: `Enrol one slice of a scenario's devices, boot them, print "booted", and play the
scenario from its time zero until it ends. Leave time before zero for the whole
fleet to be armed. The slice's history is left in OUT/history.`,
		Example: "  prearm sim host storm.yaml --index 0 --of 4 --profile profile.json --out run --start 2027-01-04T12:00:00Z",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return f.run(cmd, args[0]) },
	}
	flags := cmd.Flags()
	flags.IntVar(&f.index, "index", 0, "which slice to play, from 0")
	flags.IntVar(&f.count, "of", 1, "how many slices there are")
	flags.IntVar(&f.step, "step", 0, "play the devices that this step of growth enrols, from 1")
	flags.Float64Var(&f.scale, "scale", 1, "multiply the scenario's devices by this")
	flags.StringVar(&f.profile, "profile", "", "the operator's profile `FILE`")
	flags.StringSliceVar(&f.gateways, "gateways", nil, "the nodes' UDP addresses (default: those that enrolment names)")
	flags.StringVar(&f.out, "out", "", "the `DIR` for the history and the devices' disk")
	flags.StringVar(&f.start, "start", "", "the `TIME` of zero in RFC 3339, or - to read it later from standard input")
	flags.StringVar(&f.pprof, "pprof", "", "serve Go's profiles, to anyone, at `HOST:PORT`")
	return command.MustGive(cmd, "profile", "out", "start")
}

func (f *simHostFlags) run(cmd *cobra.Command, path string) error {
	config, err := f.config(path)
	if err != nil {
		return err
	}
	if f.pprof != "" {
		if err := serveProfiles(cmd.Context(), f.pprof); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(f.out, 0o755); err != nil {
		return err
	}
	disk, err := os.Create(filepath.Join(f.out, fmt.Sprintf("host-%d.disk", config.Number())))
	if err != nil {
		return err
	}
	defer os.Remove(disk.Name())
	defer disk.Close()
	config.Disk = disk

	h, err := host.Start(cmd.Context(), config)
	if err != nil {
		return err
	}
	fmt.Fprintln(cmd.OutOrStdout(), "booted")
	err = errors.Join(f.play(cmd, h), h.Close())
	s := h.Stats()
	fmt.Fprintf(cmd.ErrOrStderr(), "host %d: %d devices, %d with a plan, %d not re-armed; %d datagrams sent, %d received, %d shed; lag at most %v\n",
		f.index, s.Devices, s.Planned, s.Rearming, s.Sent, s.Received, s.Shed, s.Lag.Round(time.Millisecond))
	return err
}

func (f *simHostFlags) config(path string) (c host.Config, err error) {
	if f.start != "-" {
		if _, err := parseStart(f.start); err != nil {
			return c, err
		}
	}
	if !(f.scale > 0) {
		return c, fmt.Errorf("--scale %v: want a number above 0", f.scale)
	}
	s, err := scenario.Load(path)
	if err != nil {
		return c, err
	}
	profile, err := client.LoadProfile(f.profile)
	if err != nil {
		return c, err
	}
	cluster, err := client.New(profile)
	if err != nil {
		return c, err
	}
	cluster.Prefer(f.index)
	c = host.Config{
		Scenario:  s.Scaled(f.scale),
		Index:     f.index,
		Count:     f.count,
		Step:      f.step,
		Enroller:  cluster,
		Clock:     clock.NewRuntime(),
		Listen:    host.Listen,
		Gradually: true,
		History:   history.Dir(filepath.Join(f.out, "history")),
	}
	if len(f.gateways) > 0 {
		c.Gateways, err = host.Resolve(f.gateways)
	}
	return c, err
}

func (f *simHostFlags) play(cmd *cobra.Command, h *host.Host) error {
	start := make(chan string, 1)
	if f.start == "-" {
		go func() {
			line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
			start <- strings.TrimSpace(line)
		}()
	} else {
		start <- f.start
	}
	ended := make(chan struct{})
	go func() {
		h.Wait(cmd.Context())
		close(ended)
	}()

	select {
	case text := <-start:
		zero, err := parseStart(text)
		if err != nil {
			return err
		}
		if late := time.Since(zero); late > time.Second {
			fmt.Fprintf(cmd.ErrOrStderr(), "time zero was %v ago, so the scenario is joined part way\n", late.Round(time.Second))
		}
		beginAt(h, zero)
		<-ended
	case <-ended:
	}
	return nil
}

// beginAt fixes time zero. It also collects the garbage of arming, or a collection might fall in the first storm.
func beginAt(h *host.Host, zero time.Time) {
	h.SetZero(zero)
	runtime.GC()
}

func parseStart(text string) (time.Time, error) {
	zero, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return zero, fmt.Errorf("start time %q: want one such as 2027-01-04T12:00:00Z", text)
	}
	return zero, nil
}
