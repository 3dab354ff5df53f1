package check

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/internal/sim/history"
)

// Judge checks a history against every promise, and measures it. An error
// means that the history is damaged or incomplete, and so proves nothing.
func Judge(folder history.Folder) (*Summary, error) {
	w, err := readWorld(folder)
	if err != nil {
		return nil, err
	}
	summary, err := w.judge(folder)
	if err != nil {
		return nil, err
	}
	summary.Promises.Confirmed.Checked = len(w.Changes)
	return summary, blameLateChanges(folder, w, &summary.Promises)
}

// blameLateChanges tells an operator who was kept waiting from plans that outlasted their lease. Either fails the run.
func blameLateChanges(folder history.Folder, w *world, p *Promises) error {
	if p.Overshoot.Broken == 0 || !slices.ContainsFunc(w.Changes, func(c history.Change) bool { return c.Taken != 0 }) {
		return nil
	}
	patient, err := readWorld(folder)
	if err != nil {
		return err
	}
	for i, change := range w.Changes {
		if c := &patient.contracts[i+1]; change.Taken != 0 { // nobody confirms a block as it falls due
			c.binds = max(c.binds, c.taken+w.Lease)
		}
	}
	again, err := patient.judge(folder)
	if err == nil && again.Promises.Overshoot.Broken == 0 {
		p.Confirmed.Broken, p.Confirmed.Examples = p.Overshoot.Broken, p.Overshoot.Examples
		for i, example := range p.Confirmed.Examples {
			p.Confirmed.Examples[i] = "a change was confirmed late, so " + example
		}
		p.Overshoot = again.Promises.Overshoot
	}
	return err
}

func (w *world) judge(folder history.Folder) (*Summary, error) {
	totals := newTotals(w)
	all, err := judgeLanes(folder, w, totals, (*device).judge)
	if err != nil {
		return nil, err
	}
	for i, region := range w.Regions {
		if found := all.regions[i].devices; found != region.Devices {
			return nil, fmt.Errorf("the lanes hold %d of %s's %d devices: is a host's history missing?", found, region.Name, region.Devices)
		}
	}
	totals.accumulate()
	continuous, err := judgeContinuous(folder, w, totals, all)
	if err != nil {
		return nil, err
	}
	summary := (&fleet{world: w, totals: totals, findings: all}).summarise()
	summary.Continuous = continuous
	return summary, nil
}

// judgeLanes judges every device, one lane to a core.
func judgeLanes(folder history.Folder, w *world, totals *totals, judge func(*device, *history.Life)) (*findings, error) {
	var judging errgroup.Group
	judging.SetLimit(runtime.GOMAXPROCS(0))
	var mu sync.Mutex
	all := newFindings(w)
	for _, host := range w.hosts {
		for lane := range host.Lanes {
			judging.Go(func() error {
				d := device{truth: w, totals: totals, findings: newFindings(w), host: host}
				var bad error
				err := history.ReadLane(folder, host.Index, lane, func(life *history.Life) {
					if life.Region < 0 || life.Region >= len(w.Regions) {
						bad = fmt.Errorf("device %016x is in region %d, which run.json lacks", life.ID, life.Region)
						return
					}
					judge(&d, life)
				})
				if err != nil {
					return err
				}
				mu.Lock()
				defer mu.Unlock()
				all.add(d.findings)
				return bad
			})
		}
	}
	return all, judging.Wait()
}

// findings are what is learnt from devices one at a time, other than sums over time.
type findings struct {
	Promises
	regions    []regionFindings
	storms     [][]wait
	dips       []Dip // only OnPlan and OnFallback
	cuts       []cutFindings
	statements []Statement
	acts       []Millis
	raises     []raisedShare
	duty       [2][]float64 // batteries', and switched loads'

	lapsed, unleased, unsaved, falseTrips, switchesMax int
	liars, faultySensors                               int
	rows                                               int // the statements' records that belong to a known device
}

type regionFindings struct {
	devices int
	rating  float64 // the largest
	liars   float64 // the sum of the liars' ratings
}

type cutFindings struct {
	plan, saved []Millis
	ratings     float64 // of the homes that it struck
}

func newFindings(w *world) *findings {
	return &findings{
		regions: make([]regionFindings, len(w.Regions)),
		storms:  make([][]wait, len(w.releases)),
		dips:    make([]Dip, len(w.events)),
		cuts:    make([]cutFindings, len(w.cuts)),

		statements: make([]Statement, len(w.books.Events)),
	}
}

func (f *findings) add(o *findings) {
	theirs := o.named()
	for i, p := range f.named() {
		p.add(theirs[i].Tally)
	}
	for i, r := range o.regions {
		f.regions[i] = regionFindings{f.regions[i].devices + r.devices, max(f.regions[i].rating, r.rating), f.regions[i].liars + r.liars}
	}
	for i, s := range o.statements {
		f.statements[i].SettledJ += s.SettledJ
		f.statements[i].DeliveredJ += s.DeliveredJ
		f.statements[i].UnknownJ += s.UnknownJ
		f.statements[i].CappedJ += s.CappedJ
	}
	f.liars += o.liars
	f.faultySensors += o.faultySensors
	for i, waits := range o.storms {
		f.storms[i] = append(f.storms[i], waits...)
	}
	for i, dip := range o.dips {
		f.dips[i].OnPlan += dip.OnPlan
		f.dips[i].OnFallback += dip.OnFallback
	}
	for i, c := range o.cuts {
		f.cuts[i] = cutFindings{append(f.cuts[i].plan, c.plan...), append(f.cuts[i].saved, c.saved...), f.cuts[i].ratings + c.ratings}
	}
	for i, duty := range o.duty {
		f.duty[i] = append(f.duty[i], duty...)
	}
	f.acts = append(f.acts, o.acts...)
	f.raises = append(f.raises, o.raises...)
	f.lapsed += o.lapsed
	f.unleased += o.unleased
	f.unsaved += o.unsaved
	f.falseTrips += o.falseTrips
	f.rows += o.rows
	f.switchesMax = max(f.switchesMax, o.switchesMax)
}

const maxExamples = 5

func (t *Tally) breaks(example func() string) {
	t.Broken++
	if len(t.Examples) < maxExamples {
		t.Examples = append(t.Examples, example())
	}
}

func (t *Tally) cannotJudge(why string) { t.addUnjudged(why, 1) }

func (t *Tally) addUnjudged(why string, cases int) {
	if t.Unjudged == nil {
		t.Unjudged = map[string]int{}
	}
	t.Unjudged[why] += cases
}

func (t *Tally) add(o *Tally) {
	for why, cases := range o.Unjudged {
		t.addUnjudged(why, cases)
	}
	t.Checked += o.Checked
	t.Broken += o.Broken
	t.Examples = append(t.Examples, o.Examples...)
	slices.Sort(t.Examples) // so that they do not depend on which lane came first
	t.Examples = t.Examples[:min(len(t.Examples), maxExamples)]
}

func seconds(t time.Duration) string { return fmt.Sprintf("%.3f s", t.Seconds()) }
