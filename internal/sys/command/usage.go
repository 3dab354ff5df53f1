package command

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// Group is a command that only holds others.
func Group(name, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use:   name,
		Short: short,
		// Left to itself, cobra answers a misspelt command with help and status 0.
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return cmd.Help()
			}
			names := make([]string, len(commands))
			for i, c := range commands {
				names[i] = c.Name()
			}
			return fmt.Errorf("%s has no command %q: give one of %s", cmd.Name(), args[0], strings.Join(names, ", "))
		},
	}
	cmd.AddCommand(commands...)
	return cmd
}

// AddSection lists commands under a heading in their parent's help.
func AddSection(parent *cobra.Command, heading string, commands ...*cobra.Command) {
	parent.AddGroup(&cobra.Group{ID: heading, Title: heading + ":"})
	for _, cmd := range commands {
		cmd.GroupID = heading
	}
	parent.AddCommand(commands...)
}

// MustGive marks flags as required, and returns cmd.
func MustGive(cmd *cobra.Command, flags ...string) *cobra.Command {
	for _, name := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}

// explainMistakes makes cmd, and every command below it, answer missing or
// stray arguments and missing flags with its usage.
func explainMistakes(cmd *cobra.Command) {
	for _, below := range cmd.Commands() {
		explainMistakes(below)
	}
	accepts := cmd.Args
	if accepts == nil {
		return
	}
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		var mistake string
		if accepts(cmd, args) != nil {
			mistake = "an argument is missing"
			if len(args) > 0 {
				mistake = fmt.Sprintf("the argument %q is one too many", args[len(args)-1])
			}
		} else if err := cmd.ValidateRequiredFlags(); err != nil {
			mistake = err.Error()
		} else {
			return nil
		}
		return fmt.Errorf("%s\nusage: %s\nsee %s --help", mistake, cmd.UseLine(), cmd.CommandPath())
	}
}
