package cli

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"prearm/internal/sim/check"
	"prearm/internal/sim/history"
	"prearm/internal/sys/command"
)

func simCheckCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "check DIR",
		Short: "Judge a run's history against the promises",
		Long: `Judge DIR/history against the promises, from that alone. Nothing is written.
The exit status is 0 if every promise was kept, 1 if one was broken, and 2 if
the history is damaged or incomplete.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			summary, err := check.Judge(history.Dir(filepath.Join(args[0], "history")))
			if err != nil {
				return fmt.Errorf("%s cannot be judged; give the --out folder of a finished run: %w", args[0], err)
			}
			if asJSON {
				out := json.NewEncoder(cmd.OutOrStdout())
				out.SetIndent("", "  ")
				if err := out.Encode(summary); err != nil {
					return err
				}
			} else {
				summary.Print(cmd.OutOrStdout())
			}
			if !summary.Kept() {
				return command.Broken(fmt.Errorf("promises broken: %s", strings.Join(summary.Broken(), ", ")))
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the summary as JSON")
	return cmd
}
