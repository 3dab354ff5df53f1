package bootstrap

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/sys/textfile"
	"prearm/internal/sys/yamlfile"
	"prearm/protocol/contract"
	"prearm/protocol/field"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A Spec describes a cluster that is to be made.
type Spec struct {
	Name     string          `yaml:"name"` // "prearm", if empty
	Nodes    []topology.Site `yaml:"nodes"`
	Regions  []RegionSpec    `yaml:"regions"`
	Contract ContractSpec    `yaml:"contract"`
	Envelope EnvelopeSpec    `yaml:"envelope"`
	// ShardSize, unless zero, takes the place of [topology.ShardSize], so that a small trial can see a region split.
	ShardSize int `yaml:"shard_size"`

	path, text string // of its file, if it has one
}

// A RegionSpec is a region, its share, and how many devices it is expected to have, if that is known.
type RegionSpec struct {
	Name    string  `yaml:"name"`
	Devices int     `yaml:"devices"`
	MW      float64 `yaml:"mw"`
	// Cover, if given, takes the place of the contract's for this region.
	Cover *int `yaml:"cover_percent"`
	// Product does the same.
	Product *contract.Product `yaml:"product"`
	// Group, if given, names the regions with which it is scored, and for which it may cover.
	Group string `yaml:"group"`
}

// A ContractSpec is the first contract's terms. Each has a default.
type ContractSpec struct {
	Product  contract.Product `yaml:"product"`
	Lease    time.Duration    `yaml:"lease"`
	CheckIn  time.Duration    `yaml:"check_in"`
	Sustain  time.Duration    `yaml:"sustain"`
	Fallback *int             `yaml:"fallback_percent"`
	Cover    *int             `yaml:"cover_percent"`
}

// An EnvelopeSpec narrows what any server may ever ask of a home. What it leaves
// out is as in [contract.WidestEnvelope].
type EnvelopeSpec struct {
	// Lease is by default twice the first contract's, since a restored cluster raises no share for that long.
	Lease   time.Duration `yaml:"lease"`
	Sustain time.Duration `yaml:"sustain"`
	Silence time.Duration `yaml:"silence"`
	// LeastSustain is by default the first contract's sustain time.
	LeastSustain time.Duration `yaml:"least_sustain"`
	// SlowRestore is by default on for fewer than evenRampDevices.
	SlowRestore *bool `yaml:"slow_restore"`
	// Products are allowed besides the first contract's.
	Products []contract.Product `yaml:"products"`
}

func (s EnvelopeSpec) apply(e plan.Envelope, sold contract.Contract, devices int) (plan.Envelope, error) {
	terms := sold.Terms
	e.SlowRestore = *cmp.Or(s.SlowRestore, new(devices < evenRampDevices))
	e.Lease = cmp.Or(s.Lease, min(2*terms.Lease, e.Lease))
	e.Silence = cmp.Or(s.Silence, e.Silence)
	e.LeastSustain = cmp.Or(s.LeastSustain, terms.Sustain)
	if s.Sustain != 0 {
		e.Hold = s.Sustain + plan.RestoreWindow
	}
	for _, p := range slices.AppendSeq(append([]contract.Product{sold.Product}, s.Products...), maps.Values(sold.Products)) {
		if err := p.CheckSide(e.Side); err != nil {
			return e, err
		}
		if p != contract.Static && p != contract.Droop {
			e = terms.Under(p).Widen(e)
		}
	}
	if e.Silence < terms.CheckIn {
		return e, field.Errorf("envelope.silence", "an envelope's silence of %v is shorter than the check-in period: use %v or more", e.Silence, terms.CheckIn)
	}
	if longest := max(e.Silence, e.Lease, e.Hold); longest > maxEnvelopeTime {
		return e, field.Errorf("envelope", "a time of %v in the envelope is out of range: use %v or less", longest, maxEnvelopeTime)
	}
	if err := (contract.Schedule{Standing: sold}).CheckEnvelope(e); err != nil {
		if term, isTime := strings.CutSuffix(field.Of(err), "_s"); isTime { // by default the envelope has room for it
			return e, field.Rename("envelope."+term, err)
		}
		return e, err
	}
	return e, nil
}

