package cli

import "github.com/spf13/cobra"

func simCommand() *cobra.Command {
	sim := &cobra.Command{
		Use:   "sim",
		Short: "Play scenarios against a real cluster, and judge what happened",
	}
	// Playing.
	sim.AddCommand(simRunCommand(), simInitCommand(), simObserveCommand(), simJoinCommand(), simDiskCommand())

	// Hosting devices.
	sim.AddCommand(simHostCommand())

	// Judging.
	sim.AddCommand(simCheckCommand())

	return sim
}
