package cli

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/internal/sys/command"
	"prearm/internal/sys/textfile"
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
	text, err := textfile.Read(name)
	if err != nil {
		return contract.Product{}, err
	}
	var d contract.Definition
	if err := yamlfile.Decode(text, &d); err != nil {
		return contract.Product{}, fmt.Errorf("%s: %w", name, err)
	}
	p, err := d.Product()
	if err != nil {
		return p, fmt.Errorf("%s: %w", name, yamlfile.Locate(text, err))
	}
	return p, nil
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
			for _, p := range contract.ContinuousPresets {
				terms := p.Terms()
				t.row(p, fmt.Sprintf("±%g Hz", terms.Deadband.Hz()), fmt.Sprintf("±%g Hz", terms.Full.Hz()), "continuous", terms.Endurance)
			}
		})
	}}
	show := &cobra.Command{
		Use: "show NAME|FILE.yaml", Short: "Print a product's definition, or say why the fleet could not keep it", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if p := continuousNamed(args[0]); p != 0 {
				return session{out: cmd.OutOrStdout()}.show(nil, func(t table) { printContinuousTerms(t, p) })
			}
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
	var despiteOldAgents bool
	widen := byAuthority(&cobra.Command{
		Use:   "widen NAME|FILE.yaml...",
		Short: "Let enrolled homes take more products",
		Long: `Let enrolled homes take these products. Each home is sent the authority's signature at its
next check-in. Name those that an earlier widening allowed too: nothing that a node says is signed.

It cannot be undone, and a stolen node could use the wider envelope too. A product that
begins above 49.8 Hz makes every home report such dips from then on, whatever is sold.
Upgrade the homes' agents before you allow such a product.`,
		Args: cobra.MinimumNArgs(1),
	}, func(s session, args []string) error {
		present, err := s.Envelope(s.ctx)
		if err != nil {
			return err
		}
		before, wider := present.Envelope.Plan(), plan.Envelope{LeastSustain: contract.MaxSustain}
		for _, name := range args {
			if p := continuousNamed(name); p != 0 {
				if wider.Continuous != 0 && wider.Continuous != p {
					return fmt.Errorf("a fleet sells one continuous product: name %v or %v", wider.Continuous, p)
				}
				if cluster, err := s.Cluster(s.ctx); err != nil || cluster.Format < 4 { // an earlier one would pass it on to homes, and not know of it
					return cmp.Or(err, fmt.Errorf("the cluster cannot sell %v yet: widen the envelope after prearm cluster commit-upgrade", p))
				}
				wider.Continuous = p
				continue
			}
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
			if after := terms.Widen(before); after.Band() != before.Band() && !despiteOldAgents {
				if err := s.refuseOldAgents(p); err != nil {
					return err
				}
			}
			wider = terms.Widen(wider)
		}
		if err := s.Widen(s.ctx, warrant.WideningTo(wider, unit.FromTime(time.Now()))); err != nil {
			return err
		}
		return s.showEnvelope()
	})
	widen.Flags().DurationVar(&sustain, "sustain", 0, "the sustain time to allow, for products that have no endurance of their own")
	// --despite-old-agents lets a few upgraded homes sell a shallower product. It is off because only they can then show that the
	// grid is calm, and a silent home's share waits for that. Turn it on once hundreds are upgraded. See journal/the-manual.md.
	widen.Flags().BoolVar(&despiteOldAgents, "despite-old-agents", false, "widen it even if most homes would not see the shallower dips, or a share needs old agents")
	return command.Group("envelope", "See and widen what servers may ask of homes", show, widen)
}

// refuseOldAgents returns an error if a widening that makes shallower dips count is one that most homes cannot take, or
// would shut out homes that a share needs.
func (s session) refuseOldAgents(p contract.Product) error {
	c, err := s.Capacity(s.ctx)
	if d := c.Fleet.Devices; d.Basic*2 > d.Leased {
		return fmt.Errorf("nothing was widened: %d of %d homes would not see the shallow dips of %v, and so could not show that there is none. "+
			"A silent home's share could then be held for the whole sustain time. Upgrade their agents first, or add --despite-old-agents", d.Basic, d.Leased, p)
	}
	for _, r := range c.Regions {
		if left := r.Offered - r.Unstated; r.Devices.OldAgents > 0 && r.Unstated > 0 && left < r.Share {
			return fmt.Errorf("nothing was widened: %d homes in %s run an agent of release 0.1.0, which gets no share once %v is allowed. "+
				"The rest are known to offer %s MW, of a share of %s MW. Upgrade those agents first, or add --despite-old-agents",
				r.Devices.OldAgents, r.Name, p, megawatts(left), megawatts(r.Share))
		}
	}
	return err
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
