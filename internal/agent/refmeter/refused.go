package refmeter

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"prearm/internal/sys/durable"
)

const (
	// refusedFolder, in the meter's state, has a recording of each run whose dips the cluster would not take.
	refusedFolder = "refused"
	// maxRefused bounds those. None is deleted, so later ones are only logged.
	maxRefused = 100
)

// setAside keeps the dips of the first few waiting runs, which have been refused and are about to be forgotten (promise 10).
func (m *Meter) setAside(runs int) {
	if runs == 0 {
		return
	}
	var refused []stretch
	m.with(func(b *backlog) {
		waiting := byRun(b.samples)
		for _, s := range waiting[:min(runs, len(waiting))] {
			refused = append(refused, stretch{samples: (&backlog{samples: s.samples}).dips(maxSamples)})
		}
	})
	for _, s := range refused {
		m.keepRefused(s)
	}
}

// keepRefused records a stretch that is about to be forgotten, and says so, if it has a dip.
func (m *Meter) keepRefused(s stretch) {
	if first := slices.IndexFunc(s.samples, sample.isDip); first >= 0 {
		lowest := slices.MinFunc(s.samples, func(a, b sample) int { return cmp.Compare(a.f, b.f) })
		path, err := m.record(s)
		m.Log.Error("a dip is lost unless another meter posted it, since its date was refused: check that date, and import the recording",
			"refused_date", s.samples[first].at.Time(), "lowest_hz", lowest.f.Hz(), "recording", path, "error", err)
	}
}

// A holdUp says since when a backlog that begins with some sample has been refused.
type holdUp struct {
	first sample
	since time.Time
}

// clearFirstDip is for a refused batch of the boot that the cluster last took, whose dips wait for no better clock.
// After maxHeld it posts the first dip by itself, and sets that aside if it is refused too. So it holds back no later one.
func (m *Meter) clearFirstDip(ctx context.Context, batch stretch) {
	if !slices.ContainsFunc(batch.samples, sample.isDip) {
		return
	}
	var head []sample
	m.with(func(b *backlog) {
		if b.taken.boot == batch.run().boot {
			head = b.throughFirstDip(batch.run())
		}
	})
	if len(head) == 0 {
		return
	}
	if m.held.first != head[0] {
		m.held = holdUp{head[0], time.Now()}
	}
	if time.Since(m.held.since) < maxHeld {
		return
	}
	alone := stretch{head[:min(len(head), batchSize)], batch.trips}
	switch err := m.Post(ctx, alone.trace()); {
	case err == nil:
		m.with(func(b *backlog) { b.posted(alone) })
	case repeats(err):
		m.keepRefused(stretch{samples: (&backlog{samples: head}).dips(maxSamples)})
		m.with(func(b *backlog) { b.posted(stretch{samples: head}) })
	}
}

// record writes samples as prearm meter import reads them.
func (m *Meter) record(s stretch) (path string, err error) {
	dir := filepath.Join(m.State, refusedFolder)
	if err := durable.MakeDir(durable.OS, dir); err != nil {
		return "", err
	}
	if kept, _ := os.ReadDir(dir); len(kept) >= maxRefused {
		return "", fmt.Errorf("it was not kept, since %s is full", dir)
	}
	text := []byte("t,hz\n")
	for _, sample := range s.samples {
		text = fmt.Appendf(text, "%s,%.3f\n", sample.at.Time().Format(time.RFC3339Nano), sample.f.Hz())
	}
	path = filepath.Join(dir, fmt.Sprintf("%d-%d.csv", s.samples[0].at.Time().UnixMilli(), s.run().boot))
	return path, durable.Replace(durable.OS, path, text)
}
