package refmeter

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"prearm/internal/sys/clock"
	"prearm/internal/sys/durable"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const (
	bandInterval = 30 * time.Second
	// widestPreset is the band of FCR-D. A meter that has yet to hear its fleet's keeps all that this one needs.
	widestPreset plan.Band = 100
)

// A bandFile keeps the fleet's band, for a start in an outage.
type bandFile struct {
	Trigger unit.Millihertz `json:"trigger_mhz"`
	Timed   time.Duration   `json:"timed_ns,omitempty"`
}

func (m *Meter) bandPath() string { return filepath.Join(m.State, "band.json") }

func (m *Meter) restoreBand() error {
	m.backlog.guess = widestPreset
	text, err := os.ReadFile(m.bandPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var kept bandFile
	if err := errors.Join(err, json.Unmarshal(text, &kept)); err != nil {
		return err
	}
	m.backlog.levels = levels{band: plan.BandOf(kept.Trigger), timed: kept.Timed, told: true}
	return nil
}

// followBand keeps to the fleet's band, which says what is worth keeping. Posting logs a cluster that does not answer.
func (m *Meter) followBand(ctx context.Context) {
	saved, disk := m.levels(), m.fault("disk")
	for wait := time.Duration(0); clock.Sleep(ctx, wait); {
		band, timed, err := m.Band(ctx)
		if wait = bandInterval; err != nil {
			wait = postInterval
			continue
		}
		told := levels{band: band, timed: timed, told: true}
		m.with(func(b *backlog) { b.levels = told })
		if told != saved {
			text, _ := json.Marshal(bandFile{band.Trigger(), timed}) // they are numbers
			if err = durable.Replace(durable.OS, m.bandPath(), text); err == nil {
				saved = told
			}
			disk(err)
		}
	}
}

// levels are the frequencies by which samples are kept.
type levels struct {
	band plan.Band
	// timed is how long an event may outlast its dip.
	timed time.Duration
	// told says that the band is the fleet's own. If not it is guess, moved to the grid of the latest sample.
	told  bool
	guess plan.Band
}

func (b *levels) follow(s sample) {
	if !b.told {
		b.band = b.guess + plan.Band(plan.NominalNear(s.f)-plan.Nominal)
	}
}

func (b levels) isDip(s sample) bool { return s.f < b.band.Trigger() }

// calm returns the frequency above which the grid is clear of any event: usually 49.9 Hz.
func (b levels) calm() unit.Millihertz { return max(b.band.Nominal()-100, b.band.Release()+15) }

func (m *Meter) levels() (l levels) {
	m.with(func(b *backlog) { l = b.levels })
	return l
}
