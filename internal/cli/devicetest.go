package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"prearm/internal/sim/conform"
	"prearm/internal/sys/command"
)

func deviceTestCommand() *cobra.Command {
	var options conform.Options
	var list, asJSON bool
	cmd := &cobra.Command{
		Use:   "test -- HARNESS [ARGUMENT...]",
		Short: "Test firmware against the device protocol, and name each rule that fails",
		Long: `Test firmware against the device protocol, and name each rule that fails. It needs no
cluster: it plays the nodes and the grid itself, on a clock of its own. HARNESS is a program
that joins the firmware to standard input and output, as docs/guides/test-firmware.md describes.

It exits with 1 if a rule fails, and with 2 if the harness cannot be run.`,
		Example: "  prearm device test -- node examples/js-device/harness.js",
		RunE: func(cmd *cobra.Command, args []string) error {
			out := cmd.OutOrStdout()
			switch {
			case list && asJSON:
				return json.NewEncoder(out).Encode(conform.Rules())
			case list:
				for _, r := range conform.Rules() {
					fmt.Fprintf(out, "%-18s %s %s\n", r.Name, r.Says, r.Link)
				}
				return nil
			case len(args) == 0:
				return errors.New("give the command that starts your harness, as in: prearm device test -- node harness.js")
			}
			options.Command = args
			results, err := conform.Run(cmd.Context(), options)
			if err != nil {
				return err
			}
			if !asJSON {
				printVerdicts(out, results)
			} else if err := json.NewEncoder(out).Encode(results); err != nil {
				return err
			}
			if failed := rulesThat(conform.Failed, results); len(failed) > 0 {
				return command.Broken(fmt.Errorf("the firmware fails %s", strings.Join(failed, ", ")))
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.SetInterspersed(false) // the harness has flags of its own
	flags.StringSliceVar(&options.Only, "only", nil, "judge only the rules with these `names`")
	flags.BoolVar(&options.NeedProducts, "products", false, "fail firmware that cannot serve other products, such as FCR-D")
	flags.BoolVar(&list, "list", false, "list the rules, and test nothing")
	flags.BoolVar(&asJSON, "json", false, "print the result as JSON")
	return cmd
}

func printVerdicts(out io.Writer, results []conform.Result) {
	for _, r := range results {
		switch r.Verdict {
		case conform.Passed:
			fmt.Fprintf(out, "%-8s  %s\n", r.Verdict, r.Name)
		case conform.Failed:
			fmt.Fprintf(out, "%-8s  %-18s %s\n%29s%s\n%29s%s\n", "FAIL", r.Name, r.Says, "", r.Detail, "", r.Link)
		default:
			fmt.Fprintf(out, "%-8s  %-18s %s\n", r.Verdict, r.Name, r.Detail)
		}
	}
	count := func(v conform.Verdict) int { return len(rulesThat(v, results)) }
	fmt.Fprintf(out, "\n%d passed, %d failed, %d blocked, %d skipped, %d unjudged\n",
		count(conform.Passed), count(conform.Failed), count(conform.Blocked), count(conform.Skipped), count(conform.Unjudged))
}

func rulesThat(v conform.Verdict, results []conform.Result) (names []string) {
	for _, r := range results {
		if r.Verdict == v {
			names = append(names, r.Name)
		}
	}
	return names
}
