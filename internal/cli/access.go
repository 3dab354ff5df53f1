package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/core/fleet"
	"prearm/internal/sys/command"
)

func tokenCommand() *cobra.Command {
	list := remote(&cobra.Command{Use: "list", Short: "List the tokens"}, func(s session, _ []string) error {
		tokens, err := s.Tokens(s.ctx)
		if err != nil {
			return err
		}
		return s.show(tokens, func(t table) {
			t.row("NAME", "ROLE", "CREATED", "EXPIRES", "CONFIRMED")
			for _, token := range tokens {
				t.row(token.Name, token.Role, when(token.Created), when(token.Expires), !token.Unconfirmed)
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
	return command.Group("token", "Manage the tokens of the API and the console", tokenCreateCommand(), list, revoke, tokenConfirmCommand(), tokenResetCommand())
}

func tokenCreateCommand() *cobra.Command {
	var role string
	var days float64
	var save bool
	cmd := &cobra.Command{Use: "create NAME", Short: "Make a token, and print its secret", Args: cobra.ExactArgs(1)}
	remote(cmd, func(s session, args []string) error {
		if days == 0 { // the API would take that for no life given
			return errors.New("a token cannot last 0 days: give --days from a minute to 366")
		}
		token, err := s.RequestToken(s.ctx, api.TokenRequest{Name: args[0], Role: role, Life: api.Seconds(days * secondsInDay)})
		if err != nil {
			return err
		}
		if save {
			return s.saveToken(profilePath(cmd), token)
		}
		fmt.Fprintf(s.err, "%s has the role %s until %s; its secret cannot be shown again\n", token.Name, token.Role, when(token.Expires))
		return s.show(token, func(t table) { t.line("%s", token.Secret) })
	})
	cmd.Flags().StringVar(&role, "role", "read", "meter, read, customers, operate or administer")
	cmd.Flags().Float64Var(&days, "days", fleet.TokenLife.Seconds()/secondsInDay, "how long it lasts, up to 366")
	// --save spares copying the token by hand. It is off because it replaces the profile's own. Turn it on for a token
	// that is for you. See journal/safe-defaults.md.
	cmd.Flags().BoolVar(&save, "save", false, "put it in the profile, in place of the token there")
	roles := cobra.FixedCompletions([]string{"meter", "read", "customers", "operate", "administer"}, cobra.ShellCompDirectiveNoFileComp)
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("role", roles))
	return cmd
}

const secondsInDay = 24 * 60 * 60

func tokenResetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reset",
		Short: "End every token, and put a new one that may administer in the profile",
		Long: `End every token, and put a new one that may administer in the profile. It needs the
authority and no token, so it works after a thief has revoked yours.

The meter, Prometheus and every operator then need new tokens.`,
	}
	return byAuthority(cmd, func(s session, _ []string) error {
		token, err := s.ResetTokens(s.ctx)
		if err != nil {
			return err
		}
		fmt.Fprintln(s.err, "every earlier token is revoked")
		return s.saveToken(profilePath(cmd), token)
	})
}

func (s session) saveToken(path string, token api.Token) error {
	profile, err := client.LoadProfile(path)
	if err == nil {
		profile.Token = token.Secret
		err = profile.Save(path)
	}
	if err != nil {
		fmt.Fprintln(s.out, token.Secret)
		return fmt.Errorf("the token was made, and its secret is above, but it could not be saved: %w", err)
	}
	token.Secret = ""
	return s.show(token, func(t table) {
		t.line("%s now holds the token %s, which has the role %s until %s", path, token.Name, token.Role, when(token.Expires))
	})
}
