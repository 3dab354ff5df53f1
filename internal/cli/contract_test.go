package cli

import (
	"reflect"
	"regexp"
	"strings"
	"testing"
	"text/tabwriter"
	"time"

	"prearm/api"
	"prearm/internal/sys/command"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func TestSettingAContractNamesTheSharesThatABlockKeeps(t *testing.T) {
	block := func(shares map[string]unit.Watts) []api.Block {
		return []api.Block{{From: time.Unix(1_900_000_000, 0), Shares: shares}}
	}
	own, tampered := block(map[string]unit.Watts{"north": 120}), block(map[string]unit.Watts{"north": 120, "coast": 40})
	printed := func(booked []api.Block) string {
		var b strings.Builder
		out := table{tabwriter.NewWriter(&b, 0, 0, 1, ' ', 0)}
		printBookings(out, own, booked)
		if err := out.Flush(); err != nil {
			t.Fatal(err)
		}
		return b.String()
	}
	if got := printed(tampered); !strings.Contains(got, "its own shares for [coast]") {
		t.Errorf("of a block that keeps a share, it says %q", got)
	}
	if got := printed(own); got != "" {
		t.Errorf("of a block that is as given, it says %q", got)
	}
}

func TestWhatAContractFileLeavesOutStaysAsItIs(t *testing.T) {
	standing := api.Contract{Product: contract.Droop, Lease: 60, Sustain: 600, Shares: map[string]unit.Watts{"north": 7, "coast": 3}, BasedOn: "read"}
	// Even --overwrite must not put back a part that was only read, if another operator has changed it since.
	got, err := parseContract([]byte("shares_mw: {north: 2}"), standing, true)
	want := api.Contract{Product: contract.Droop, Lease: 60, Sustain: 600, Shares: map[string]unit.Watts{"north": 2e6, "coast": 3}, BasedOn: "read", ReplaceBlocks: true}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestOverwritingWithAShownContractUndoesEveryLaterChange(t *testing.T) {
	o := newOperator(t)
	ours := o.types("contract show", command.ExitOK)
	o.writes("ours.yaml", ours)
	o.writes("theirs.yaml", "products: {north: droop}\ncover_percent: {coast: 900}\nfallback_percent: 0\ncheck_in: 1s")
	o.types("contract set theirs.yaml --oversell", command.ExitOK)
	o.types("contract show", command.ExitOK, "north: droop")
	o.types("contract set ours.yaml --overwrite", command.ExitOK)
	terms := regexp.MustCompile(`(?ms)^product:.*^based_on`)
	if got := o.types("contract show", command.ExitOK); terms.FindString(got) != terms.FindString(ours) || !terms.MatchString(ours) {
		t.Errorf("got\n%s\nwant\n%s", got, ours)
	}
}

func TestAFileVouchesForTheSharesOnlyIfItGivesThemAll(t *testing.T) {
	c := api.Contract{Shares: map[string]unit.Watts{"north": 7, "coast": 3}}
	for text, want := range map[string]bool{"fallback_percent: 5": true, "shares_mw: {north: 1}": true, "shares_mw: {north: 1, coast: 0}": false} {
		if omitsShares([]byte(text), c) != want {
			t.Errorf("%q omits a share: %v", text, !want)
		}
	}
}

func TestASaleIsDeclaredByRegionOrByItsTotal(t *testing.T) {
	o := newOperator(t)
	const declare = "contract declare --from 1999-01-01T00:00:00Z --to 1999-01-02T00:00:00Z --product static --sustain 15m --reason known "
	o.types(declare+"--mw 0.3", command.ExitOK)
	o.types(declare+"--region north=0.2 --region coast=0.1:droop", command.ExitOK)
	o.types("audit", command.ExitOK, "0.3 MW static, but droop in coast", "shares: coast 0.1 MW, north 0.2 MW")
	for _, bad := range [][]string{{"north"}, {"north=0,3"}, {"north=NaN"}, {"north=1", "north=2"}, {"north=1:drop"}} {
		if declareRegions(new(api.Declaration), bad) == nil {
			t.Errorf("%q is taken", bad)
		}
	}
}
