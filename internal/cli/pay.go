package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/internal/core/pay"
	"prearm/protocol/checkin"
)

func payCommand() *cobra.Command {
	var out, device, region string
	cmd := remote(&cobra.Command{
		Use:   "pay MONTH",
		Short: "Add up what was sold, held, delivered and earned in a month, such as 2027-01",
		Long: `Add up what was sold, held and delivered in one of the market's months, such as 2027-01.
With --out it writes each region's hours, and each home's part, which add up to the same.
If sales have prices, it also writes the revenue and each home's earnings, by day and product.
Settle the month's events first. A figure that cannot be known is left empty.`,
		Args: cobra.ExactArgs(1),
	}, func(s session, args []string) error {
		if device != "" {
			return s.showEarnings(device, region, args[0])
		} else if region != "" {
			return errors.New("--region says where to look for a --device: give that too")
		}
		m, err := s.Month(s.ctx, args[0])
		if err != nil {
			return err
		}
		var homes map[string]pay.Homes
		if out != "" {
			if homes, err = s.homesOf(&m, args[0]); err != nil {
				return err
			}
			if err := s.writeMonth(&m, homes, args[0], out); err != nil {
				return err
			}
		}
		defer s.tellOfMissedDips(&m) // after the figures, which need not wait for it
		return s.show(m, func(t table) {
			printMonth(t, &m)
			printDoubts(t, &m, homes)
			if printRevenue(t, &m); m.Revenue != nil && out != "" && time.Since(m.To) < time.Hour {
				t.line("the files of money were made a moment later, so they may have a little more for today")
			}
		})
	})
	cmd.Flags().StringVar(&out, "out", "", "the `DIR` for MONTH-hours.csv and MONTH-homes.csv, and with prices MONTH-revenue.csv and MONTH-earnings.csv")
	cmd.Flags().StringVar(&device, "device", "", "show only what the device with this `NAME|ID` earned on each day")
	cmd.Flags().StringVar(&region, "region", "", "look for that name only in this region")
	cmd.MarkFlagsMutuallyExclusive("out", "device")
	return cmd
}

// scaled writes a figure in a larger unit, or the given text if it is not known.
func scaled[T int64 | float64](figure *T, unit float64, decimals int, unknown string) string {
	if figure == nil {
		return unknown
	}
	return strconv.FormatFloat(float64(*figure)/unit, 'f', decimals, 64)
}

// summed writes a month's figure or, if some hours lack theirs, the sum of the rest.
func summed(whole *int64, known int64, unit float64, decimals int) string {
	if known == 0 {
		return scaled(whole, unit, decimals, "UNKNOWN")
	}
	return scaled(whole, unit, decimals, scaled(&known, unit, decimals, "")+"+UNKNOWN")
}

func printMonth(t table, m *api.Month) {
	t.line("from %s to %s, by the clocks of %s\n", when(m.From), when(m.To), m.TimeZone)
	t.row("REGION", "SOLD MW·H", "HELD", "PAYABLE", "DELIVERED KWH")
	for _, sum := range m.Regions {
		t.row(sum.Region, summed(sum.Sold, sum.Known.Sold, 1e6, 3), scaled(&sum.Held, 1e6, 3, ""),
			summed(sum.Payable, sum.Known.Payable, 1e6, 3), summed(sum.Delivered, sum.Known.Delivered, 3.6e9, 2))
	}
	var unsettled, unscored, open []uint64
	for _, e := range slices.Concat(m.Earlier, m.Events) {
		if e.Unscored {
			unscored = append(unscored, e.Event)
		}
		if e.Revision == 0 {
			unsettled = append(unsettled, e.Event)
		} else if !e.Closed {
			open = append(open, e.Event)
		}
	}
	if unsettled != nil {
		t.line("\nevents %v are not settled: run prearm settle on each", unsettled)
	}
	if unscored != nil {
		t.line("\nthe statements of events %v have no pay factor, so their hours have no pay: prearm settle says why", unscored)
	}
	if open != nil {
		t.line("\nthe statements of events %v are not closed, so their figures may change", open)
	}
}

