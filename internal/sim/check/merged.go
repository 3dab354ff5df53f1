package check

import "prearm/internal/sim/history"

// This file judges merged reports (promises 4 and 10). A device whose backlog is full makes one report
// of several activations, under the first one's number. Nothing says which the others are, so they are
// taken to be the activations whose own reports the device passed over.

// fullBacklog is how many unsaved reports a device must hold before it may merge any.
const fullBacklog = 1024

// merged notes that the report which was sent last stands for several activations.
func (d *device) merged(r *history.Record) {
	if n := len(d.carried); n > 0 {
		d.reports[d.carried[n-1].report].merged = r.Activations
	}
}

// checkMerges checks that the merged reports account for just the activations that were passed over, and
// for their energy. It then gives each of those a copy of its merged report, to be judged as any other.
func (d *device) checkMerges() {
	var last *report // the latest merged report so far
	var copies []report
	var stated int
	var reported, least, most float64
	for i := range d.activations {
		a, r := &d.activations[i], d.reportOf(i)
		switch {
		case r != nil && r.merged > 0:
			last = r
			stated += r.merged - 1
			reported += float64(r.forms[0].energy) / 1000
			d.checkBacklogWasFull(r, stated)
		case r == nil && last != nil && (d.passedOver(i) || d.onDisk(i) && len(copies) < stated):
			member := *last
			member.activation = i
			member.absorbed = true
			copies = append(copies, member)
		default:
			continue
		}
		whole, doubt := d.joules(a.span)
		recorded, _ := d.joules(span{a.from, a.recorded})
		least += recorded - doubt
		most += whole + doubt
	}
	if last == nil {
		return
	}
	d.reports = append(d.reports, copies...)
	d.findings.Saved.Checked++
	d.findings.Energy.Checked++
	if len(copies) > stated || len(copies) < stated && !d.awaitsSaving() {
		d.breaks(&d.findings.Saved, last.sent, "says that it merged %d reports into others, but left out %d", stated, len(copies))
	} else if len(copies) == stated && (reported < least || reported > most) {
		d.breaks(&d.findings.Energy, last.sent, "merged reports of %.0f J, but delivered %.0f to %.0f J in them", reported, max(least, 0), most)
	}
}

// checkBacklogWasFull checks that, for each report that the device had merged away when it sent a merged
// one, an activation had begun with the backlog full.
func (d *device) checkBacklogWasFull(merged *report, mergedAway int) {
	full := 0
	for i := fullBacklog; i < len(d.activations) && d.activations[i].from < merged.sent; i++ {
		unsaved := i
		for _, r := range d.reports {
			unsaved -= count(r.said < d.activations[i].from-actWithin)
		}
		full += count(unsaved >= fullBacklog)
	}
	if full < mergedAway {
		d.breaks(&d.findings.Saved, merged.sent, "merged %d reports away, though its backlog was full for only %d activations", mergedAway, full)
	}
}

// checkMergedFound checks that a saved, merged report is listed as being in no record, and that no event
// in which it has an activation calls the device missing.
func (d *device) checkMergedFound(r *report) {
	promise, from := &d.findings.Settlement, d.activations[r.activation].from
	switch {
	case !r.saved():
	case r.event != noEvent && d.outcomes[r.event] == history.Missing:
		d.breaks(promise, from, "its merged report %d is saved, but its event's record says missing", r.number)
	case r.absorbed || d.listings(r) > 0:
	default:
		d.breaks(promise, from, "its merged report %d is not listed as being in no record", r.number)
	}
}
