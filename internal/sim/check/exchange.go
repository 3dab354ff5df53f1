package check

import (
	"cmp"
	"slices"
	"time"

	"prearm/internal/sim/history"
)

// This file replays check-ins, and judges promise 3: versions only move
// forward, in what the cluster grants and in what a device holds and names.

func (d *device) sent(r *history.Record) {
	at, promise := d.now.from, &d.findings.Version
	promise.Checked++
	if n := len(d.requests); n > 0 && r.Request <= d.requests[n-1].number {
		d.breaks(promise, at, "sent request %x after request %x", r.Request, d.requests[n-1].number)
	} else {
		d.requests = append(d.requests, request{r.Request, at})
	}
	switch g := d.grant(r.Version); {
	case r.Version == d.acked.version:
	case r.Version < d.acked.version:
		d.breaks(promise, at, "acknowledged version %d after version %d", r.Version, d.acked.version)
	case g == nil:
		d.breaks(promise, at, "acknowledged version %d, which never reached it", r.Version)
	default:
		d.acked, d.now.acked = *g, 0
		if at < g.expiry {
			d.now.acked = g.curve.Watts
		}
	}
}

func (d *device) reported(r *history.Record) {
	sent := report{r.Report, r.Version, r.Crossing != 0, int64(r.Energy), time.Duration(r.Crossing)*time.Millisecond - time.Duration(d.Zero)}
	if r.Report > d.expected && len(d.doubtful) > 0 {
		d.turnedUp(sent)
	}
	if r.Report > d.lastReport() {
		d.reports, d.expected = append(d.reports, sent), max(d.expected, r.Report)
		return
	}
	// The cluster keeps the first copy that it hears, which may be any of them.
	if first := d.report(r.Report); first == nil || first.version != sent.version || first.energy != sent.energy {
		d.breaks(&d.findings.Saved, d.now.from, "sent a different report under the number %d", r.Report)
	} else {
		first.dated = first.dated && sent.dated
	}
}

// turnedUp takes a report beyond those expected to mean that a doubtful
// activation has one. Those that ended since then have the numbers after it.
// Among several, it is the one that its report's date fits best, or else the first.
func (d *device) turnedUp(sent report) {
	misfit := func(doubtful int) time.Duration {
		own, later := &sent, d.activations[doubtful+1:]
		if i := slices.IndexFunc(later, func(a activation) bool { return a.report != 0 }); i >= 0 {
			own = d.report(later[i].report)
		}
		if own == nil || !own.dated {
			return forever
		}
		return (own.crossing - d.activations[doubtful].from).Abs()
	}
	found := slices.MinFunc(d.doubtful, func(a, b int) int { return cmp.Compare(misfit(a), misfit(b)) })
	number := sent.number
	for i := len(d.activations) - 1; i > found; i-- {
		if a := &d.activations[i]; a.report != 0 {
			a.report, number = number, a.report
		}
	}
	d.activations[found].report, d.doubtful = number, d.doubtful[slices.Index(d.doubtful, found)+1:]
}

func (d *device) report(number uint64) *report {
	if i := slices.IndexFunc(d.reports, func(r report) bool { return r.number == number }); i >= 0 {
		return &d.reports[i]
	}
	return nil
}

func (d *device) got(r *history.Record) {
	at, promise := d.now.from, &d.findings.Version
	promise.Checked++
	i, ok := slices.BinarySearchFunc(d.requests, r.Request, func(q request, n uint64) int { return cmp.Compare(q.number, n) })
	if !ok {
		d.breaks(promise, at, "got a reply to request %x, which it never sent", r.Request)
		return
	}
	if r.Recorded > d.acked.version {
		d.breaks(promise, at, "was told that version %d is recorded, but has acknowledged only %d", r.Recorded, d.acked.version)
	}
	if r.Report > d.lastReport() {
		d.breaks(&d.findings.Saved, at, "was told that report %d is saved, but has sent only %d", r.Report, d.lastReport())
	} else {
		d.saved = max(d.saved, r.Report)
	}
	if i == len(d.requests)-1 {
		d.told = append(d.told, telling{at, r.Recorded, r.Report})
	}
	if r.Version != 0 {
		asked := d.requests[i].sent
		d.granted(grant{version: r.Version, request: r.Request, curve: r.Curve, asked: asked, expiry: asked + r.Lease})
	}
}

// granted keeps the grants in the order of their requests, which replies may not arrive in.
func (d *device) granted(g grant) {
	at, promise := d.now.from, &d.findings.Version
	i, again := slices.BinarySearchFunc(d.grants, g.request, func(o grant, n uint64) int { return cmp.Compare(o.request, n) })
	if again {
		if first := d.grants[i]; first.version != g.version || first.curve != g.curve || first.expiry != g.expiry {
			d.breaks(promise, at, "request %x was granted version %d of %d W, and also version %d of %d W",
				g.request, first.version, first.curve.Watts, g.version, g.curve.Watts)
		}
		return
	}
	d.grants = slices.Insert(d.grants, i, g)
	for j := max(i, 1); j <= i+1 && j < len(d.grants); j++ {
		if earlier, later := d.grants[j-1], d.grants[j]; later.version <= earlier.version {
			d.breaks(promise, at, "request %x was granted version %d, and the later request %x version %d",
				earlier.request, earlier.version, later.request, later.version)
		}
	}
}

func (d *device) holds(r *history.Record) {
	at, g := d.now.from, d.grant(r.Version)
	d.findings.Version.Checked++
	switch {
	case g == nil || g.curve != r.Curve:
		d.breaks(&d.findings.Lease, at, "holds version %d of %d W, which it was not granted", r.Version, r.Curve.Watts)
	case r.Version < d.held.version:
		d.breaks(&d.findings.Version, at, "took version %d while it held version %d", r.Version, d.held.version)
	case r.Version == d.held.version && g.held.to < forever:
		d.breaks(&d.findings.Lease, at, "still holds version %d after losing power", r.Version)
	case r.Version > d.held.version:
		d.drop()
		if d.now.active && !d.now.started && !d.now.leased {
			d.now.settled = at
		}
		g.held = span{at, forever}
		d.held, d.now.leased, d.now.plan = *g, at < g.expiry, history.Curve{}
		if d.now.leased {
			d.now.plan = g.curve
		}
	}
}