// printDoubts says why figures are unknown or estimated.
func printDoubts(t table, m *api.Month, homes map[string]pay.Homes) {
	if i := slices.IndexFunc(m.Hours, func(h api.RegionHour) bool { return h.Sold == nil }); i >= 0 {
		if m.ContractUnset {
			t.line("\nthe whole contract has not been set since a restore or an accepted loss, and until it is no new hour has any pay: first give prearm contract set " +
				"a file with the product, the lease, the sustain time and every region's share, as prearm contract show prints them")
		}
		t.line("\nthe books do not say what each region sold in some hours, first in that from %s: give that with prearm contract declare --region, "+
			"once for each contract or block that prearm audit lists for these periods, and only for the time in which it was sold:", when(m.Hours[i].From))
		printDeclarations(t, m)
	}
	if i := slices.IndexFunc(m.Hours, func(h api.RegionHour) bool { return h.Forgotten }); i >= 0 {
		t.line("\nwhat was held may be too low in some hours, first in that from %s: %s", when(m.Hours[i].From), forgottenEarnsNothing)
	}
	if i := slices.IndexFunc(m.Hours, func(h api.RegionHour) bool { return h.Estimated }); i >= 0 {
		t.line("\nwhat was held is estimated in some hours, first in that from %s: %s", when(m.Hours[i].From), tooMuchDisowned)
	}
	if i := slices.IndexFunc(m.Hours, func(h api.RegionHour) bool { return h.CoverAssumed }); i >= 0 {
		t.line("\npay is estimated in some hours, first in that from %s, since the books lack that time's cover_percent and take a later one: give each region's with prearm contract declare --region --cover", when(m.Hours[i].From))
	}
	if i := slices.IndexFunc(m.Hours, func(h api.RegionHour) bool { return h.RegionUnknown > 0 }); i >= 0 {
		t.line("\nsome energy may be under the wrong region, first in the hour from %s, since a move was forgotten: the fleet's sum is right, and so is each home's", when(m.Hours[i].From))
	}
	estimated := 0
	for _, region := range homes {
		for _, h := range region {
			if h.Estimated {
				estimated++
			}
		}
	}
	if estimated > 0 {
		t.line("\npay is estimated for %d of the homes: they held power in an hour whose pay is estimated, or the books do not say in which hours they did", estimated)
	}
}

// printDeclarations gives the command for each run of hours whose sales are unknown. Its capitals are what the books lack.
func printDeclarations(t table, m *api.Month) {
	var regions string
	for _, r := range m.Regions {
		regions += " --region " + r.Region + "=MW"
	}
	var runs [][2]time.Time
	for _, h := range m.Hours {
		if h.Sold != nil {
			continue
		}
		if len(runs) == 0 || h.From.After(runs[len(runs)-1][1]) {
			runs = append(runs, [2]time.Time{h.From})
		}
		runs[len(runs)-1][1] = h.From.Add(time.Hour)
	}
	for _, run := range runs {
		if run[1].After(m.To) {
			run[1] = m.To
		}
		t.line("  prearm contract declare --from %s --to %s --product NAME --sustain TIME%s --reason TEXT", when(run[0]), when(run[1]), regions)
	}
}

const forgottenEarnsNothing = "a restore or an accepted loss forgot what homes held for a time, and that time earns nothing, even once it is declared"

const tooMuchDisowned = "a disowned device moved under a release that did not record when it left, so too much may be left out"

func caveat(estimated bool) string {
	if estimated {
		return "estimated"
	}
	return ""
}

func caveatsOf(h api.RegionHour) string {
	words := caveat(h.Estimated || h.CoverAssumed)
	if h.RegionUnknown > 0 {
		words += " region_unknown"
	}
	if h.Forgotten {
		words += " forgotten"
	}
	if h.MissedDip {
		words += " missed_dip"
	}
	return strings.TrimSpace(words)
}

