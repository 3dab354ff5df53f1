package cli

import (
	"errors"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
	"prearm/internal/node/fleetserver"
	"prearm/internal/node/shardserver"
	"prearm/protocol/checkin"
)

// inheritCommand is what the bridge runs for each group before it commits an upgrade, and again before it switches.
func inheritCommand() *cobra.Command {
	return &cobra.Command{
		Use: "inherit GROUP", Short: "Convert a group's state of the previous format, from standard input, and keep nothing", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			id, err := strconv.ParseUint(args[0], 10, 16)
			snapshot, unread := io.ReadAll(cmd.InOrStdin())
			if err := errors.Join(err, unread); err != nil {
				return err
			}
			converted := emptyMachine(topology.GroupID(id))
			if err := converted.(multiraft.Heir).Inherit(snapshot); err != nil {
				return err
			}
			return emptyMachine(topology.GroupID(id)).Restore(converted.Snapshot())
		},
	}
}

func emptyMachine(id topology.GroupID) multiraft.Machine {
	if id == topology.Fleet {
		return fleetserver.NewMachine(func(*fleet.Config) {})
	}
	return shardserver.NewMachine(shard.ID(id), checkin.PublicKey{}) // it applies no entry
}