const (
	defaultLease   = 2 * time.Minute
	defaultSustain = 15 * time.Minute
	// evenRampDevices is the smallest fleet whose load comes back evenly enough within plan.RestoreWindow.
	evenRampDevices = 1000
	// maxEnvelopeTime keeps the times that follow from an envelope within what a log entry can hold.
	maxEnvelopeTime = 7 * 24 * time.Hour
)

// LoadSpec reads a cluster file.
func LoadSpec(path string) (Spec, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return Spec{}, fmt.Errorf("reading the cluster file: %w", err)
	}
	s, err := parseSpec(text)
	if err != nil {
		return Spec{}, fmt.Errorf("%s: %w; prearm init --help shows a whole file", path, err)
	}
	s.path, s.text = path, string(text)
	return s, nil
}

// Locate adds the file and the line to an error that names a [field] of a spec that was loaded.
func (s Spec) Locate(err error) error {
	if s.path == "" || field.Of(err) == "" {
		return err
	}
	return fmt.Errorf("%s: %w", s.path, yamlfile.Locate([]byte(s.text), err))
}

// inOwnTerms renames a contract's field to the one that it came from.
func (s Spec) inOwnTerms(err error) error {
	name, region, _ := strings.Cut(field.Of(err), ".")
	i := slices.IndexFunc(s.Regions, func(r RegionSpec) bool { return r.Name == region })
	switch {
	case name == "" || name == "envelope":
		return err
	case i < 0, name == "cover_percent" && s.Regions[i].Cover == nil:
		return field.Rename("contract."+strings.TrimSuffix(name, "_s"), err)
	}
	own := map[string]string{"shares_w": "mw", "products": "product", "cover_percent": "cover_percent", "groups": "group"}
	return field.Item("regions", i, field.Rename(own[name], err))
}

func parseSpec(text []byte) (s Spec, err error) {
	err = yamlfile.Decode(text, &s)
	return s, err
}

func (c ContractSpec) terms() contract.Terms {
	t := contract.NewTerms(c.Product, cmp.Or(c.Lease, defaultLease), cmp.Or(c.Sustain, defaultSustain))
	t.CheckIn = cmp.Or(c.CheckIn, t.CheckIn)
	if c.Fallback != nil {
		t.Fallback = *c.Fallback
	}
	return t
}

func (s Spec) config(token string, now time.Time) (*fleet.Config, error) {
	sold := contract.Contract{Terms: s.Contract.terms(), Shares: make(map[string]unit.Watts), Covers: make(map[string]int)}
	var regions []topology.Region
	devices, groups := 0, make(map[string]string)
	for i, r := range s.Regions {
		if !(r.MW >= 0 && r.MW < math.MaxInt32) {
			return nil, field.Item("regions", i, field.Errorf("mw", "region %q cannot have %v MW: give its share of the contract", r.Name, r.MW))
		}
		regions = append(regions, topology.Region{Name: r.Name, Devices: r.Devices})
		devices += r.Devices
		sold.Shares[r.Name] = unit.FromMW(r.MW)
		if cover := cmp.Or(r.Cover, s.Contract.Cover); cover != nil {
			sold.Covers[r.Name] = *cover
		}
		if r.Group != "" {
			groups[r.Name], sold.Groups = r.Group, groups
		}
	}
	sold = sold.WithProducts(func(name string) contract.Product {
		i := slices.IndexFunc(s.Regions, func(r RegionSpec) bool { return r.Name == name })
		return *cmp.Or(s.Regions[i].Product, &s.Contract.Product)
	})
	t, err := topology.New(s.Nodes, regions)
	if err != nil {
		return nil, err
	}
	config, err := fleet.Found(cmp.Or(s.Name, "prearm"), t, sold, token, unit.FromTime(now))
	if err != nil {
		return nil, s.inOwnTerms(err)
	}
	if config.ShardSize = s.ShardSize; s.ShardSize < 0 || s.ShardSize > topology.ShardSize {
		return nil, field.Errorf("shard_size", "a shard_size of %d is out of range: use 1 to %d, or leave it out", s.ShardSize, topology.ShardSize)
	}
	config.Envelope, err = s.Envelope.apply(config.Envelope, sold, devices)
	return config, s.inOwnTerms(err)
}
