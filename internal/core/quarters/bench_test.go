package quarters

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// BenchmarkAQuarterHoursRecords lists one shard's, from an archive in memory. A million homes are 20 full shards.
func BenchmarkAQuarterHoursRecords(b *testing.B) {
	for _, homes := range []int{1000, 50_000} {
		var ids []checkin.DeviceID
		for i := range homes {
			ids = append(ids, checkin.DeviceID(i+1))
		}
		r, dice := newRig(b, 1, ids...), rand.New(rand.NewPCG(1, 2))
		upTo := func(w int) unit.Watts { return unit.Watts(dice.IntN(w)) }
		for i := range homes {
			r.hold(i, 2000)
		}
		for step := 0; r.now < 2*time.Hour+time.Minute; step++ {
			r.entry(36 * time.Second)
			for i := step % 100; i < homes && r.now.Truncate(time.Hour) == time.Hour; i += 100 {
				var four []checkin.Tally
				for n := range 4 {
					t := r.tally(uint32(n+1), time.Duration(n)*quarter, quarter, 0)
					t.Means = checkin.Means{Offered: 2000 + upTo(2000), Held: 2000, OwedUp: upTo(700), OwedDown: upTo(700), Up: upTo(700), Down: upTo(700), Error: upTo(60)}
					four = append(four, t)
				}
				r.send(i, four...)
			}
		}
		b.Run(fmt.Sprint(homes, " homes"), func(b *testing.B) {
			for b.Loop() {
				if n := strings.Count(records(quarter, 1, map[checkin.ShardID]*rig{1: r}), "reported"); n != homes {
					b.Fatalf("%d homes have reported", n)
				}
			}
		})
	}
}
