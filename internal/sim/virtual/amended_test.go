package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

// Promise 5. A smaller contract needs three commits in the fleet group and one in its shard. On slow disks, somebody
// else's change comes between them every time.
func TestOtherChangesDoNotRestartASmallerContract(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	s := parsed(t, `
name: amended-beside-tokens
duration: 50s
contract: {lease: 12s}
regions: [{name: north, devices: 300, mw: 0.1}, {name: south, devices: 200, mw: 0.125}]
amendments: [{at: 10s, mw: {north: 0.16, south: 0.065}}]
`)
	play(t, s, crash, at(2*time.Second), slowCase{machines: []int{0, 1, 2, 3, 4}, sync: 200 * time.Millisecond}.strike, func(o *operator) error {
		for made := 0; time.Since(o.zero) < 40*time.Second; made++ {
			if _, err := o.client.CreateToken(o.ctx, fmt.Sprint("token-", made), "read"); err != nil {
				return err
			}
			if time.Since(o.zero) < 15*time.Second {
				continue
			}
			if status, err := o.client.Contract(o.ctx); err != nil {
				return err
			} else if status.Contract.Shares["south"] != 65_000 {
				return fmt.Errorf("5 s after the amendment, the shares are still %v", status.Contract.Shares)
			}
		}
		return nil
	}).demandRecovery(t)
}
