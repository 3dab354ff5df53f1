package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/sys/depth"
	"prearm/protocol/unit"
)

// Four nodes of nine are cut off, with the majority of the north's shard and none of its gateways. Its homes must search for them.
func TestACutOffShardKeepsItsHomesAndFollowsASmallerBlock(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	holds := func(share unit.Watts) chore {
		return func(o *operator) error {
			c, err := o.client.At(6).Capacity(o.ctx)
			if err != nil {
				return err
			}
			if north := c.Regions[0]; north.Armed < share.Percent(97) || north.Ceiling > share.Percent(105) {
				return fmt.Errorf("of %d W, the north has %d W armed and a ceiling of %d W", share, north.Armed, north.Ceiling)
			}
			return nil
		}
	}
	play(t, parsed(t, `
name: cut-off-from-its-gateways
duration: 130s
cluster: {nodes: 9}
contract: {lease: 12s}
regions: [{name: north, devices: 250, mw: 0.1, product: nordic-ffr}, {name: south, devices: 200, mw: 0.1}, {name: east, devices: 200, mw: 0.1}]
faults: [{at: 15s, for: 75s, do: isolate, node: [5, 6, 7, 8]}]
amendments: [{at: 54s, for: 10m, mw: {north: 0.05}}]`),
		crash, at(50*time.Second), holds(100_000), at(66*time.Second), holds(50_000)).demandRecovery(t)
}
