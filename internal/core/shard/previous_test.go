package shard

import (
	"os"
	"testing"
	"time"

	"prearm/protocol/contract"
)

// The release of format 2 wrote the snapshot, of an empty shard that was turning from droop.
func TestAnUpgradeKeepsAChangeOfProduct(t *testing.T) {
	snapshot, err := os.ReadFile("testdata/swapping.format2")
	if err != nil {
		t.Fatal(err)
	}
	s, err := Inherit(snapshot)
	if err != nil {
		t.Fatal(err)
	}
	if want := (swap{renews: true, from: contract.Droop, ends: time.Minute}); s.swap != want {
		t.Errorf("its swap is %+v, want %+v", s.swap, want)
	}
}
