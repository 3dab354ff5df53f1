// Package cli is the prearm command. Results go to standard output, and
// chatter to standard error.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"prearm/internal/node"

	"github.com/spf13/cobra"
)

// Exit statuses.
const (
	exitOK = 0
	// exitBroken says that the command ran, and the answer is bad: a promise
	// was broken, or a node met a fault.
	exitBroken = 1
	// exitFailed says that the command could not run.
	exitFailed = 2
)

// A brokenError ends the process with exitBroken; any other, with exitFailed.
type brokenError struct{ error }

func broken(err error) error { return brokenError{err} }

func (e brokenError) Unwrap() error { return e.error }

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "prearm",
		Short:         "Keep a fleet of home devices armed as fast frequency reserve",
		Version:       node.Version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(c *cobra.Command, err error) error {
		return fmt.Errorf("%w; see %s --help", err, c.CommandPath())
	})

	addSection(root, "Trying it", demoCommand(), simCommand())
	addSection(root, "Running a cluster", initCommand(), nodeCommand(), clusterCommand(), backupCommand(), restoreCommand(), recoverCommand(),
		retentionCommand(), tokenCommand(), auditCommand())
	addSection(root, "Running the reserve", statusCommand(), contractCommand(), deviceCommand(), keysCommand())
	addSection(root, "Getting paid", meterCommand(), eventsCommand(), settleCommand(), straysCommand(), availabilityCommand())
	addSection(root, "In a home", agentCommand())
	explainMistakes(root)
	return root
}

// Main runs one command and returns the process's exit status. The first
// interrupt cancels the command's context; a second kills the process.
func Main(args []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return execute(ctx, args, stdout, stderr)
}

func execute(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	root := rootCommand()
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return exitOK
	}
	fmt.Fprintln(stderr, "prearm:", err)
	if errors.As(err, new(brokenError)) {
		return exitBroken
	}
	return exitFailed
}
