package cli

import (
	"strings"
	"testing"

	"prearm/api"
	"prearm/internal/sys/command"
	"prearm/protocol/contract"
)

func TestOneFileBooksBothKindsOfProduct(t *testing.T) {
	o := newOperator(t)
	o.writes("rows.csv", "\ufefffrom;to;region;product;direction;mw;price;currency\r\n"+
		"2030-01-01T08:00Z;2030-01-01T09:00Z;north;FCR-N;Symmetric;1,5;20;EUR\r\n"+
		"2030-01-01T08:00Z;2030-01-01T09:00Z;north;static;Up;1;4;EUR\r\n"+
		"2030-01-01T08:00Z;2030-01-01T09:00Z;north;FCR-N;;0,5;30;EUR\r\n")
	const book = "contract book rows.csv --read-as FCR-N=nordic-fcr-n "
	o.types(book+"--oversell", command.ExitFailed, "prearm envelope widen")
	o.sells("")

	o.types("envelope widen nordic-fcr-n continental-fcr", command.ExitFailed, "one continuous product")
	o.types("envelope widen Nordic-FCR-N", command.ExitOK, "nordic-fcr-n")
	o.types("envelope widen continental-fcr", command.ExitFailed, "nordic-fcr-n was allowed")
	o.types("envelope widen static --sustain 15m", command.ExitFailed, "name those products too")
	o.types(book+"--oversell --dry-run", command.ExitOK, "nordic-fcr-n, in both directions", "nothing was booked")
	o.sells("")
	o.types(book+"--oversell", command.ExitOK, "earn 4.00 EUR", "earn 45.00 EUR")
	o.sells("- 08 09 north: 1.0 products: north: static prices: north: 4 EUR")
	o.types("audit", command.ExitOK, "booked 2 results for nordic-fcr-n", "2.000 MW hours")
	o.types("status", command.ExitOK, "0.000 MW armed of 0.000 MW sold (nordic-fcr-n)", "REACH")
	o.types("telemetry show", command.ExitOK, "nordic-fcr-n")
	o.types("forecast --product nordic-fcr-n", command.ExitOK, "nordic-fcr-n", "UNKNOWN")

	o.types("contract show", command.ExitOK, "# north from 2030-01-01T08:00:00Z to 2030-01-01T09:00:00Z: 2 MW of nordic-fcr-n")

	o.writes("again.csv", "from,to,region,product,mw\n2030-01-01T08:30Z,2030-01-01T09:00Z,north,nordic-fcr-n,0")
	o.types("contract book again.csv --dry-run", command.ExitOK, "north from 2030-01-01T08:30:00Z is booked as 2 MW of nordic-fcr-n at ", "would be 0 MW of nordic-fcr-n")
	o.writes("mixed.csv", "from,region,product,mw\n2030-01-01T08:00Z,north,static,0\n2030-01-01T10:00Z,north,nordic-fcr-n,1")
	o.types("contract book mixed.csv", command.ExitFailed, "nothing was booked", "known to reach 0.000 MW")
	o.sells("- 08 09 north: 1.0 products: north: static prices: north: 4 EUR")
	o.types("envelope widen fcr-n", command.ExitFailed, "the continuous ones are nordic-fcr-n and continental-fcr")
	o.writes("standing.yaml", "product: nordic-fcr-n")
	o.types("contract set standing.yaml", command.ExitFailed, "is a continuous product")

	o.writes("alone.csv", "from,region,mw\n2030-01-01T09:00Z,north,2")
	o.types("contract book alone.csv --product nordic-fcr-n", command.ExitFailed, "known to reach 0.000 MW", "--oversell")
	if shown := o.types("contract book alone.csv --product nordic-fcr-n --oversell --json", command.ExitOK); strings.Count(shown, `"share_w": 2000000`) != 2 {
		t.Errorf("the sales are not two hours of 2 MW: %s", shown)
	}
}

