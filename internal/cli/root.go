// Package cli is the prearm command. Results go to standard output, and progress messages to standard error.
package cli

import (
	"io"

	"prearm/internal/sys/command"

	"github.com/spf13/cobra"
)

func rootCommand() *cobra.Command {
	root := command.Root("prearm", "Keep a fleet of home devices armed as fast frequency reserve")
	command.AddSection(root, "Trying it", demoCommand(), devCommand(), emulateCommand(), simCommand())
	command.AddSection(root, "Running a cluster", initCommand(), nodeCommand(), clusterCommand(), backupCommand(), restoreCommand(), restoreNodeCommand(), recoverCommand(),
		salvageCommand(), retentionCommand(), tokenCommand(), signInCommand(), auditCommand())
	command.AddSection(root, "Running the reserve", statusCommand(), alarmsCommand(), feedCommand(), historyCommand(), timeZoneCommand(),
		forecastCommand(), contractCommand(), disarmCommand(), armCommand(), productCommand(), envelopeCommand(), regionCommand(), customerCommand(), deviceCommand(), keysCommand())
	command.AddSection(root, "Getting paid", prequalifyCommand(), telemetryCommand(),
		meterCommand(), clockCommand(), eventsCommand(), settleCommand(), straysCommand(), availabilityCommand(), quartersCommand(), payCommand())
	root.AddCommand(inheritCommand())
	return root
}

// Main runs one command and returns the process's exit status.
func Main(args []string, stdout, stderr io.Writer) int {
	return command.Main(rootCommand(), args, stdout, stderr)
}
