package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// periodsIn returns each row's times in UTC and its watts, or the refusal.
func periodsIn(t *testing.T, market, text string) string {
	zone, err := time.LoadLocation(market)
	if err != nil {
		t.Fatal(err)
	}
	rows, file := resultsReader{zone: zone, regions: []string{"SE3", "SE4"}, ours: map[string]string{"FCR-D": "nordic-fcr-d-up"}}, csvInput{name: "f"}
	if err = file.read(strings.NewReader(text), resultColumns, rows.take); err == nil {
		err = rows.refusal(&file, "refused")
	}
	if err != nil {
		return err.Error()
	}
	var periods []string
	for _, r := range rows.results {
		periods = append(periods, fmt.Sprintf("%s+%v=%d", r.From.UTC().Format("02T15"), r.To.Sub(r.From).Hours(), r.Share))
	}
	return strings.Join(periods, " ")
}

func TestAnAuctionsResultsAreReadInTheMarketsTime(t *testing.T) {
	const autumn = "26T23+1=0 27T00+1=0 27T01+1=0 27T02+1=0"
	for text, want := range map[string]string{
		"from,to,region,mw\n2030-01-09 00:00,2030-01-09 04:00,SE3,1.5":                                                                                   "08T23+4=1500000",
		"\ufeffDate;Start;End;Area;Volume (MW);EUR/MW\r\n9.1.2030;23:00;24:00;SE3;0,3;9\r\n9.1.2030;23:00;00:00;SE4;0;9":                                 "09T22+1=300000 09T22+1=0",
		"from,region,mw\n2030-01-09T00:00Z,SE3,1":                                                                                                        "09T00+1=1000000",
		"date,hour,region,mw\n2030-10-27,2,SE3,0\n2030-10-27,3,SE3,0\n2030-10-27,4,SE3,0\n2030-10-27,5,SE3,0":                                            autumn,
		"date,from,to,region,mw\n2030-10-27,01:00,02:00,SE3,0\n2030-10-27,02:00,02:00,SE3,0\n2030-10-27,02:00,03:00,SE3,0\n2030-10-27,03:00,04:00,SE3,0": autumn,
		"date,from,to,region,mw\n2030-10-27,01:00,02:00,SE3,0\n2030-10-27,02:00,03:00,SE3,0\n2030-10-27,02:00,03:00,SE3,0\n2030-10-27,03:00,04:00,SE3,0": autumn,
		"date,hour,region,mw\n2030-10-27,25,SE3,0":                                                                                                       "27T22+1=0",
		"date,from,to,region,mw\n2030-03-31,01:00,02:00,SE3,0\n2030-03-31,01:00,03:00,SE4,0":                                                             "31T00+1=0 31T00+1=0",
		"date,hour,region,mw\n2030-10-27,01 - 02,SE3,0\n2030-10-27,02 - 03,SE3,0\n2030-10-27,02:00-03:00,SE3,0\n2030-10-27,3–4,SE3,0":                    autumn,
		"date,hour,region,mw\n2030-10-27 00:00:00,2.0,SE3,0\n27/10/2030,3,SE3,0\n10/27/2030,4,SE3,0\n27 Oct 2030,5,SE3,0":                                autumn,
		"date,hour,region,direction,mw\n2030-01-09,2,SE3,Up,1\n2030-01-09,3,SE3,Down,2":                                                                  "09T00+1=1000000",
		"date,hour,region,product,direction,mw\n2030-01-09,2,SE3,FCR-D,Up,1\n2030-01-09,2,SE3,FCR-D,Down,2":                                              "09T00+1=1000000",
		"date,hour,region,product,mw\n2030-01-09,2,SE3,FCR-D,1\n2030-01-09,3,SE3,nordic-fcr-d-down,0":                                                    "09T00+1=1000000",

		"date,hour,region,direction,mw\n2030-01-09,2,SE3,Symmetric,1":                    "write up or down",
		"date,hour,region,product,direction,mw\n2030-01-09,2,SE3,nordic-fcr-d-down,up,1": "is not that of",
		"date,hour,region,mw\n2030-01-09,2.5,SE3,1":                                      "from 1 to 24",
		"date,hour,region,mw\n47492,2,SE3,1":                                             `date "47492"`,
		"date,hour,region,mw\nTotal,,,1":                                                 "totals",
		"date,hour,region,mw\n2030-03-31,24,SE3,0":                                       "from 1 to 23",
		"date,hour,region,mw\n2030-01-09,0,SE3,0":                                        "from 1 to 24",
		"from,region,mw\n2030-03-31 02:00,SE3,0":                                         "skipped that time",
		"from,region,mw\n01/02/2030 02:00,SE3,0":                                         "--dates",
		"from,region,mw\n2030-01-09 02:00,SE9,1":                                         `f:2: unknown region "SE9"`,
		"from,region,mw\n2030-01-09 02:00,SE3,":                                          "0 for a period that was lost",
		"from,region,product,mw\n2030-01-09 02:00,SE3,FCR-N,1":                           "unknown product",
		"date,from,to,region,mw\n2030-01-09,05:00,04:00,SE3,1.0":                         "no time after the start",
	} {
		if got := periodsIn(t, "Europe/Stockholm", text); got != want && (!strings.HasPrefix(got, "refused") || !strings.Contains(got, want)) {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	}
}

func TestEachCellOfAResultIsUsedOrRefused(t *testing.T) {
	const day, noon = "2030-01-08T23:00Z,2030-01-09T23:00Z", "09T11+1=1000000"
	for _, c := range []struct{ header, row, want string }{
		{"date,position,resolution", "2030-01-09,9,PT15M", "09T01+0.25=1000000"},
		{"date,position,resolution", "2030-10-27,100,15 min", "27T22+0.25=1000000"},
		{"date,position,resolution", "2030-01-09,97,PT15M", "from 1 to 96"},
		{"date,position,resolution", "2030-01-09,9,15", "write it as PT15M"},
		{"date,hour,resolution", "2030-01-09,9,PT15M", "head its column position"},
		{"date,hour,position", "2030-01-09,9,2", "both an hour and a position"},
		{"start,end,position,resolution", day + ",13,PT60M", noon},
		{"start,end,position,resolution", day + ",25,PT60M", "does not fit"},
		{"start,end,position", day + ",13", "does not fit"},
		{"start,end,position", day + ",1", "does not fit"},
		{"start,end,hour", day + ",1", "does not fit"},
		{"start,end,hour", day + ",12-13", "does not fit"},
		{"start,hour", "2030-01-09 00:00,13", "does not fit"},
		{"start,hour", "2030-01-09 12:00,13", noon},
		{"start,hour", "2030-01-09 12:00,12-13", noon},
		{"start,position", "2030-01-09 12:00,13", noon},
		{"start,duration", "2030-01-09 12:00,4h", "09T11+4=1000000"},
		{"start,time zone", "2030-01-09 11:00,UTC", noon},
		{"date,hour,utc_offset", "2030-10-27,13,+01:00", "27T10+1=1000000"},
		{"date,hour,utc_offset", "2030-10-27,25,+01:00", "27T22+1=1000000"},
		{"date,hour,utc_offset", "2030-03-31,13,+02:00", "31T11+1=1000000"},
		{"date,hour,utc_offset", "2030-10-27,1,+01:00", "the clocks change that day"},
		{"date,hour,utc_offset", "2030-10-27,13,+00:00", "27T12+1=1000000"},
		{"start", "2030-01-09 09:00-10:00", "in a time or in a zone"},
		{"date,hour,to", "2030-01-09,13,16:00", "does not end at"},
		{"date,hour", "2030-01-09,13.00", "by the clock as a range"},
		{"date,hour", "2030-01-09,12.00-13.00", noon},
		{"date,hour,quarter", "2030-01-09,13,2", `column "quarter"`},
		{"date,hour,unit", "2030-01-09,13,kW", `column "unit"`},
		{"date,hour,status", "2030-01-09,13,Rejected", `column "status"`},
		{"date,from,slut", "2030-01-09,12:00,16:00", `column "slut"`},
		{"from,Period end", "2030-01-09 12:00,2030-01-09 16:00", `column "Period end"`},
		{"date,hour,Period", "2030-01-09,13,2", `column "Period"`},
		{"date,hour,Period ID", "2030-01-09,13,2", `column "Period ID"`},
		{"date,hour,Product ID", "2030-01-09,13,A52", `column "Product ID"`},
		{"date,hour,Service ID", "2030-01-09,13,FFR", `column "Service ID"`},
		{"date,from,Sluttid", "2030-01-09,12:00,16:00", `column "Sluttid"`},
		{"date,hour,Auction ID,Result ID,Unit ID,Per MW", "2030-01-09,13,FCR-D-0109,7,BESS-1,2.75", noon},
		{"date,from,to", "2030-01-10,2030-01-09 12:00,13:00", `date "2030-01-10" does not fit`},
		{"date,from,to", "2030-01-10,2030-01-09 12:00,2030-01-09 13:00", `date "2030-01-10" does not fit`},
		{"date,from,to", "2030-01-09,2030-01-09 12:00,13:00", noon},
		{"date,from", "2030-01-09,2030-01-08T23:00Z", "08T23+1=1000000"},
		{"date,from", "2030-01-08,2030-01-08T23:00Z", "08T23+1=1000000"},
		{"date,hour,time_zone", "2030-01-09,13,Local", `unknown zone "Local"`},
		{"date,hour,time_zone", "2030-01-09,13,localtime", `unknown zone "localtime"`},
		{"date,hour,cleared", "2030-01-09,13,0", `column "cleared"`},
		{"date,hour,sold", "2030-01-09,13,FALSE", `column "sold"`},
		{"date,hour,Tilldelad", "2030-01-09,13,Nej", `column "Tilldelad"`},
		{"date,hour,Bid", "2030-01-09,13,Not cleared", `column "Bid"`},
		{"date,hour,Bid", "2030-01-09,13,Not won", `column "Bid"`},
		{"date,hour,Bid", "2030-01-09,13,Failed", `column "Bid"`},
		{"date,hour,Country,Divisible,Clearing price", "2030-01-09,13,NO,no,2.75", noon},
		{"date,hour,Cleared,Linked", "2030-01-09,13,yes,no", noon},
		{"date,hour,Rejected", "2030-01-09,13,yes", `column "Rejected"`},
		{"date,from,time_zone", "2030-01-09,2030-01-08 23:00,UTC", "08T23+1=1000000"},
		{"date,hour,market", "2030-01-09,13,FCR-N", `column "market"`},
		{"date,hour,unit,status,€/MW,EUR/MW,Offered MW,Bid ID,Created,Vendor", "2030-01-09,13,MW,Accepted,2.75,2.75,3,b7,2030-01-08 17:00,Acme", noon},
	} {
		if got := periodsIn(t, "Europe/Stockholm", c.header+",region,mw\n"+c.row+",SE3,1"); got != c.want && (!strings.HasPrefix(got, "refused:\nf:2:") || !strings.Contains(got, c.want)) {
			t.Errorf("%q under %q gives %q, want %q", c.row, c.header, got, c.want)
		}
	}
}

func TestOnlyAVolumeIsBookedAsOne(t *testing.T) {
	for _, heading := range []string{"€/MW", "£ / MW", "$/MW", "?/MW", "\x80/MW", "MW (€)", "MW %"} {
		if got := periodsIn(t, "UTC", "from,region,volume,"+heading+"\n2030-01-09 12:00,SE3,0.4,2.75"); !strings.Contains(got, `no column "mw"`) && !strings.Contains(got, "UTF-8") {
			t.Errorf("%q gives %q", heading, got)
		}
	}
	for _, c := range []struct{ separator, first, second, want string }{
		{";", "1,500", "2", "=1500000"},
		{",", "1.500", "2", "=1500000"},
		{",", `"1,500"`, `"0,5"`, "=1500000"},
		{",", `"1,500"`, "2", `f:2: mw "1,500" could have decimals or thousands`},
		{";", "1.500", "0,5", `f:2: mw "1.500" could have decimals or thousands`},
	} {
		text := fmt.Sprintf("from|region|mw\n2030-01-09 12:00|SE3|%s\n2030-01-09 12:00|SE4|%s", c.first, c.second)
		if got := periodsIn(t, "UTC", strings.ReplaceAll(text, "|", c.separator)); !strings.Contains(got, c.want) {
			t.Errorf("%+v gives %q", c, got)
		}
	}
}

func TestARowIsByTheClockWhereTheClocksChange(t *testing.T) {
	for _, c := range []struct{ zone, row, want string }{
		{"Europe/Stockholm", "2030-10-27,00-03", "26T22+4=0"},
		{"Europe/Helsinki", "2030-10-27,00-04", "26T21+5=0"},
		{"Europe/Helsinki", "2030-03-31,03-06", "31T01+2=0"},
		{"America/Santiago", "2030-09-07,24", "08T03+1=0"},
		{"America/Santiago", "2030-09-08,1", "08T04+1=0"},
		{"America/Santiago", "2030-04-06,20-24", "06T23+5=0"},
	} {
		if got := periodsIn(t, c.zone, "date,hour,region,mw\n"+c.row+",SE3,0"); got != c.want {
			t.Errorf("%+v gives %q", c, got)
		}
	}
}
