package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"prearm/internal/sim/history"
)

// A world is everything in a history except the devices' records, plus what is derived from it. It is
// not changed once read. Its times count from the run's zero.
type world struct {
	history.Run
	moves map[uint64][]history.Move // by device
	hosts []history.Host
	books history.Settlement
	// These are by node, and each is sorted.
	disks  [][]history.ReportID
	syncs  [][]history.Sync
	stored [][]history.Stored

	contracts []contract // in order
	trace     trace
	margin    float64 // the largest error that noise can give a reading, in hertz
	// Activations begin under triggerHz, and end over releaseHz.
	triggerHz, releaseHz float64
	// activating are the demands at triggerHz, and demands those at each level of each product's curves.
	activating []demand
	demands    map[rules]*[deepest + 1][]demand
	forms      []curveForm // of the products that are ever sold
	shorter    []product   // see findEndurances
	events     []span
	// unsettled are the times in which a reading may be under the release level.
	unsettled []span
	// storms are the widest activations that noise could explain.
	storms      []span
	dipsInOrder []dip
	meterBoots  []meterBoot
	rises       bool // see mirror.go
	// latestReleases are the activations of a sensor that reads sensorErrorHz low.
	latestReleases []span
	// releases are the true frequency's, in order. Waits are reported by these.
	releases []time.Duration
	// scoreUncertainty is how early or late a true report may show its home's power.
	scoreUncertainty time.Duration

	calls       []call // those that were answered, by their start
	longestCall time.Duration
	cuts        []cut
	hindrances  []span               // by their start
	forgeries   map[uint64]forgeries // by device
}

// A call is an answer from the API, by region.
type call struct {
	span
	node    int
	armed   int64 // the fleet's figure
	regions []history.Capacity
}

// lentTo returns the most that a region can have borrowed: all that the others lend.
func (c *call) lentTo(region int) (watts float64) {
	for i, said := range c.regions {
		if i != region {
			watts += float64(said.Lent)
		}
	}
	return watts
}

// A cut is a time for which a region's homes got no answer from any node, whichever direction was lost.
type cut struct {
	span
	region int
	// partial says that it struck only the homes whose records say so.
	partial bool
}

func readWorld(folder history.Folder) (*world, error) {
	var w world
	var calls []history.Call
	var errs [7]error
	w.Run, errs[0] = history.ReadRun(folder)
	w.hosts, errs[1] = history.ReadHosts(folder)
	w.books, errs[2] = history.ReadSettlement(folder)
	w.disks, errs[3] = history.ReadDisks(folder)
	calls, errs[4] = history.ReadCalls(folder)
	w.syncs, errs[5] = history.ReadSyncs(folder)
	w.stored, errs[6] = history.ReadStored(folder)
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	if err := w.derive(); err != nil {
		return nil, err
	}
	if err := w.takeCalls(calls); err != nil {
		return nil, err
	}
	for i, event := range w.books.Events {
		if event.Response == nil {
			return nil, fmt.Errorf("settlement.json lacks the power by which event %d was scored", i)
		}
	}
	w.sortSettlement()
	return &w, nil
}

// derive works out what follows from run.json.
func (w *world) derive() error {
	if w.Duration <= 0 || len(w.Regions) == 0 {
		return errors.New("run.json gives no duration or no regions")
	}
	w.turnRun()
	if err := errors.Join(w.takeCuts(), w.takeMoves(), w.takeContracts()); err != nil {
		return err
	}
	w.margin = 0.001 + neverSigmas*w.NoiseHz
	w.follow(newTrace(w.Frequency))
	w.events = w.eventsIn(w.trace, 0, 0)
	w.sortForgeries()
	w.findReleases()
	w.findHindrances()
	w.findDips()
	w.findMeterBoots()
	w.scoreUncertainty = w.datingUncertainty()
	w.latestReleases = w.trace.activations(w.triggerHz, sensorErrorHz)
	return nil
}

