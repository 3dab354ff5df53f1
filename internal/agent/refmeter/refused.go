package refmeter

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"prearm/internal/sys/durable"
)

// refusedFolder, in the meter's state, has a recording of each run whose dips the cluster would not take. Only the operator deletes one.
const refusedFolder = "refused"

// holdsRefused reports whether any recording waits for the operator.
func (m *Meter) holdsRefused() bool { return len(m.refusedFiles()) > 0 }

func (m *Meter) refusedFiles() []string {
	kept, _ := fs.Glob(os.DirFS(m.State), refusedFolder+"/*.csv") // the pattern is valid
	return kept
}

// send posts a stretch, and tells the cluster whether to raise the alarm for refused dips.
func (m *Meter) send(ctx context.Context, s stretch) error {
	trace := s.trace(m.Side)
	trace.HoldsRefused = m.unrecorded || m.holdsRefused()
	return m.Post(ctx, trace)
}

// setAside records the dips of the first few waiting runs, which have been refused (promise 10).
// It returns the samples that it could not record, which must not be forgotten.
func (m *Meter) setAside(runs int) (unrecorded []sample) {
	var refused []stretch
	m.with(func(b *backlog) {
		waiting := byRun(b.samples)
		for _, s := range waiting[:min(runs, len(waiting))] {
			refused = append(refused, stretch{samples: b.dipsIn(s.samples)})
		}
	})
	for _, s := range refused {
		if !m.keepRefused(s) {
			unrecorded = append(unrecorded, s.samples...)
		}
	}
	m.unrecorded = len(unrecorded) > 0
	return unrecorded
}

func (b levels) dipsIn(samples []sample) []sample {
	return (&backlog{levels: b, samples: samples}).dips(maxSamples)
}

// keepRefused records a stretch, and says so, if it has a dip. It reports whether the stretch may be forgotten.
func (m *Meter) keepRefused(s stretch) bool {
	first := slices.IndexFunc(s.samples, m.levels().isDip)
	if first < 0 {
		return true
	}
	date := s.samples[first].at.Time()
	m.with(func(b *backlog) { // a recording has the whole of a dip, though its start was taken
		if n := len(b.begun); n > 0 && b.begun[n-1].run == s.run() && b.begun[n-1].at < s.samples[0].at {
			runs := byRun(b.begun)
			s.samples = slices.Concat(runs[len(runs)-1].samples, s.samples)
		}
	})
	path, err := m.record(s)
	if err == nil || !m.unrecorded {
		lowest := slices.MinFunc(s.samples, func(a, b sample) int { return cmp.Compare(a.f, b.f) })
		m.Log.Error("a dip is lost unless another meter posted it or the homes' reports date it, since its date was refused: if the alarm lasts, check that date, and import the recording",
			"refused_date", date, "lowest_hz", m.Side.Hz(lowest.f), "recording", path, "error", err)
	}
	m.unrecorded = err != nil
	return err == nil
}

// A holdUp says since when a backlog that begins with some sample has been refused.
type holdUp struct {
	first sample
	since time.Time
}

// clearFirstDip is for a refused batch of the boot that the cluster last took, whose dips wait for no better clock.
// After maxHeld it posts the first dip by itself, and sets that aside if it is refused too. So it holds back no later one.
func (m *Meter) clearFirstDip(ctx context.Context, batch stretch) {
	if !slices.ContainsFunc(batch.samples, m.levels().isDip) {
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
	alone := stretch{m.levels().firstBatch(head, len(batch.samples)), batch.trips}
	switch err := m.send(ctx, alone); {
	case err == nil:
		m.with(func(b *backlog) { b.posted(alone) })
	case repeats(err) && m.keepRefused(stretch{samples: m.levels().dipsIn(head)}):
		m.with(func(b *backlog) { b.posted(stretch{samples: head}) })
	}
}

// record writes samples as prearm meter import reads them.
func (m *Meter) record(s stretch) (path string, err error) {
	dir := filepath.Join(m.State, refusedFolder)
	if err := durable.MakeDir(durable.OS, dir); err != nil {
		return "", err
	}
	text := []byte("t,hz\n")
	for _, sample := range s.samples {
		text = fmt.Appendf(text, "%s,%.3f\n", sample.at.Time().Format(time.RFC3339Nano), m.Side.Hz(sample.f))
	}
	var after, before uint64
	m.with(func(b *backlog) {
		if now := m.run.id().boot; now != s.run().boot {
			before = now
		}
		if b.taken.boot != s.run().boot && b.taken.boot != before {
			after = b.taken.boot
		}
	})
	path = filepath.Join(dir, fmt.Sprintf(refusedName, s.samples[0].at.Time().UnixMilli(), s.run().boot, after, before))
	return path, durable.Replace(durable.OS, path, text)
}
