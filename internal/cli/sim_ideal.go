package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"prearm/internal/node"
	"prearm/internal/sim/ideal"
	"prearm/internal/sim/run"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/command"
	"prearm/internal/sys/udp"
	"prearm/protocol/contract"
)

func simIdealCommand() *cobra.Command {
	var data, listen string
	var resend time.Duration
	terms := scenario.Default().Contract
	cmd := &cobra.Command{
		Use:   "ideal --data DIR --listen HOST:PORT",
		Short: "Take a stopped node's place, answering every packet at once and storing nothing",
		Long: `Answer a simulated fleet that real nodes have armed, with the keys in a stopped
node's data folder. It says "saved" of reports that it throws away, so never let
real devices reach it. prearm sim run --ideal starts it for you.`,
		Example: "  prearm sim ideal --data cluster/node-0/data --listen :7401",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			secrets, err := node.ReadSecrets(vfs.Default, data)
			if err != nil {
				return fmt.Errorf("--data: give the folder of a node that has run: %w", err)
			}
			conn, err := udp.ListenWide(listen)
			if err != nil {
				return err
			}
			context.AfterFunc(cmd.Context(), func() { _ = conn.Close() }) // which is what ends Serve
			ideal.Serve(conn, secrets, contract.NewTerms(terms.Product, terms.Lease, terms.Sustain), resend)
			return nil
		},
	}
	cmd.Flags().StringVar(&data, "data", "", "the stopped node's data folder, `DIR`")
	cmd.Flags().StringVar(&listen, "listen", "", "the `HOST:PORT` at which it took packets")
	cmd.Flags().DurationVar(&terms.Lease, "lease", terms.Lease, "the lease of each plan")
	cmd.Flags().DurationVar(&terms.Sustain, "sustain", terms.Sustain, "the sustain time of each plan")
	cmd.Flags().DurationVar(&resend, "resend", 0, "how soon homes resend (default: as the real nodes last told them)")
	return command.MustGive(cmd, "data", "listen")
}

// measureIdealRun is judgeRun for a run against the ideal.
func measureIdealRun(cmd *cobra.Command, out run.Folder) error {
	summary, err := out.MeasureIdeal()
	if err != nil {
		return err
	}
	summary.Print(cmd.OutOrStdout())
	printWaits(cmd, summary.Storms, summary.HostLagMSMax, summary.HostQueueMSMax)
	return nil
}
