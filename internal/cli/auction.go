package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/core/reserve"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// oversellFlag adds the confirmation of a sale that the fleet could not fill now. It is off because such a sale is
// usually a slip of the unit. Turn it on if the homes will be there by then. See journal/auction-day.md.
func oversellFlag(cmd *cobra.Command, oversell *bool) {
	cmd.Flags().BoolVar(oversell, "oversell", false, "sell more than a region now offers")
}

func contractBookCommand() *cobra.Command {
	var (
		form     recordingForm
		product  string
		ours     map[string]string
		oversell bool
		dryRun   bool
		prices   priceForm
	)
	cmd := remote(&cobra.Command{
		Use:   "book RESULTS.csv",
		Short: "Book an auction's results",
		Long: `Book an auction's results: all of them, or none. A row replaces only what is booked for its own region and time.
Give each row's times, or its date and the number of its hour, from 1 to 23, 24 or 25.
For other steps than hours, give a position, and a resolution such as PT15M.
Rows for the other direction than this fleet's are left out. A region named
like SE3-nordic-ffr takes the rows of SE3 for that product.
A price is for a megawatt in an hour. Rows of one hour add up, if each has a price.
Rows for nordic-fcr-n or continental-fcr are sold beside the region's product for dips.

from,to,region,product,mw,price,currency
2030-01-09 00:00,2030-01-09 01:00,north,nordic-fcr-d-up,4.2,12.50,EUR
2030-01-09 01:00,2030-01-09 02:00,north,nordic-fcr-d-up,0,,`,
		Args: cobra.ExactArgs(1),
	}, func(s session, args []string) error {
		before, err := s.Contract(s.ctx)
		if err != nil {
			return err
		}
		rows := resultsReader{
			zone: form.zone, order: form.order, product: product, ours: ours, prices: prices,
			regions: slices.Sorted(maps.Keys(before.Contract.Shares)), side: before.Contract.Product.Side,
		}
		cluster, err := s.Cluster(s.ctx)
		if err != nil {
			return err
		}
		if zone, err := time.LoadLocation(cluster.TimeZone); err != nil {
			return err
		} else if zone != time.UTC { // which is only the default
			rows.zone = cmp.Or(rows.zone, zone)
		}
		rows.prices.unkept = cluster.Format < 4 // no earlier one takes a price
		file, err := readCSV(args[0], resultColumns, rows.take)
		if err != nil {
			return err
		}
		if err := rows.refusal(file, "nothing was booked"); err != nil {
			return err
		}
		if file.noteIgnored(s.err); rows.unpriced != nil {
			fmt.Fprintf(s.err, "%s: %v\n", args[0], rows.unpriced)
		}
		if len(rows.results) == 0 {
			return fmt.Errorf("nothing was booked: this fleet answers a %s in frequency, and every row is for the other direction", rows.side.Event())
		} else if rows.otherSide > 0 {
			fmt.Fprintf(s.err, "%s: ignoring %s for the other direction: book this file in that cluster too\n", args[0], english.Plural(rows.otherSide, "row", ""))
		}
		dips, continuous := rows.apart()
		seller, err := s.selling(reserve.Booked(dips, scheduleOf(before.Contract, 0), unit.FromTime(time.Now())), oversell)
		if err != nil {
			return err
		}
		var soldBefore []api.ContinuousSale
		if continuous != nil {
			if soldBefore, err = s.continuousSales(); err != nil {
				return err
			}
		}
		book := func(dryRun bool) (booked, error) {
			if cluster.Format < booksBothFrom && dips != nil && continuous != nil {
				return s.bookApart(before.Contract, soldBefore, dips, continuous, oversell, dryRun)
			}
			return s.book(seller, dips, continuous, dryRun)
		}
		zone := rows.shownZone()
		if column, auction := rows.soleAuction(file); auction != "" {
			would, err := book(true)
			if err != nil {
				return err
			}
			if err := refuseOneAuction(column, auction, rebookings(before.Contract, soldBefore, would), zone); err != nil {
				return err
			}
		}
		after, err := book(dryRun)
		if err != nil {
			return err
		}
		changes := describeRebookings(rebookings(before.Contract, soldBefore, after), zone, !dryRun)
		if !dryRun {
			printLines(s.err, changes)
		}
		return s.show(after, func(t table) {
			if dips != nil {
				printResults(t, dips, *after.ContractStatus, zone)
			}
			if continuous != nil {
				printContinuousResults(t, continuous, zone)
			}
			if dryRun && changes != nil {
				t.line("%s", strings.Join(changes, "\n"))
			}
			if printStoodDown(t, before); dryRun {
				t.line("this was a dry run, and nothing was booked")
			}
		})
	})
	form.addZoneFlags(cmd)
	prices.addFlags(cmd)
	cmd.Flags().StringVar(&product, "product", "", "for the rows that name none: a preset's name, or a file that defines it")
	cmd.Flags().StringToStringVar(&ours, "read-as", nil, "read the market's name of a product or region as ours: `THEIRS=OURS`, and may be repeated")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only say what would be booked or refused, and which booked sales would change")
	oversellFlag(cmd, &oversell)
	return cmd
}

