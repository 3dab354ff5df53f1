package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/internal/sys/command"
	"prearm/protocol/checkin"
)

func regionCommand() *cobra.Command {
	return command.Group("region", "List, add and retire regions", regionListCommand(), regionAddCommand(), regionRetireCommand())
}

func regionListCommand() *cobra.Command {
	return remote(&cobra.Command{Use: "list", Short: "List each region's shards, with their devices and their parts of its share"}, func(s session, _ []string) error {
		regions, err := s.Regions(s.ctx)
		if err != nil {
			return err
		}
		return s.show(regions, func(t table) {
			t.row("REGION", "SHARD", "DEVICES", "SHARE MW")
			for _, r := range regions {
				if r.Retired {
					r.Name += " (retired)"
				}
				if len(r.Shards) == 0 {
					t.row(r.Name, "none yet", 0, 0)
				}
				for _, shard := range r.Shards {
					var devices any = "unknown"
					if shard.Devices != nil {
						devices = *shard.Devices
					}
					t.row(r.Name, shard.ID, devices, shard.Ordered.MW())
				}
			}
		})
	})
}

func regionAddCommand() *cobra.Command {
	var shard uint16
	cmd := byAuthority(&cobra.Command{
		Use:   "add NAME...",
		Short: "Add regions, each with a share of 0 MW",
		Long: `Add regions, each with a share of 0 MW, and wait until they can take devices.
Enrol those, and then give each region its share with prearm contract set.`,
		Args: cobra.MinimumNArgs(1),
	}, func(s session, names []string) error {
		regions, err := s.AddRegions(s.ctx, api.NewRegions{Names: names, Shard: checkin.ShardID(shard)})
		if err != nil {
			return err
		}
		return s.show(regions, func(t table) {
			t.line("%s can take devices. Enrol them, and then sell their power with: prearm contract set", strings.Join(names, ", "))
		})
	})
	cmd.Flags().Uint16Var(&shard, "shard", 0, "for a region that a restore forgot: the `NUMBER` of its first shard")
	return cmd
}

func regionRetireCommand() *cobra.Command {
	return byAuthority(&cobra.Command{
		Use:   "retire NAME",
		Short: "Retire a region that has no devices and no share",
		Long: `Retire a region that has no devices and no share. It leaves the contract and the status.
Its history stays, and prearm region add brings it back.`,
		Args: cobra.ExactArgs(1),
	}, func(s session, args []string) error {
		if err := s.RetireRegion(s.ctx, args[0]); err != nil {
			return err
		}
		return s.show(map[string]any{"retired": args[0]}, func(t table) { t.line("retired %s; leave it out of later contracts", args[0]) })
	})
}
