package cli

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/internal/sys/command"
	"prearm/internal/sys/yamlfile"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// loadProduct takes a preset's name, or the path of a definition. No name has a dot in it.
func loadProduct(name string) (contract.Product, error) {
	if filepath.Ext(name) == "" {
		return contract.Preset(strings.ToLower(name))
	}
	text, err := os.ReadFile(name)
	if err != nil {
		return contract.Product{}, err
	}
	var d contract.Definition
	if err := yamlfile.Decode(text, &d); err != nil {
		return contract.Product{}, fmt.Errorf("%s: %w", name, err)
	}
	return d.Product()
}

func productCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List the presets", Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		return session{out: cmd.OutOrStdout()}.show(nil, func(t table) {
			t.row("NAME", "BEGINS", "FULL", "MANNER", "ENDURANCE")
			for _, p := range contract.Presets {
				d, endurance := p.Definition(), "the contract's"
				if p.Endurance != 0 {
					endurance = p.Endurance.String()
				}
				t.row(p, fmt.Sprint(d.Trigger, " Hz"), fmt.Sprint(cmp.Or(d.Full, d.Trigger), " Hz"), d.Manner, endurance)
			}
		})
	}}
	show := &cobra.Command{
		Use: "show NAME|FILE.yaml", Short: "Print a product's definition, or say why the fleet could not keep it", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := loadProduct(args[0])
			if err != nil {
				return err
			}
			return yaml.NewEncoder(cmd.OutOrStdout()).Encode(p.Definition())
		},
	}
	return command.Group("product", "See the products that can be sold, and check your own", list, show)
}

func envelopeCommand() *cobra.Command {
	show := remote(&cobra.Command{Use: "show", Short: "Print what servers may ask of homes"}, func(s session, _ []string) error { return s.showEnvelope() })
	var sustain time.Duration
	widen := byAuthority(&cobra.Command{
		Use:   "widen NAME|FILE.yaml...",
		Short: "Let enrolled homes take more products",
		Long: `Let enrolled homes take these products. Each home is sent the authority's signature at its
next check-in. Name those that an earlier widening allowed too: nothing that a node says is signed.

It cannot be undone, and a stolen node could use the wider envelope too. A product that
begins above 49.8 Hz makes every home report such dips from then on, whatever is sold.`,
		Args: cobra.MinimumNArgs(1),
	}, func(s session, args []string) error {
		present, err := s.Envelope(s.ctx)
		if err != nil {
			return err
		}
		wider := plan.Envelope{LeastSustain: contract.MaxSustain}
		for _, name := range args {
			p, err := loadProduct(name)
			if err != nil {
				return err
			}
			if err := p.CheckSide(present.Envelope.Side); err != nil {
				return err
			}
			terms := contract.Terms{Sustain: sustain}.Under(p)
			if terms.Sustain < contract.MinSustain || terms.Sustain > contract.MaxSustain {
				return fmt.Errorf("%v lasts for the contract's sustain time: give the one to allow, from %v to %v, with --sustain", p, contract.MinSustain, contract.MaxSustain)
			}
			wider = terms.Widen(wider)
		}
		if err := s.Widen(s.ctx, warrant.WideningTo(wider, unit.FromTime(time.Now()))); err != nil {
			return err
		}
		return s.showEnvelope()
	})
	widen.Flags().DurationVar(&sustain, "sustain", 0, "the sustain time to allow, for products that have no endurance of their own")
	return command.Group("envelope", "See and widen what servers may ask of homes", show, widen)
}

func (s session) showEnvelope() error {
	e, err := s.Envelope(s.ctx)
	if err != nil {
		return err
	}
	return s.show(e, func(t table) {
		limits := e.Envelope.Plan()
		t.row("presets allowed", cmp.Or(strings.Join(e.Presets, ", "), "none"))
		t.row("events", fmt.Sprintf("from %g Hz, until %g Hz", e.Trigger, e.Release))
		t.row("sustain time", fmt.Sprintf("%v to %v", limits.LeastSustain, limits.LongestSustain()))
		t.row("longest timed response", limits.Timed)
		t.row("longest lease", limits.Lease)
		t.row("last widened", when(e.Widened))
	})
}

func productsSold(usual contract.Product, regions []api.Region) string {
	sold := []string{usual.String()}
	for _, r := range regions {
		if r.Product != usual && r.Curve != (api.Levels{}) {
			sold = append(sold, fmt.Sprintf("%v in %s", r.Product, r.Name))
		}
	}
	return strings.Join(sold, "; ")
}
