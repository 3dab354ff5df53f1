package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"prearm/internal/agent/emulated"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/command"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// An emulator is one kind of make-believe equipment.
type emulator struct {
	name, short string
	// address is the default of its --address, and config the lines for an agent's file, with a place for that address.
	address, config string
	run             func(ctx context.Context, address string, onDraw func(unit.Watts)) error
}

func emulateCommand() *cobra.Command {
	var grid emulated.Grid
	commands := []*cobra.Command{dipCommand(&grid)}
	for _, e := range []emulator{
		{
			"inverter", "Be a SunSpec battery inverter of 5000 W, which also measures frequency", "127.0.0.1:5020", `battery: {url: "tcp://%s"}`,
			func(ctx context.Context, address string, onDraw func(unit.Watts)) error {
				return emulated.RunInverter(ctx, address, grid, onDraw)
			},
		},
		{"relay", "Be a Shelly relay, with a water heater of 3000 W", "127.0.0.1:5080", `water_heater: {url: "http://%s", thermometer: 100}`, runRelay},
		{
			"charger", "Be an OCPP charger, with a car that takes 7000 W; it dials the agent", "127.0.0.1:8887", `ev_charger: {listen: "%s", identity: garage, password: emulated}`,
			func(ctx context.Context, address string, onDraw func(unit.Watts)) error {
				emulated.RunCharger(ctx, &url.URL{Scheme: "ws", User: url.UserPassword("garage", "emulated"), Host: address, Path: "/garage"}, onDraw)
				return nil
			},
		},
		{
			"meter", "Be a Modbus frequency meter", "127.0.0.1:5021",
			fmt.Sprintf(`frequency: {modbus: {url: "tcp://%%s", register: %d, table: input, format: float32}}`, emulated.MeterRegister),
			func(ctx context.Context, address string, _ func(unit.Watts)) error {
				return emulated.RunMeter(ctx, address, grid)
			},
		},
	} {
		commands = append(commands, e.command())
	}
	cmd := command.Group("emulate", "Be a piece of equipment, for an agent to drive, or play a dip", commands...)
	cmd.PersistentFlags().StringVar(&grid.Path, "grid", "grid.json", "the `FILE` through which emulators see the same dip")
	return cmd
}

func (e emulator) command() *cobra.Command {
	cmd := &cobra.Command{
		Use: e.name, Short: e.short, Args: cobra.NoArgs,
		Long: e.short + ".\nIt prints its line for the agent's file, and runs until it is interrupted.",
		RunE: func(cmd *cobra.Command, _ []string) error {
			fmt.Fprintf(cmd.OutOrStdout(), e.config+"\n", e.address)
			return e.run(cmd.Context(), e.address, func(draw unit.Watts) {
				fmt.Fprintf(cmd.ErrOrStderr(), "%s  the %s draws %d W\n", time.Now().Format("15:04:05.000"), e.name, draw)
			})
		},
	}
	cmd.Flags().StringVar(&e.address, "address", e.address, "where it meets the agent: `HOST:PORT`")
	return cmd
}

func runRelay(ctx context.Context, address string, onDraw func(unit.Watts)) error {
	server := &http.Server{Addr: address, Handler: emulated.NewRelay(onDraw), ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func dipCommand(grid *emulated.Grid) *cobra.Command {
	var depth float64
	var length time.Duration
	cmd := &cobra.Command{
		Use: "dip", Short: "Have every emulator measure a dip, and wait until it is over", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !(depth != 0 && depth >= -2 && depth <= 2) || length < 0 {
				return errors.New("give a --depth of up to 2 Hz, or down to -2 for a rise, and a --for that is not negative")
			}
			dip := emulated.Dip{Start: time.Now(), Nadir: plan.Nominal.Hz() - depth, Length: length}
			if err := grid.Play(dip); err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "frequency %ss to %.2f Hz\n", plan.SideOf(unit.FromHz(dip.Nadir)).Event(), dip.Nadir)
			if clock.Sleep(cmd.Context(), time.Until(dip.End())) {
				fmt.Fprintln(cmd.ErrOrStderr(), "frequency is back")
			}
			return nil
		},
	}
	cmd.Flags().Float64Var(&depth, "depth", 0.4, "how far frequency falls, in `HZ`; negative for a rise")
	cmd.Flags().DurationVar(&length, "for", 5*time.Second, "how long it stays there")
	return cmd
}
