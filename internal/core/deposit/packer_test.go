package deposit

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

func TestAnyRunOfVarintsUnpacksToTheSameBytes(t *testing.T) {
	varints := rapid.SliceOfN(rapid.Uint64(), 0, 30)
	rapid.Check(t, func(t *rapid.T) {
		var p packer
		var plain []byte
		for range rapid.IntRange(1, 40).Draw(t, "reports") {
			id, points := checkin.DeviceID(rapid.Uint64().Draw(t, "id")), rapid.IntRange(0, 3).Draw(t, "points")
			report := rapid.SliceOfN(rapid.Byte(), nonceBytes, nonceBytes).Draw(t, "nonce")
			all := append(varints.Draw(t, "before"), uint64(points))
			all = append(all, rapid.SliceOfN(rapid.Uint64(), 2*points, 2*points+5).Draw(t, "the rest")...)
			for _, v := range all {
				report = wire.Uint(report, v)
			}
			p.add(id, report, points)
			plain = append(wire.Fixed(plain, id), report...)
		}
		deposit := p.deposit()
		if got, err := unpackDeposit(deposit); err != nil || !bytes.Equal(got, plain) {
			t.Fatalf("got %x, %v, want %x", got, err, plain)
		}
		for _, wrong := range [][]byte{deposit[:len(deposit)-1], append(deposit, 0)} {
			if Read(wrong, func(checkin.DeviceID, *checkin.Report) {}) == nil {
				t.Fatalf("a deposit of %d bytes was read with %d", len(deposit), len(wrong))
			}
		}
		_, _ = unpackDeposit(append(deposit[:4], rapid.SliceOf(rapid.Byte()).Draw(t, "damage")...)) // must end, and not panic
	})
}

// stormDeposit returns the reports of homes that have no share, in both forms.
func stormDeposit() (packed, plain []byte) {
	var p packer
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		id := checkin.DeviceID(3<<48 | random.Uint64()>>16)
		r := checkin.Report{
			Nonce: checkin.Nonce(random.Uint32()), Number: checkin.ReportNumber(random.IntN(500)), Version: plan.Version(random.IntN(50_000)),
			Crossing: 1.8e12 + unit.UTC(random.IntN(100)), Dating: checkin.Dating{Era: 1 << 30, Uncertainty: time.Duration(8+random.IntN(10)) * checkin.UncertaintyStep},
			Depth: unit.Millihertz(44 + random.IntN(5)), Baseline: unit.Watts(random.IntN(4000)), Duration: time.Duration(4400+random.IntN(150)) * time.Millisecond,
			Notes: checkin.Notes{Given: true},
		}
		p.add(id, r.Append(nil), 0)
		plain = r.Append(wire.Fixed(plain, id))
	}
	return p.deposit(), plain
}

func TestAPackedDepositIsReadAsAPlainOneIsAndIsSmaller(t *testing.T) {
	packed, plain := stormDeposit()
	for _, deposit := range [][]byte{packed, plain} {
		var read []byte
		err := Read(deposit, func(id checkin.DeviceID, r *checkin.Report) { read = r.Append(wire.Fixed(read, id)) })
		if err != nil || !bytes.Equal(read, plain) {
			t.Errorf("a deposit of %d bytes gave other reports: %v", len(deposit), err)
		}
	}
	if len(packed) > len(plain)*6/10 {
		t.Errorf("%d bytes were packed into %d", len(plain), len(packed))
	}
}
