package cli

import (
	"strings"
	"testing"
	"text/tabwriter"

	"prearm/api"
)

func TestTheStatementOfOneHomeShowsItsEnergy(t *testing.T) {
	var statement api.Statement
	statement.Totals = api.Totals{Records: 1, Delivered: 1, Energy: 14_400}
	statement.Notes = api.NoteTotals{Records: 1, Notes: api.Notes{Assumed: 7200, WayBack: 216_000}}

	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 1, ' ', 0)
	printStatement(table{w}, statement)
	if err := w.Flush(); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"in 1 record: 0.002 kWh of the energy is assumed", "0.060 kWh more was planned for the way back", " 0.004\n"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("no %q in:\n%s", want, &text)
		}
	}
}

// C770.
func TestAStatementSaysThatLoadsStayedOff(t *testing.T) {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 1, ' ', 0)
	printStatement(table{w}, api.Statement{StayedOff: 45_000})
	if err := w.Flush(); err != nil || !strings.Contains(text.String(), "loads with 0.045 MW were shed three times") {
		t.Errorf("it says:\n%s (%v)", &text, err)
	}
}

// S10 and B1751.
func TestAStatementSaysWhyItHasNoPayFactor(t *testing.T) {
	for want, statement := range map[string]api.Statement{"THE DIP MAY BE INVENTED": {Unwitnessed: true}, "THE ROSTER IS NOT KNOWN": {RosterUnconfirmed: true}} {
		var text strings.Builder
		w := tabwriter.NewWriter(&text, 0, 0, 1, ' ', 0)
		printStatement(table{w}, statement)
		if err := w.Flush(); err != nil || !strings.Contains(text.String(), want) || !strings.Contains(text.String(), "pay factor UNKNOWN") {
			t.Errorf("no %q in:\n%s (%v)", want, &text, err)
		}
	}
}
