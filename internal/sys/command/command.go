// Package command is what the programs' command lines share: exit statuses,
// interrupts, and help that names the mistake.
package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"prearm/internal/sys/version"

	"github.com/spf13/cobra"
)

// Exit statuses.
const (
	ExitOK = 0
	// ExitBroken says that the command ran, and the answer is bad: a promise
	// was broken, or a node met a fault.
	ExitBroken = 1
	// ExitFailed says that the command could not run.
	ExitFailed = 2
)

type brokenError struct{ error }

func (e brokenError) Unwrap() error { return e.error }

// Broken marks an error that ends the process with ExitBroken. Any other ends it with ExitFailed.
func Broken(err error) error { return brokenError{err} }

// Root returns a program's top command, without the commands below it.
func Root(name, short string) *cobra.Command {
	root := &cobra.Command{Use: name, Short: short, Version: version.String(), SilenceUsage: true, SilenceErrors: true}
	root.SetFlagErrorFunc(func(c *cobra.Command, err error) error {
		return fmt.Errorf("%w; see %s --help", err, c.CommandPath())
	})
	return root
}

// Main runs one command and returns the process's exit status. The first
// interrupt cancels the command's context; a second kills the process.
func Main(root *cobra.Command, args []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Execute(ctx, root, args, stdout, stderr)
}

// Execute is Main under the caller's context.
func Execute(ctx context.Context, root *cobra.Command, args []string, stdout, stderr io.Writer) int {
	explainMistakes(root)
	readDecimals(root)
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return ExitOK
	}
	fmt.Fprintf(stderr, "%s: %v\n", root.Name(), err)
	if errors.As(err, new(brokenError)) {
		return ExitBroken
	}
	return ExitFailed
}
