package cli

import (
	"fmt"
	"io"
	"net"
	"os"
	"runtime"

	"github.com/dustin/go-humanize/english"
	"github.com/mattn/go-isatty"
	"github.com/spf13/cobra"

	"prearm/internal/sim/demo"
)

// minDemoDevices gives the smallest region enough homes to choose from.
const minDemoDevices = 1000

// suitableFleet returns how many devices some cores can play, and says why if that is not the whole fleet.
func suitableFleet(cores int, notes io.Writer) int {
	devices := min(demo.WholeFleet, demo.DevicesPerCore*cores)
	if devices < demo.WholeFleet {
		fmt.Fprintf(notes, "The demo may use %s here, so it plays %d of the contract's %d devices. Give --devices for another size.\n", english.Plural(cores, "core", ""), devices, demo.WholeFleet)
	}
	return devices
}

func demoCommand() *cobra.Command {
	var (
		opts demo.Options
		port int
		stay bool
	)
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Show the whole system on this machine",
		Long: `Start five nodes and a fleet of simulated homes, trip a generator, and tell what
happens. On a terminal it then stays up, for you to break things from the
console, until Ctrl-C. Otherwise it ends by itself.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if !cmd.Flags().Changed("devices") {
				opts.Devices = suitableFleet(runtime.GOMAXPROCS(0), cmd.ErrOrStderr())
			}
			if opts.Devices < minDemoDevices {
				return fmt.Errorf("--devices %d: nine regions need at least %d", opts.Devices, minDemoDevices)
			}
			if opts.Program, err = os.Executable(); err != nil {
				return err
			}
			if opts.Console, err = net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port)); err != nil {
				return fmt.Errorf("%w: choose another --port", err)
			}
			opts.Out = cmd.OutOrStdout()
			file, isFile := opts.Out.(*os.File)
			opts.Script, opts.Stay = !stay, stay || isFile && isatty.IsTerminal(file.Fd())
			return demo.Run(cmd.Context(), opts)
		},
	}
	cmd.Flags().IntVar(&opts.Devices, "devices", 0,
		fmt.Sprintf("the size of the fleet; %d is the whole contract (default: %d for each core that it may use, up to that)", demo.WholeFleet, demo.DevicesPerCore))
	cmd.Flags().IntVar(&port, "port", 0, "the console's port on this machine (default: any that is free)")
	// --stay leaves a fleet to try commands on. It is off so that the demo shows a dip and ends. Turn it on to explore
	// the command line or the console. See journal/safe-defaults.md.
	cmd.Flags().BoolVar(&stay, "stay", false, "trip nothing, and stay up until interrupted")
	return cmd
}
