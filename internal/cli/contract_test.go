package cli

import (
	"strings"
	"testing"
	"text/tabwriter"
	"time"

	"prearm/api"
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
