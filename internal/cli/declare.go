package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func contractDeclareCommand() *cobra.Command {
	var (
		from, to timeFlag
		product  string
		mw       float64
		regions  []string
		sustain  time.Duration
		prices   map[string]string
		d        api.Declaration
	)
	cmd := byAuthority(&cobra.Command{
		Use:   "declare --from TIME --to TIME --product NAME --region NAME=MW[:PRODUCT]... --sustain TIME --reason TEXT",
		Short: "State what was sold in a past time that the books have wrong",
		Long: `State what was sold in a period after a backup, or in one that an accepted loss has
forgotten. Until then its contract is only assumed, and no statement of it can be closed.
Do the same for a time in which a thief's contract was in force. Then settle again.

Give --region for every region, with its product if that is not --product. --mw gives only
the total, which settles events, but leaves the pay of a fleet of several regions unknown.

This changes the books alone. It counts for all of the period that is past, whatever was
set for it, so give only the time in which just this was sold. Where
declarations overlap, the later one counts, but a price or a cut that it leaves out stays.
A statement that rests on one says so.

For a continuous --product, give --region and --price for just the regions that are to change.`,
	}, func(s session, _ []string) error {
		d.From, d.To, d.Prices = from.Time, to.Time, convertShares(prices, func(text string) contract.Price { return contract.Price(text) })
		if p, continuous := plan.ContinuousNamed(strings.ToLower(product)); continuous {
			return s.declareContinuous(p, d, regions, mw != -1)
		}
		if from.IsZero() || to.IsZero() || d.Reason == "" || sustain <= 0 || !isShare(mw) && (mw != -1 || regions == nil) {
			return errors.New("give the period, with --from and --to, the shares, with --region, or their sum, with --mw, the sustain time, with --sustain, and how you know, with --reason")
		}
		var err error
		if d.Product, err = loadProduct(product); err != nil {
			return err
		}
		if err := declareRegions(&d, regions); err != nil {
			return err
		}
		if isShare(mw) {
			d.Share = unit.FromMW(mw)
		}
		d.Sustain = api.InSeconds(sustain)
		if err := s.DeclareSale(s.ctx, d); err != nil {
			return err
		}
		return s.show(d, func(t table) { t.line("done, for all of that period that is past: settle its events again") })
	})
	cmd.Flags().Var(&from, "from", "the start of the period")
	cmd.Flags().Var(&to, "to", "the end of the period")
	cmd.Flags().StringVar(&product, "product", "", "a preset's name, or a file that defines the product")
	cmd.Flags().StringArrayVar(&regions, "region", nil, "a region's sale, as NAME=MW or NAME=MW:PRODUCT; repeat it for each")
	cmd.Flags().StringToIntVar(&d.Covers, "cover", nil, "a region's cover_percent, as NAME=PERCENT, if it was not that of the contract")
	cmd.Flags().StringToStringVar(&prices, "price", nil, "a region's price, as in 'north=12.5 EUR', if the books have none or a wrong one")
	cmd.Flags().Func("cut", "the cut, as a `PERCENT`, if it was not that of the contract", func(text string) error {
		cut, err := decimal(strings.TrimSpace(strings.TrimSuffix(text, "%")))
		if d.Cut = &cut; err != nil || !(cut >= 0 && cut <= 100) {
			return errors.New("give a percentage from 0 to 100, such as 12.5")
		}
		return nil
	})
	cmd.Flags().Float64Var(&mw, "mw", -1, "the sum of the regions' shares")
	cmd.Flags().DurationVar(&sustain, "sustain", 0, "for how long the response had to be held")
	cmd.Flags().StringVar(&d.Reason, "reason", "", "how you know, for the audit log")
	return cmd
}

// declareContinuous declares a continuous product's sales from the flags of one for dips. Its endurance is its own, so it needs no sustain time.
func (s session) declareContinuous(p plan.ContinuousProduct, d api.Declaration, regions []string, total bool) error {
	if err := declareRegions(&d, regions); err != nil {
		return err
	}
	switch {
	case d.From.IsZero() || d.To.IsZero() || d.Reason == "" || regions == nil || total || len(d.Products) > 0:
		return fmt.Errorf("give the period, with --from and --to, each region's share of %v, with --region NAME=MW, and how you know, with --reason", p)
	case d.Cut != nil || d.Covers != nil:
		return errors.New("a cut and a cover hold for all that a region sells: give them in a declaration of that time's product for dips")
	}
	if err := contract.CheckPrices(d.Prices, d.Shares); err != nil {
		return err
	}
	declared := api.ContinuousDeclaration{Reason: d.Reason}
	for _, region := range slices.Sorted(maps.Keys(d.Shares)) {
		declared.Sales = append(declared.Sales, api.ContinuousSale{From: d.From, To: d.To, Region: region, Product: p, Share: d.Shares[region], Price: d.Prices[region]})
	}
	if err := s.DeclareContinuous(s.ctx, declared); err != nil {
		return err
	}
	return s.show(declared, func(t table) { t.line("done, for all of that period that is past") })
}

// declareRegions gives a declaration the shares and products of each NAME=MW[:PRODUCT], and their sum.
func declareRegions(d *api.Declaration, regions []string) error {
	d.Shares, d.Products = map[string]unit.Watts{}, map[string]contract.Product{}
	for _, text := range regions {
		name, sale, _ := strings.Cut(text, "=")
		figure, product, own := strings.Cut(sale, ":")
		mw, err := strconv.ParseFloat(figure, 64)
		if _, twice := d.Shares[name]; twice || err != nil || !isShare(mw) {
			return fmt.Errorf("--region %q: give each region once, as in north=0.9 or coast=0.3:droop", text)
		}
		d.Shares[name] = unit.FromMW(mw)
		d.Share += d.Shares[name]
		if own {
			if d.Products[name], err = loadProduct(product); err != nil {
				return err
			}
		}
	}
	return nil
}

func isShare(mw float64) bool { return mw >= 0 && mw <= contract.MaxShare.MW() }
