package cli

import (
	"context"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"prearm/internal/core/format"
	"prearm/internal/node"
	"prearm/internal/sim/next"
	"prearm/internal/sim/uplink"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/command"
)

// simLimitedNodeCommand is what a scenario that limits packets starts in a node's place.
func simLimitedNodeCommand() *cobra.Command {
	var rateFile string
	var upgraded bool
	f := &nodeFlags{build: format.Shipped}
	f.wrap = func(ctx context.Context, world node.World, mesh string) node.World {
		return followRate(ctx, rateFile).Wrap(world, mesh)
	}
	cmd := f.command()
	cmd.Use = "limited-node --identity FILE --data DIR --rate-file FILE"
	cmd.Short = "Run a node behind a link that carries only so many packets a second"
	cmd.Long = `Run a node on a simulated slow machine, as packets_per_s and the throttle fault do.`
	cmd.Hidden = true
	cmd.PreRun = func(*cobra.Command, []string) {
		if upgraded {
			f.build = next.Build
		}
	}
	cmd.Flags().StringVar(&rateFile, "rate-file", "", "the `FILE` that holds the packets a second, or 0 for no limit")
	// --next plays the build after this one. It is off because that build is only a stand-in: turn it on to test an
	// upgrade. See journal/upgrades.md.
	cmd.Flags().BoolVar(&upgraded, "next", false, "run as next-node does")
	return command.MustGive(cmd, "rate-file")
}

// followRate returns a link whose rate is whatever a file says.
func followRate(ctx context.Context, path string) *uplink.Link {
	link := uplink.NewReal()
	read := func() {
		text, _ := os.ReadFile(path) // with no file, the rate stays as it is
		if rate, err := strconv.Atoi(string(text)); err == nil {
			link.SetRate(rate)
		}
	}
	read()
	go func() {
		for clock.Sleep(ctx, 20*time.Millisecond) {
			read()
		}
	}()
	return link
}
