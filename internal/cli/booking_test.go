package cli

import (
	"fmt"
	"strings"
	"testing"

	"prearm/internal/sys/command"
)

// sells fails unless the blocks' times, products and shares are as given, whatever their layout.
func (o operator) sells(want string) {
	o.Helper()
	_, blocks, _ := strings.Cut(o.types("contract show", command.ExitOK), "blocks:")
	blocks, _, _ = strings.Cut(blocks, "based_on")
	short := strings.NewReplacer("from: 2030-01-01T", "", "to: 2030-01-01T", "", ":00:00Z", "", "shares_mw:", "")
	if got := strings.Join(strings.Fields(short.Replace(blocks)), " "); got != want {
		o.Errorf("the blocks are %q, want %q", got, want)
	}
}

func (o operator) setsBlock(from, to int, rest, flags string, status int, says ...string) {
	o.Helper()
	o.writes("block.yaml", fmt.Sprintf("blocks: [{from: 2030-01-01T%02d:00:00Z, to: 2030-01-01T%02d:00:00Z, %s}]", from, to, rest))
	o.types("contract set block.yaml --oversell "+flags, status, says...)
}

func TestABookingChangesOnlyWhatItNames(t *testing.T) {
	o := newOperator(t)
	o.writes("rows.csv", "from,to,region,product,mw\n2030-01-01T08:00Z,2030-01-01T12:00Z,north,static,1\n2030-01-01T08:00Z,2030-01-01T12:00Z,coast,droop,0")
	o.types("contract book rows.csv --oversell", command.ExitOK, "leaves another product's sale as it is, as in coast")
	o.sells("- 08 12 north: 1.0 products: north: static lost: {coast: [droop]}")

	// The block has no say in coast's product, even after it has been shown and set.
	o.writes("shown.yaml", o.types("contract show", command.ExitOK)+"products: {coast: droop}")
	o.types("contract set shown.yaml", command.ExitOK)
	o.setsBlock(8, 12, "shares_mw: {coast: 2}, product: droop", "", command.ExitFailed, "north has sold static")
	o.setsBlock(8, 9, "shares_mw: {coast: 2}", "", command.ExitOK)
	const both = "- 08 09 product: static coast: 2.0 north: 1.0 products: coast: droop"
	o.sells(both + " - 09 12 north: 1.0 products: north: static lost: {coast: [droop]}")

	o.setsBlock(9, 10, "shares_mw: {north: 1}", "", command.ExitFailed, "overlaps the one that is booked for north")
	o.setsBlock(9, 10, "shares_mw: {north: 1}", "--overwrite --dry-run", command.ExitOK, "From 2030-01-01T10:00:00")
	o.setsBlock(9, 10, "shares_mw: {north: 1}", "--overwrite", command.ExitOK)
	o.sells(both + " - 09 10 north: 1.0 products: north: static")
	o.types("audit", command.ExitOK, "cancelled the block from 2030-01-01T10:00:00.000Z to 2030-01-01T12:00:00.000Z, which had static in north: north 1 MW")

	o.types("region add hill", command.ExitOK)
	o.types("disarm hill", command.ExitOK)
	o.types("region retire hill", command.ExitOK)
	o.types("disarm --all", command.ExitOK, "coast, north")
}