// follow sets the world's trace, and derives from it the storms and what devices owe at each level.
func (w *world) follow(f trace) {
	w.trace = f
	w.unsettled = f.below(w.releaseHz + w.margin)
	w.storms = f.activations(w.triggerHz, w.margin)
	w.findDemands()
}

// readBy returns the world as it seems to a home whose sensor fails at a time.
func (w *world) readBy(sensor history.Sensor, from time.Duration) *world {
	seen := *w
	seen.follow(w.trace.readBy(sensor, from))
	return &seen
}

// hostLag returns the most that any host ran behind, in milliseconds.
func (w *world) hostLag() (lag float64) {
	for _, host := range w.hosts {
		lag = max(lag, float64(millis(host.Lag)))
	}
	return lag
}

func (w *world) hostQueue() (ms float64) {
	for _, host := range w.hosts {
		ms = max(ms, float64(millis(host.Queued)))
	}
	return ms
}

func (w *world) region(name string) (int, error) {
	i := slices.IndexFunc(w.Regions, func(r history.Region) bool { return r.Name == name })
	if i < 0 {
		return 0, fmt.Errorf("region %q is not in run.json", name)
	}
	return i, nil
}

func (w *world) takeCalls(calls []history.Call) error {
	for _, c := range calls {
		if len(c.Regions) == 0 {
			continue
		}
		answer := call{span{c.Start.Sub(w.Zero), c.End.Sub(w.Zero)}, c.Node, int64(c.Armed), make([]history.Capacity, len(w.Regions))}
		for i := range answer.regions {
			answer.regions[i].Partial = true
		}
		for _, capacity := range c.Regions {
			i, err := w.region(capacity.Region)
			if err != nil {
				return fmt.Errorf("calls.json: %w", err)
			}
			answer.regions[i] = capacity
		}
		w.calls = append(w.calls, answer)
		w.longestCall = max(w.longestCall, answer.to-answer.from)
	}
	if len(w.calls) == 0 {
		return errors.New("calls.json holds no answer, so reported capacity cannot be judged")
	}
	slices.SortStableFunc(w.calls, func(a, b call) int { return cmp.Compare(a.from, b.from) })
	return nil
}

func (w *world) takeCuts() error {
	for _, f := range w.Faults {
		if f.Do == "cut_region" {
			i, err := w.region(f.Region)
			if err != nil {
				return fmt.Errorf("a cut: %w", err)
			}
			w.cuts = append(w.cuts, cut{w.lasting(f), i, f.Share > 0})
		}
	}
	return nil
}

func (w *world) lasting(f history.Fault) span {
	if f.Until == 0 {
		return span{f.From.Sub(w.Zero), forever}
	}
	return span{f.From.Sub(w.Zero), f.Until.Sub(w.Zero)}
}

// regionCutOff reports whether some or all of a region's homes are cut off.
func (w *world) regionCutOff(region int, t time.Duration) bool {
	return slices.ContainsFunc(w.cuts, func(c cut) bool { return c.region == region && c.has(t) })
}

func compareReports(a, b history.ReportID) int {
	if a.Device != b.Device {
		return cmp.Compare(a.Device, b.Device)
	}
	return cmp.Compare(a.Number, b.Number)
}

func (w *world) sortSettlement() {
	var sorting sync.WaitGroup
	for _, disk := range w.disks {
		sorting.Go(func() { slices.SortFunc(disk, compareReports) })
	}
	for _, syncs := range w.syncs {
		sorting.Go(func() { slices.SortFunc(syncs, compareSyncs) })
	}
	for _, archive := range w.stored {
		sorting.Go(func() {
			slices.SortFunc(archive, func(a, b history.Stored) int { return cmp.Compare(a.Device, b.Device) })
		})
	}
	for _, event := range w.books.Events {
		sorting.Go(func() {
			slices.SortFunc(event.Rows, func(a, b history.Row) int { return cmp.Compare(a.Device, b.Device) })
		})
	}
	slices.SortFunc(w.books.Unmatched, compareReports)
	sorting.Wait()
}
