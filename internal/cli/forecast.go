package cli

import (
	"strings"

	"github.com/spf13/cobra"
)

func forecastCommand() *cobra.Command {
	var product string
	cmd := remote(&cobra.Command{
		Use:   "forecast [DATE]",
		Short: "Say how many megawatts each region can sell in each hour of tomorrow",
		Long: `Say how many megawatts each region can sell in each hour of tomorrow: what it offered all
through that hour on nine days in ten, of the last 28. It needs nine days with that product,
at any share, and knows nothing of weekends or the weather. Shared batteries count for what
they would charge to, for a block that is booked in time. For a continuous product it is what
the batteries could hold if they sold nothing else, on days when the envelope allowed it.`,
		Args: cobra.MaximumNArgs(1),
	}, func(s session, args []string) error {
		if p := continuousNamed(product); p != 0 {
			product = p.String()
		} else if product != "" {
			p, err := loadProduct(product)
			if product = p.String(); err != nil {
				return err
			}
		}
		hours, err := s.Forecast(s.ctx, strings.Join(args, ""), product)
		if err != nil {
			return err
		}
		return s.show(hours, func(t table) {
			t.row("REGION", "PRODUCT", "FROM", "MW", "DAYS")
			unknown := false
			for _, h := range hours {
				unknown = unknown || h.Sellable == nil
				t.row(h.Region, h.Product, h.From.Format("2006-01-02 15:04 -07:00"), scaled((*int64)(h.Sellable), 1e6, 3, "UNKNOWN"), h.Days)
			}
			if unknown {
				t.line("UNKNOWN: the region had that product in that hour on fewer than nine of the last 28 days. DAYS says on how many")
			}
		})
	})
	cmd.Flags().StringVar(&product, "product", "", "a preset's name, or a file that defines the product (default: each region's standing one)")
	return cmd
}
