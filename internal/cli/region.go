package cli

import (
	"errors"
	"fmt"
	"strconv"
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
	var shard shardFlag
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
	cmd.Flags().Var(&shard, "shard", "for a region that a restore forgot: the `ID` of one of its first devices, or the first four digits of that")
	return cmd
}

// A shardFlag is a shard's number as a device's id has it, in four hex digits. A shorter one is decimal, as region list shows it.
type shardFlag checkin.ShardID

func (f *shardFlag) Type() string   { return "shard" }
func (f *shardFlag) String() string { return fmt.Sprint(uint16(*f)) }

func (f *shardFlag) Set(text string) error {
	const shardDigits = 4
	digits, isHex := strings.CutPrefix(text, "0x")
	if _, err := strconv.ParseUint(text, 16, 64); err == nil && len(text) == checkin.IDDigits {
		digits, isHex = text[:shardDigits], true
	}
	inHex, notHex := strconv.ParseUint(digits, 16, 16)
	number, err := strconv.ParseUint(digits, 10, 16)
	switch {
	case !isHex && len(digits) == shardDigits && err == nil && digits[0] != '0':
		return fmt.Errorf("that could be shard %d or, in hex, %d: give a whole id of one of its devices", number, inHex)
	case isHex || len(digits) == shardDigits:
		number, err = inHex, notHex
	case strings.HasPrefix(digits, "0"):
		number = 0
	}
	if err != nil || number == 0 {
		return errors.New("give the id of one of the shard's devices, or its first four digits")
	}
	*f = shardFlag(number)
	return nil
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
