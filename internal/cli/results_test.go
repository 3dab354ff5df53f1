package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// periodsIn returns each row's times in UTC and its watts, or the refusal.
func periodsIn(t *testing.T, text string) string {
	zone, err := time.LoadLocation("Europe/Stockholm")
	if err != nil {
		t.Fatal(err)
	}
	rows, file := resultsReader{zone: zone, regions: []string{"SE3", "SE4"}, ours: map[string]string{"FCR-D": "nordic-fcr-d-up"}}, csvInput{name: "f"}
	if err = file.read(strings.NewReader(text), resultColumns, rows.take); err == nil {
		err = file.badLinesError("refused")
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
		if got := periodsIn(t, text); got != want && (!strings.HasPrefix(got, "refused") || !strings.Contains(got, want)) {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	}
}