func (s session) marketZone() (*time.Location, error) {
	cluster, err := s.Cluster(s.ctx)
	if err != nil {
		return nil, err
	}
	return time.LoadLocation(cluster.TimeZone)
}

// selling returns the client through which to make some sales, or why they are refused. The cluster makes the same
// check, but not until an upgrade from a release without it has been committed.
func (s session) selling(asked reserve.Asked, oversell bool) (*client.Client, error) {
	if oversell {
		return s.Overselling(), nil
	}
	if asked.Nothing() {
		return s.Client, nil
	}
	c, err := s.Capacity(s.ctx)
	if why := asked.Refusal(&c); why != "" {
		return nil, fmt.Errorf("nothing was changed: %s. To sell that all the same, add --oversell", why)
	}
	return s.Client, err
}

// scheduleOf converts a contract that the cluster has shown, without the blocks that have ended.
func scheduleOf(shown api.Contract, now unit.UTC) contract.Schedule {
	return reserve.ScheduleOf(shown, reserve.StandingOf(shown)).Without(func(b contract.Block) bool { return b.To <= now })
}

// raises returns what setting a contract would ask of the homes. If the cluster is going to refuse the contract, that is nothing.
func raises(before, given api.Contract, now unit.UTC) reserve.Asked {
	old := scheduleOf(before, now)
	next, err := reserve.Merge(old, given, slices.Sorted(maps.Keys(before.Shares)))
	if err != nil {
		return reserve.Asked{}
	}
	return reserve.Raises(old, next, now)
}

func printResults(t table, results []api.Result, status api.ContractStatus, zone *time.Location) {
	booked := printBooked(t, results, zone, func(region string) string { return megawatts(status.Contract.Shares[region]) })
	sold := scheduleOf(status.Contract, 0)
	if i := slices.IndexFunc(booked, func(r api.Result) bool {
		held := sold.At(unit.FromTime(r.From)).SaleOf(r.Region)
		return r.Product != nil && *r.Product != held.Product && held.Share > 0
	}); i >= 0 {
		t.line("a row of 0 MW leaves another product's sale as it is, as in %s from %s", booked[i].Region, booked[i].From.In(zone).Format(time.RFC3339))
	}
}

// printBooked sums each region's results, and returns those that had not ended. standing says what a region sells at other times.
func printBooked(t table, results []api.Result, zone *time.Location, standing func(region string) string) []api.Result {
	booked := slices.DeleteFunc(slices.Clone(results), func(r api.Result) bool { return !r.To.After(time.Now()) })
	byRegion := make(map[string][]api.Result)
	for _, r := range booked {
		byRegion[r.Region] = append(byRegion[r.Region], r)
	}
	t.row("REGION", "FROM", "TO", "ROWS", "OF 0 MW", "MW HOURS", "MW AT OTHER TIMES")
	for _, region := range slices.Sorted(maps.Keys(byRegion)) {
		own := byRegion[region]
		slices.SortFunc(own, func(a, b api.Result) int { return a.From.Compare(b.From) })
		lost, sold, last := 0, 0.0, slices.MaxFunc(own, func(a, b api.Result) int { return a.To.Compare(b.To) })
		for _, r := range own {
			if sold += r.Share.MW() * r.To.Sub(r.From).Hours(); r.Share == 0 {
				lost++
			}
		}
		t.row(region, own[0].From.In(zone).Format(time.RFC3339), last.To.In(zone).Format(time.RFC3339), len(own), lost, fmt.Sprintf("%.3f", sold), standing(region))
	}
	printWorth(t, booked)
	if ended := len(results) - len(booked); ended > 0 {
		t.line("%d of the rows had already ended, and were not booked", ended)
	}
	return booked
}

func printStoodDown(t table, status api.ContractStatus) {
	if len(status.StoodDown) > 0 {
		t.line("# stood down, whatever is sold, until prearm arm: %s", strings.Join(status.StoodDown, ", "))
	}
}

func disarmCommand() *cobra.Command {
	cmd := armingCommand(false, "disarm", "Take regions out of service, whatever has been sold")
	cmd.Long = cmd.Short + `. Each home gives up its share and its fallback at its next
check-in. A response that is running goes on, and a home that cannot be reached keeps its fallback.
What was sold stays sold, so statements and prearm pay show it as not held.`
	return cmd
}

func armCommand() *cobra.Command {
	return armingCommand(true, "arm", "Put disarmed regions back in service")
}

func armingCommand(armed bool, name, short string) *cobra.Command {
	var all bool
	cmd := remote(&cobra.Command{Use: name + " REGION...|--all", Short: short, Args: cobra.ArbitraryArgs}, func(s session, regions []string) error {
		if all == (len(regions) > 0) {
			return errors.New("name the regions, or give --all for the whole fleet")
		}
		status, err := s.Contract(s.ctx)
		if err != nil {
			return err
		}
		if all {
			regions = slices.Sorted(maps.Keys(status.Contract.Shares))
		}
		if status, err = s.SetArmed(s.ctx, armed, regions...); err != nil {
			return err
		}
		return s.show(status, func(t table) {
			t.line("homes follow at their next check-in, in about %v: see prearm status", status.Contract.CheckIn.Duration())
			printStoodDown(t, status)
		})
	})
	cmd.Flags().BoolVar(&all, "all", false, "every region")
	return cmd
}
