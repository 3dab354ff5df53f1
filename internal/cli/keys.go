package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/internal/agent"
)

func keysCommand() *cobra.Command {
	return commandGroup("keys", "See and rotate what protects the devices' traffic", keysShowCommand(), keysRotateCommand())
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
	cmd.Flags().BoolVar(&rotation.Discard, "discard", false, "destroy the old secrets now")
	return cmd
}

func printSecrets(t table, keys api.Keys) {
	t.row("EPOCH", "SECRET MADE")
	for _, secret := range keys.Secrets {
		t.row(secret.Epoch, when(secret.Made))
	}
}

func keygenCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "keygen FILE",
		Short: "On a device, make its key, and print the public half",
		Long: `On a device, make its key, and print the public half for prearm device enroll.
FILE is the key of the agent's file, and should never leave the device. If it
already exists it is left as it is, and its public half is printed again.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			key, err := agent.MakeKey(args[0])
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%x\n", key.Public())
			return err
		},
	}
}
