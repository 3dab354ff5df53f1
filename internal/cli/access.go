package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"prearm/internal/client"
)

func tokenCommand() *cobra.Command {
	list := remote(&cobra.Command{Use: "list", Short: "List the tokens"}, func(s session, _ []string) error {
		tokens, err := s.Tokens(s.ctx)
		if err != nil {
			return err
		}
		return s.show(tokens, func(t table) {
			t.row("NAME", "ROLE", "CREATED")
			for _, token := range tokens {
				t.row(token.Name, token.Role, when(token.Created))
			}
		})
	})
	revoke := remote(&cobra.Command{
		Use: "revoke NAME", Short: "End a token", Args: cobra.ExactArgs(1),
		ValidArgsFunction: suggest(func(ctx context.Context, c *client.Client) (names []string) {
			tokens, _ := c.Tokens(ctx) // no answer, no suggestions
			for _, token := range tokens {
				names = append(names, token.Name)
			}
			return names
		}),
	}, func(s session, args []string) error {
		if err := s.RevokeToken(s.ctx, args[0]); err != nil {
			return err
		}
		return s.show(map[string]string{"revoked": args[0]}, func(t table) {
			t.line("revoked %s; a node that is cut off honours it until it hears from the others", args[0])
		})
	})
	return commandGroup("token", "Manage the tokens of the API and the console", tokenCreateCommand(), list, revoke)
}

func tokenCreateCommand() *cobra.Command {
	var role string
	cmd := remote(&cobra.Command{Use: "create NAME", Short: "Make a token, and print its secret", Args: cobra.ExactArgs(1)}, func(s session, args []string) error {
		token, err := s.CreateToken(s.ctx, args[0], role)
		if err != nil {
			return err
		}
		fmt.Fprintf(s.err, "%s may %s; its secret cannot be shown again\n", token.Name, token.Role)
		return s.show(token, func(t table) { t.line("%s", token.Secret) })
	})
	cmd.Flags().StringVar(&role, "role", "read", "read, operate or administer")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("role", cobra.FixedCompletions([]string{"read", "operate", "administer"}, cobra.ShellCompDirectiveNoFileComp)))
	return cmd
}

func keysCommand() *cobra.Command {
	rotate := remote(&cobra.Command{
		Use:   "rotate",
		Short: "Give every device new keys at its next check-in",
		Long: `Give every device new keys at its next check-in. The new keys travel under the
old, so this does not shut out someone who has a device's keys: revoke that device.`,
	}, func(s session, _ []string) error {
		keys, err := s.RotateKeys(s.ctx)
		if err != nil {
			return err
		}
		return s.show(keys, func(t table) { t.line("the keys are at generation %d", keys.Generation) })
	})
	return commandGroup("keys", "Manage the devices' keys", rotate)
}

func auditCommand() *cobra.Command {
	var after uint64
	cmd := remote(&cobra.Command{Use: "audit", Short: "List who changed what"}, func(s session, _ []string) error {
		entries, err := s.Audit(s.ctx, after)
		if err != nil {
			return err
		}
		return s.show(entries, func(t table) {
			t.row("NUMBER", "TIME", "WHO", "WHAT")
			for _, e := range entries {
				t.row(e.Number, when(e.Time), e.Actor, e.Action)
			}
		})
	})
	cmd.Flags().Uint64Var(&after, "after", 0, "leave out the changes up to this `NUMBER`")
	return cmd
}
