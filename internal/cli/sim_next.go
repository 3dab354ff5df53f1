package cli

import (
	"github.com/spf13/cobra"

	"prearm/internal/sim/next"
)

// simNextNodeCommand is what the upgrade fault starts in a node's place.
func simNextNodeCommand() *cobra.Command {
	cmd := (&nodeFlags{build: next.Build}).command()
	cmd.Use = "next-node --identity FILE --data DIR"
	cmd.Short = "Run a node as a stand-in for the next release"
	cmd.Long = `Run a node with a made-up next format, as the upgrade fault does. No release reads
that format, so never use this in a cluster that you need.`
	cmd.Hidden = true
	return cmd
}
