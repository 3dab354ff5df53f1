package fleet

import (
	"strings"
	"testing"

	"prearm/protocol/contract"
)

func TestTheAuditLogNamesOnlyTheRegionsThatSellAnotherProductThanMost(t *testing.T) {
	standing, block := sold(contract.Static, 1, 1), contract.Block{Products: map[string]contract.Product{"north": contract.Static}}
	for _, region := range []string{"a", "b", "c", "d", "e"} {
		standing.Shares[region], block.Products[region] = 1, contract.Droop
	}
	const want = ", droop in every region but coast and north, static in north"
	if got := describeSchedule(contract.Schedule{Standing: standing, Blocks: []contract.Block{block}}); !strings.HasSuffix(got, want) {
		t.Errorf("it says %q", got)
	}
}
