package cli

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/internal/sys/command"
)

func signInCommand() *cobra.Command {
	show := remote(&cobra.Command{Use: "show", Short: "Show the provider, and each group's role"}, func(s session, _ []string) error {
		p, err := s.Provider(s.ctx)
		if err != nil {
			return err
		}
		return s.showProvider(p)
	})
	off := byAuthority(&cobra.Command{Use: "off", Short: "Turn sign-in off, and end every session"}, func(s session, _ []string) error {
		return s.setProvider(api.Provider{})
	})
	return command.Group("sign-in", "Let people sign in to the console by OpenID Connect", signInSetCommand(), show, off)
}

func signInSetCommand() *cobra.Command {
	p := api.Provider{Roles: map[string]string{}}
	cmd := byAuthority(&cobra.Command{
		Use:   "set ISSUER --client-id ID --role GROUP=ROLE",
		Short: "Set the provider and each group's role, and end every session",
		Long: `Set the provider and each group's role, and end every session.

At the provider, make a client that uses PKCE. Let it return to each node's console,
as in https://10.0.0.1:8443/, and have it put groups in its ID tokens. If the client has a secret,
put that in each node's environment, as PREARM_OIDC_CLIENT_SECRET.`,
		Args: cobra.ExactArgs(1),
	}, func(s session, args []string) error {
		p.Issuer = args[0]
		return s.setProvider(p)
	})
	flags := cmd.Flags()
	flags.StringVar(&p.ClientID, "client-id", "", "the console's `ID` at the provider")
	flags.Func("role", "give a group the role read, operate or administer: `GROUP=ROLE`", func(list string) error { return addRoles(p.Roles, list) })
	flags.StringVar(&p.GroupsClaim, "groups-claim", "groups", "the `CLAIM` that lists a person's groups")
	flags.StringSliceVar(&p.Scopes, "scope", []string{"email", "groups"}, "the scopes to ask for, besides openid")
	return command.MustGive(cmd, "client-id", "role")
}

// firstRole ends only at a role, since a group's name may have commas and equals signs of its own.
var firstRole = regexp.MustCompile(`^"?(.+?)=(read|operate|administer)"?(?:,|$)`)

func addRoles(roles map[string]string, list string) error {
	for list != "" {
		pair := firstRole.FindStringSubmatch(list)
		if pair == nil || strings.Contains(pair[1], ",") && !distinguishedName.MatchString(pair[1]) && list[0] != '"' {
			return fmt.Errorf("%q: give GROUP=read, GROUP=operate or GROUP=administer", list)
		}
		roles[pair[1]], list = pair[2], list[len(pair[0]):]
	}
	return nil
}

// distinguishedName tells a directory's group from a list with a misspelt role.
var distinguishedName = regexp.MustCompile(`,\s*\w+=[^,]+$`)

func (s session) setProvider(p api.Provider) error {
	if err := s.SetProvider(s.ctx, p); err != nil {
		return err
	}
	return s.showProvider(p)
}

func (s session) showProvider(p api.Provider) error {
	return s.show(p, func(t table) {
		if p.Issuer == "" {
			t.line("people cannot sign in; only tokens work")
			return
		}
		t.row("issuer", p.Issuer)
		t.row("client", p.ClientID)
		t.row("scopes", strings.Join(p.Scopes, " "))
		t.row("groups claim", p.GroupsClaim)
		for _, group := range slices.Sorted(maps.Keys(p.Roles)) {
			t.row("role of "+group, p.Roles[group])
		}
	})
}
