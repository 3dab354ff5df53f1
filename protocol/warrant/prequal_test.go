package warrant

import (
	"crypto/ed25519"
	"errors"
	"reflect"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

var signal = Signal{
	Points: []Point{{0, 49_900}, {time.Second, 49_900}, {time.Second, 49_800}, {3 * time.Second, 49_700}, {20 * time.Second, 49_700}},
	Sine:   Sine{From: 4 * time.Second, Period: 4 * time.Second, Periods: 2, Amplitude: 100},
}

func TestASignalStepsRampsAndSwings(t *testing.T) {
	for ms, want := range map[time.Duration]unit.Millihertz{-5: 49_900, 999: 49_900, 1000: 49_800, 2000: 49_750, 5000: 49_800, 11_000: 49_600, 13_000: 49_700, 99_000: 49_700} {
		if got := signal.At(ms * time.Millisecond); got != want {
			t.Errorf("at %d ms it is %v, want %v", int(ms), got, want)
		}
	}
}

func TestATestOpensOnlyAsItWasSigned(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public := checkin.PublicKey(key.Public().(ed25519.PublicKey))
	test := &Test{Start: 1_800_000_000_000, Shards: []checkin.ShardID{3, 4}, MostWatts: 5000, Signal: signal}
	signed := []byte(test.Sign(key))
	if opened, err := Signed(signed).Test(public); err != nil || !reflect.DeepEqual(opened, test) {
		t.Fatalf("%+v: %v", opened, err)
	}
	for i := range signed {
		signed[i] ^= 1
		if _, err := Signed(signed).Test(public); !errors.Is(err, ErrForged) {
			t.Errorf("with byte %d changed: %v", i, err)
		}
		signed[i] ^= 1
	}
}
