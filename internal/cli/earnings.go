package cli

import (
	"bufio"
	"encoding/csv"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"prearm/api"
	"prearm/internal/core/pay"
)

// caveatWords explain the caveats of amounts.
var caveatWords = [][2]string{
	{"open", "a statement is not closed, or homes have yet to send their tallies, so the amount may change"},
	{"estimated", "it rests on an assumed price, cut or cover, or on offers that were not recorded for just the time of each price"},
	{"undecided", "it leaves out hours whose pay is not known: settle their events or, after a restore, set the whole contract and then declare what was sold"},
	{"unpriced", "this was sold with no price, and is in no amount: give one with prearm contract declare --price"},
	{"forgotten", "it may be too low: " + forgottenEarnsNothing},
}

func explainCaveats(t table, caveats []string) {
	for _, c := range caveatWords {
		if slices.Contains(caveats, c[0]) {
			t.line("%s: %s", c[0], c[1])
		}
	}
}

func orDash(text string) string {
	if text == "" {
		return "-"
	}
	return text
}

func printRevenue(t table, m *api.Month) {
	if m.Revenue == nil {
		return
	}
	t.line("")
	t.row("REGION", "PRODUCT", "PAYABLE MW·H", "CURRENCY", "REVENUE", "CUT", "HOMES", "CAVEAT")
	var caveats []string
	for _, r := range slices.Concat(m.Revenue, m.Totals) {
		if r.Region == "" {
			r.Region, r.Product = "all", "all"
		}
		t.row(r.Region, r.Product, scaled(&r.Payable, 1e6, 3, ""), orDash(r.Currency), orDash(r.Revenue), orDash(r.Cut), orDash(r.Homes), strings.Join(r.Caveats, " "))
		caveats = append(caveats, r.Caveats...)
	}
	explainCaveats(t, caveats)
}

func (s session) showEarnings(name, region, month string) error {
	device, err := s.findDevice(name, region)
	if err != nil {
		return err
	}
	e, err := s.Earnings(s.ctx, device.ID, month)
	if err != nil {
		return err
	}
	return s.show(e, func(t table) {
		t.line("%s (%v), from %s to %s, by the clocks of %s\n", device.Name, device.ID, when(e.From), when(e.To), e.TimeZone)
		if len(e.Days) == 0 {
			t.line("it has earned nothing: no offer of it is recorded for a time that its region had sold")
		} else {
			t.row("DAY", "REGION", "PRODUCT", "OFFERED KW·H", "CURRENCY", "EARNED", "CAVEAT")
		}
		var caveats []string
		for _, d := range slices.Concat(e.Days, e.Totals) {
			if d.Day == "" {
				d.Day, d.Region, d.Product = "all", "all", "all"
			}
			t.row(d.Day, d.Region, d.Product, scaled(&d.Offered, 1e3, 3, ""), orDash(d.Currency), orDash(d.Amount), strings.Join(d.Caveats, " "))
			caveats = append(caveats, d.Caveats...)
		}
		if explainCaveats(t, caveats); e.Undivided {
			t.line("some of its region's revenue is in no home's earnings, since the offers of that time are not recorded, or are still coming in")
		}
	})
}

// writeEarnings writes the file of earnings, and returns the rows of the file of revenue. Those come from the same answer, so the
// two agree even while the day goes on.
func (s session) writeEarnings(month, dir string) (revenue [][]string, _ error) {
	all, err := s.AllEarnings(s.ctx, month)
	if err != nil {
		return nil, err
	}
	defer all.Close()
	revenue = [][]string{{"region", "day", "product", "currency", "payable_wh", "revenue", "cut", "homes", "caveat"}}
	err = s.writeWhole(filepath.Join(dir, month+"-earnings.csv"), func(w io.Writer) error {
		rows := csv.NewReader(bufio.NewReaderSize(io.TeeReader(all, w), 1<<20))
		rows.ReuseRecord = true
		for {
			row, err := rows.Read()
			if err == io.EOF {
				return nil
			} else if err != nil {
				return err
			}
			if row[0] == pay.Aggregator {
				revenue = append(revenue, []string{row[3], row[4], row[5], row[6], row[10], row[11], row[7], row[12], row[9]})
			}
		}
	})
	return revenue, err
}
