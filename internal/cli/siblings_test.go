package cli

import (
	"strings"
	"testing"

	"prearm/internal/sys/command"
)

func TestRowsAddUpOnlyIfTheyAreSurelyOfOneTime(t *testing.T) {
	const (
		hour   = "date,hour,region,mw,price (EUR/MW/h),"
		both   = "09T11+1=1000000 09T11+1=2000000"
		series = "curveType,start,end,resolution,position,area,mw\n"
		span   = ",2030-01-09T00:00Z,2030-01-09T06:00Z,PT60M,"
		later  = "A03,2030-01-09T02:00Z,2030-01-09T06:00Z,PT60M,"
	)
	twice := func(heading, first, second string) string {
		return hour + heading + "\n2030-01-09,13,SE3,1,10," + first + "\n2030-01-09,13,SE3,2,11," + second
	}
	for text, want := range map[string]string{
		"from;region;mw;Price (EUR/MW/h)\n2030-01-09 06:00;SE3;1;10\n2030-01-09 06:15;SE3;1;11": "nothing says how long it lasts",
		"from,region,mw\n2030-01-09T06:30Z,SE3,1":                                               "nothing says how long it lasts",
		"from,resolution,region,mw\n2030-01-09T06:30Z,15 min,SE3,1":                             "09T06+0.25=1000000",
		"from,region,mw\n2030-01-09T06:00+05:30,SE3,1":                                          "09T00+1=1000000",

		twice("kvart", "1", "2"):                                             "could change what was sold",
		twice("part", "Q1", "Q2"):                                            "could change what was sold",
		twice("neljännes", "1", "2"):                                         "which is not understood",
		twice("del", "a", "b"):                                               "which is not understood",
		twice("bid id", "1", "2"):                                            both,
		twice("Bid", "1", "2"):                                               both,
		twice("note", "early", "late"):                                       both,
		twice("AuctionType", "D-1 early", "D-1 late"):                        both,
		twice("AuctionType", "D-1 early", "Total"):                           "is a total",
		twice("auction", "sum", "D-1 late"):                                  "is a total",
		twice("auction", "Total", "Total"):                                   both,
		twice("del", "same", "same"):                                         both,
		hour + "del\n2030-01-09,13,SE3,0,,1\n2030-01-09,13,SE3,2,11,2":       "which is not understood",
		hour + "why\n2030-01-09,13,SE3,0,,too dear\n2030-01-09,13,SE3,2,11,": "09T11+1=0 09T11+1=2000000",

		series + "A03" + span + "4,SE3,1\nA03" + span + "1,SE3,3\nA03" + span + "1,SE4,2": "09T03+3=1000000 09T00+3=3000000 09T00+6=2000000",
		series + "A03" + span + "1,SE3,3\nA03" + span + "3,SE3,0":                         "09T00+2=3000000 09T02+4=0",
		series + "A01" + span + "1,SE3,3\nA01" + span + "4,SE3,1":                         "09T00+1=3000000 09T03+1=1000000",
		series + "A03" + span + "1,SE3,3\nA03" + span + "1,SE3,0":                         "two series",
		series + "A03" + span + "1,SE3,3\n" + later + "1,SE3,1":                           "09T00+6=3000000 09T02+4=1000000",
		series + "A03" + span + "1,SE3,3\n" + later + "1,SE3,1\nA03" + span + "5,SE3,2":   "09T00+4=3000000 09T02+4=1000000 09T04+2=2000000",
		series + "A05" + span + "1,SE3,3":                                                 "is not understood",
		"curveType,date,position,area,mw\nA03,2030-01-09,1,SE3,3":                         "its whole series",
	} {
		if got := periodsIn(t, "Europe/Stockholm", text); got != want && (!strings.HasPrefix(got, "refused") || !strings.Contains(got, want)) {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	}
}

func TestOneAuctionsFileReplacesNoOthersSales(t *testing.T) {
	o := newOperator(t)
	const header = "from,to,region,mw,price,currency"
	row := func(rest string) string { return "\n2030-01-01T08:00Z,2030-01-01T09:00Z,north," + rest }
	books := func(text string, status int, says ...string) {
		t.Helper()
		o.writes("rows.csv", text)
		o.types("contract book rows.csv --oversell", status, says...)
	}
	early, late := row("3,12,EUR,D-1 early"), row("1,20,EUR,D-1 late")
	books(header+",auction"+row("3,,,D-1 early"), command.ExitOK)
	books(header+",auction"+early, command.ExitOK)
	books(header+",auction"+early, command.ExitOK)
	books(header+",auction"+late, command.ExitFailed, "is booked as 3 MW of static at 12 EUR, and would be 1 MW")
	books(header+",auction"+row("0,,,D-1 late"), command.ExitFailed, `only the auction "D-1 late"`)
	books(header+",auction"+early+late, command.ExitOK, "is now 4 MW")
	books(header+row("2,12,EUR"), command.ExitOK, "was booked as 4 MW")
}

func TestTheSummaryOfABookingEndsWithItsLastSale(t *testing.T) {
	o := newOperator(t)
	o.writes("rows.csv", "from,to,region,mw,price (EUR/MW/h)\n2030-01-01T08:00Z,2030-01-01T09:00Z,north,2,10\n2030-01-01T08:15Z,2030-01-01T08:30Z,north,1,11")
	o.types("contract book rows.csv --oversell", command.ExitOK, "2030-01-01T09:00:00Z")
}
