package node_test

import (
	"testing"

	"prearm/internal/sys/known"
)

// Line 63: a removed node is refused for good.
func TestThreeRetiredIdentitiesGiveNoFleetConfigToAnEmptyNode(t *testing.T) {
	if known.Bug(t, "K35", "node f has the fleet config") {
		return
	}
	onBench(t, func(b bench) {
		empty, _, _ := b.forgeForEmptyNode("", "c")
		b.demandFleetConfig(nil, empty)
	})
}