func (s session) writeMonth(m *api.Month, homes map[string]pay.Homes, month, dir string) error {
	zone, err := time.LoadLocation(m.TimeZone)
	if err := errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	write := func(name string, rows func(write func(cells ...string))) error {
		return s.writeWhole(filepath.Join(dir, month+name), func(w io.Writer) error {
			out := csv.NewWriter(w)
			rows(func(cells ...string) { _ = out.Write(cells) }) // the writer keeps its first error
			out.Flush()
			return out.Error()
		})
	}
	if m.Revenue != nil {
		revenue, err := s.writeEarnings(month, dir)
		if err == nil {
			err = s.writeWhole(filepath.Join(dir, month+"-revenue.csv"), func(w io.Writer) error { return csv.NewWriter(w).WriteAll(revenue) })
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(write("-hours.csv", func(row func(...string)) {
		row("from", "region", "product", "sold_wh", "held_wh", "pay_factor", "payable_wh", "delivered_j", "caveat")
		for _, h := range m.Hours {
			row(h.From.In(zone).Format(time.RFC3339), h.Region, strings.Join(h.Products, " "), scaled(h.Sold, 1, 0, ""), fmt.Sprint(h.Held),
				scaled(h.Factor, 1, 4, ""), scaled(h.Payable, 1, 0, ""), scaled(h.Delivered, 1000, 3, ""), caveatsOf(h))
		}
	}), write("-homes.csv", func(row func(...string)) {
		row("device", "name", "region", "held_wh", "payable_wh", "delivered_j", "undecided_wh", "caveat")
		for _, sum := range m.Regions {
			region := sum.Region
			homes[region].Divide(m.Hours, region, func(h pay.Home, part pay.Sums) {
				device := h.ID.String()
				if h.ID == 0 {
					device = ""
				}
				row(device, h.Name, region, scaled(part.Held, 1, 0, ""), scaled(part.Payable, 1, 0, ""), scaled(part.Delivered, 1000, 3, ""), scaled(part.Undecided, 1, 0, ""), caveat(h.Estimated))
			})
		}
	}))
}

// homesOf returns each region's. It keeps one line for each home, however many events there were.
func (s session) homesOf(m *api.Month, month string) (map[string]pay.Homes, error) {
	homes := make(map[string]pay.Homes)
	for _, sum := range m.Regions {
		region := sum.Region
		homes[region] = make(pay.Homes)
		for after, more := "", true; more; {
			page, err := s.Holders(s.ctx, month, region, after)
			if err != nil {
				return nil, err
			}
			for _, h := range page.Homes {
				homes[region].Add(pay.HomeOf(h))
			}
			after, more = page.Next, page.Next != ""
		}
	}
	energy, err := s.Energy(s.ctx, month)
	if err != nil {
		return nil, err
	}
	defer energy.Close()
	delivered, read, tell := map[string]int64{}, 0, s.progress("read the energy of %d homes")
	err = readEnergy(energy, func(region string, h pay.Home) {
		read++
		tell(read)
		if own := homes[region]; own != nil {
			own.Add(h)
			delivered[region] += h.Delivered
		}
	})
	if err == nil && slices.ContainsFunc(m.Regions, func(r api.RegionMonth) bool { return r.Delivered != nil && *r.Delivered != delivered[r.Region] }) {
		err = errors.New("the homes' energy does not add up to the hours', as when a statement is revised meanwhile: try again")
	}
	return homes, err
}

// readEnergy visits the rows of a month's energy.
func readEnergy(records io.Reader, visit func(region string, h pay.Home)) error {
	file := csvInput{name: "the month's energy", keepsNoLines: true}
	err := file.read(records, []column{headed("device"), headed("name"), headed("region"), headed("energy_j")}, func(cells []string) error {
		joules, err := strconv.ParseFloat(cells[3], 64)
		var id checkin.DeviceID
		if cells[0] != "" {
			err = errors.Join(err, id.UnmarshalText([]byte(cells[0])))
		}
		if err == nil {
			visit(cells[2], pay.Home{ID: id, Name: strings.Clone(cells[1]), Delivered: int64(math.Round(joules * 1000))})
		}
		return err
	})
	return errors.Join(err, file.badLinesError("the month cannot be added up"))
}
