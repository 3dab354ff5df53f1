package cli

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"prearm/api"
	"prearm/internal/cli/telemetry"
	"prearm/internal/sys/command"
	"prearm/internal/sys/iec104"
)

func telemetryCommand() *cobra.Command {
	show := remote(&cobra.Command{Use: "show", Short: "Print what a grid operator would see now"}, func(s session, _ []string) error {
		now, err := s.Telemetry(s.ctx)
		if err != nil {
			return err
		}
		return s.show(now, func(t table) { printTelemetry(t, now) })
	})
	return command.Group("telemetry", "Let a grid operator watch", show, telemetryServeCommand(), telemetryExportCommand())
}

func printTelemetry(t table, now api.Telemetry) {
	t.row("REGION", "PRODUCT", "SOLD MW", "HELD", "POWER", "BASELINE", "AGE", "ACTIVATED", "AGE", "ENDURANCE")
	for _, r := range now.Regions {
		power, activated := megawatts(r.Power), megawatts(r.Activated)
		if r.Unknown {
			power, activated = "?", "?"
		} else if r.Estimated {
			activated = "about " + activated
		}
		if !r.Whole {
			r.Region += " (NOT ALL HEARD)"
		}
		t.row(r.Region, r.Product, megawatts(r.Sold), megawatts(r.Held), power, megawatts(r.Baseline), fmt.Sprintf("%.0fs", r.BaselineAge),
			activated, fmt.Sprintf("%.0fs", r.ActivatedAge), r.Endurance.Duration().Round(time.Second))
		if c := r.Continuous; c != nil {
			if activated = "?"; c.Activated != nil {
				activated = "about " + megawatts(*c.Activated)
			}
			t.row(r.Region, c.Product, megawatts(c.Sold), megawatts(c.Held), "-", "-", "-", activated, "-", "-")
		}
	}
}

func telemetryServeCommand() *cobra.Command {
	var listen, dir string
	var station iec104.Station
	cmd := remote(&cobra.Command{
		Use:   "serve [REGION...] [--iec104 HOST:PORT] [--log DIR]",
		Short: "Read telemetry once a second, serve it over IEC 60870-5-104, and log it",
		Long: `Read telemetry once a second, until interrupted. A token with the role read is enough.
The log has every region. IEC 104 has those that are named, numbered from 1 in that order.
That protocol has no authentication, so listen only on the grid operator's private link.`,
		Args: cobra.ArbitraryArgs,
	}, func(s session, regions []string) error {
		switch {
		case listen+dir == "":
			return errors.New("give --log, or --iec104 with the regions that it is to serve, or both")
		case listen != "" && len(regions) == 0:
			return errors.New("name the regions that --iec104 is to serve, in the order of their numbers")
		}
		if dir != "" {
			if err := os.MkdirAll(dir, 0o755); err != nil {
				return err
			}
		}
		station.Log = slog.New(slog.NewTextHandler(s.err, nil))
		station.Update(time.Now(), telemetry.Points(api.Telemetry{}, regions))
		work, ctx := errgroup.WithContext(s.ctx)
		if listen != "" {
			listener, err := new(net.ListenConfig).Listen(ctx, "tcp", listen)
			if err != nil {
				return err
			}
			work.Go(func() error { return station.Serve(ctx, listener) })
		}
		relay := telemetry.Relay{Read: s.TelemetryReader(ctx).Read, Serve: station.Update, Regions: regions, Log: station.Log}
		if dir != "" {
			relay.Record = telemetry.Log(dir).Add
		}
		relay.Run(ctx)
		return work.Wait()
	})
	cmd.Flags().StringVar(&listen, "iec104", "", "listen at `HOST:PORT`; the usual port is 2404")
	cmd.Flags().Uint16Var(&station.Address, "common-address", 1, "the station's common address")
	cmd.Flags().StringVar(&dir, "log", "", "append each reading to files in `DIR`")
	return cmd
}

func telemetryExportCommand() *cobra.Command {
	var dir, out, product string
	var from, to timeFlag
	cmd := &cobra.Command{
		Use:   "export REGION --log DIR --product NAME --from TIME --to TIME --out FILE",
		Short: "Write a period of the log in the Nordic operators' columns",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if dir == "" || out == "" || product == "" || from.IsZero() || !to.After(from.Time) || to.Year() > from.Year()+10 {
				return errors.New("give --log, --product, --out, and a period of up to ten years with --from and --to")
			}
			sold, err := loadProduct(product)
			if err != nil {
				return err
			}
			x := telemetry.Export{Region: args[0], Product: sold.String(), From: from.Time, To: to.Time}
			if err := (session{err: cmd.ErrOrStderr()}).writeWhole(out, func(w io.Writer) error { return x.Write(w, telemetry.Log(dir)) }); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "wrote %d rows; %v of the period is not in the log\n", x.Rows, x.Unlogged.Round(time.Second))
			if x.Estimated > 0 {
				fmt.Fprintf(cmd.OutOrStdout(), "the powers in %d rows are marked as estimates, and may be far out or empty: prearm settle --series gives an event's measured response\n", x.Estimated)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&dir, "log", "", "the `DIR` that prearm telemetry serve writes")
	cmd.Flags().StringVar(&product, "product", "", "a preset's name, or a file that defines the product")
	cmd.Flags().StringVar(&out, "out", "", "the `FILE` to write")
	cmd.Flags().Var(&from, "from", "the start of the period")
	cmd.Flags().Var(&to, "to", "its end")
	return cmd
}