func TestARowOfAContinuousProductIsNotTakenForAnother(t *testing.T) {
	const head = "date,from,region,product,direction,mw\n"
	for text, want := range map[string]string{
		"2030-01-09,13:00,SE3,nordic-fcr-n,up,1":                                         "sold in both at once",
		"2030-01-09,13:00,SE3,nordic-fcr-n,,1\n2030-01-09,13:00,SE3,FCR-D,,2":            "09T12+1=1000000 09T12+1=2000000",
		"2030-01-09,13:00,SE3,nordic-fcr-n,,1\n2030-01-09,13:00,SE3,nordic-fcr-n,both,2": "add up only if each has a price",
		"2030-01-09,13:00,SE3,FCR-N,Symmetric,1":                                         `--read-as "FCR-N=OURS"`,
		// The hour that occurs twice is counted for each product by itself.
		"2030-10-27,02:00,SE3,,,0\n2030-10-27,02:00,SE3,nordic-fcr-n,,0\n2030-10-27,02:00,SE3,nordic-fcr-n,,0": "27T00+1=0 27T00+1=0 27T01+1=0",
	} {
		if got := periodsIn(t, "Europe/Stockholm", head+text); !strings.Contains(got, want) {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	}
}

func TestAColumnThatNamesAContinuousProductIsNotIgnored(t *testing.T) {
	for _, p := range contract.ContinuousPresets {
		if got := periodsIn(t, "UTC", "from,region,mw,reserve\n2030-01-09 13:00,SE3,1,"+p.String()); !strings.Contains(got, "could change what was sold") {
			t.Errorf("a row for %v gives %q", p, got)
		}
	}
}

func TestAContinuousPlanIsCalledSureOnlyWhileItsLeaseIs(t *testing.T) {
	for want, c := range map[string]api.ContinuousPlan{
		"no share; 0 W is armed, and it could hold 3000 W":                     {Reach: 3000},
		"no share, and was last sent 900 W; 0 W is armed":                      {Sent: 900},
		"holds 900 W each way, surely valid for 25 s more; 900 W is armed":     {Held: 900, Sent: 900, Armed: 900, LeaseLeft: 25},
		"may still hold 900 W each way, and was last sent 500 W; 0 W is armed": {Held: 900, Sent: 500},
	} {
		if got := describeContinuousPlan(&c); !strings.HasPrefix(got, want) {
			t.Errorf("%+v is described as %q", c, got)
		}
	}
}

func TestARefusedWideningNamesTheProductsThatItLacks(t *testing.T) {
	o := newOperator(t)
	o.types("envelope widen nordic-ffr nordic-fcr-n", command.ExitOK, "nordic-ffr")
	o.types("envelope widen nordic-fcr-d-up", command.ExitFailed, "name those products too (missing: nordic-ffr, nordic-fcr-n)")
	o.types("envelope widen nordic-fcr-d-up nordic-ffr", command.ExitFailed, "(missing: nordic-fcr-n)")
	o.types("envelope widen nordic-fcr-d-up nordic-ffr nordic-fcr-n", command.ExitOK, "nordic-fcr-d-up")
}

func TestAPastContinuousSaleIsDeclared(t *testing.T) {
	o := newOperator(t)
	o.types("envelope widen nordic-fcr-n", command.ExitOK)
	const declare = "contract declare --from 1999-12-31T08:00:00Z --to 1999-12-31T09:00:00Z --product nordic-fcr-n --reason letter "
	o.types(declare+"--mw 1", command.ExitFailed, "--region NAME=MW")
	o.types(declare+"--region north=1 --cut 5", command.ExitFailed, "product for dips")
	o.types(declare+"--region north=1 --price coast=3", command.ExitFailed, "a price and no share")
	o.types(declare+"--region north=1 --price north=none", command.ExitOK, "done")
	o.types("audit", command.ExitOK, "declared (letter)", "north 1 MW")
}
