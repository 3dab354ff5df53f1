package cli

import (
	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/internal/sys/command"
)

func keysCommand() *cobra.Command {
	return command.Group("keys", "See and rotate what protects the devices' traffic", keysShowCommand(), keysRotateCommand())
}

func keysShowCommand() *cobra.Command {
	return remote(&cobra.Command{
		Use:   "show",
		Short: "List the nodes that homes believe, and the secrets in use",
	}, func(s session, _ []string) error {
		keys, err := s.Keys(s.ctx)
		if err != nil {
			return err
		}
		return s.show(keys, func(t table) {
			t.row("NODE", "GATEWAY", "HTTPS")
			for _, n := range keys.Nodes {
				t.row(n.ID, n.UDP, n.HTTPS)
			}
			t.line("")
			printSecrets(t, keys)
		})
	})
}

func keysRotateCommand() *cobra.Command {
	var rotation api.Rotation
	cmd := remote(&cobra.Command{
		Use:   "rotate",
		Short: "Give every device a new traffic key",
		Long: `Make a new secret, as the cluster does by itself every day. Each device fetches its
new traffic key at a calm check-in, and the old secrets are destroyed 12 hours later.

With --discard they are destroyed now. Homes keep their plans, but each must make a
handshake before it is heard again, so do that only if a secret may have been stolen.`,
	}, func(s session, _ []string) error {
		keys, err := s.RotateKeys(s.ctx, rotation)
		if err != nil {
			return err
		}
		return s.show(keys, func(t table) { printSecrets(t, keys) })
	})
	// --discard ends a leaked secret at once. It is off because every home must then shake hands again: for 240,000 homes
	// that came back together, p99 was 20 s. Turn it on only after a leak. See journal/keys.md.
	cmd.Flags().BoolVar(&rotation.Discard, "discard", false, "destroy the old secrets now")
	return cmd
}

func printSecrets(t table, keys api.Keys) {
	t.row("EPOCH", "SECRET MADE")
	for _, secret := range keys.Secrets {
		t.row(secret.Epoch, when(secret.Made))
	}
}
