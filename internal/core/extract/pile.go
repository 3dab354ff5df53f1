package extract

import (
	"slices"

	"prearm/internal/core/filing"
	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

const (
	// A device's allowance bounds the memory that it can take in a reader (promise 8). It is counted as its quota is, and is more than
	// an honest home can have made in the time that a query asks for: all that it could save in a week, and the fullest backlog.
	allowance = filing.QuotaBurst + 7*filing.QuotaPerDay + filing.QuotaBurst

	// A bundle has one home for each bytesPerHome that the pile may hold, so even a bundle of liars fits, with their parts.
	bytesPerHome = 3 * allowance
)

// A Pile sorts the answer to a query into bundles of homes, in order of enrolment, and decodes one bundle at a time. A report takes
// six times less memory while it is encoded, and a decoded bundle fits in the processor's cache: journal/settling-in-bundles.md.
//
// If the bundles do not all fit, it keeps the first few, and the answer must be added again for the rest.
type Pile struct {
	query Query
	// It holds at most room bytes of reports, or one bundle.
	room, held int
	perBundle  int

	head   Extract // has no reports
	places roster.Positions
	counts []pileCount // by place
	// Of the bundles, it holds those from first on, and below end unless that is zero.
	bundles    [][]byte
	first, end int
}

// A pileCount is what one device has in an answer. Parts have an allowance of their own, so that they never push out a report.
type pileCount struct{ reports, parts, undated int32 }

// NewPile returns a pile that holds so many bytes of the answer to q.
func NewPile(q Query, room int) *Pile {
	return &Pile{query: q, room: room, perBundle: max(room/bytesPerHome, 1)}
}

// Add takes the next page, and returns its [Extract.More]. All but the reports is taken from the first. Unless the query names
// one device, it keeps only an allowance of each one's.
func (p *Pile) Add(page []byte) (more uint64, _ error) {
	head, r, _ := openExtract(page)
	if p.head.Overfull == nil {
		p.head, p.head.Overfull = head, map[checkin.DeviceID]bool{}
		p.places, p.counts = roster.PositionsFor(len(head.Members)), make([]pileCount, 0, len(head.Members))
		for i := range head.Members {
			p.placeOf(head.Members[i].ID)
		}
	}
	for f, ok := readFrame(&r); ok; f, ok = readFrame(&r) {
		place := p.placeOf(f.device)
		if n := place / p.perBundle; p.count(place, &f) && p.first <= n && (p.end == 0 || n < p.end) {
			p.keep(n, &f, len(page))
		}
	}
	return r.Uint(), r.End()
}

func (p *Pile) placeOf(id checkin.DeviceID) int {
	place, known := p.places.Find(id)
	if known {
		return place
	}
	place = len(p.counts)
	p.places.Add(id, place)
	if p.counts = append(p.counts, pileCount{}); place%p.perBundle == 0 {
		p.bundles = append(p.bundles, nil)
	}
	return place
}

// count reports whether a report fits in its device's allowance.
func (p *Pile) count(place int, f *frame) bool {
	c := &p.counts[place]
	used := &c.reports
	if f.partial {
		used = &c.parts
	} else if f.undated {
		c.undated++
	}
	if *used = min(*used+int32(len(f.report)+filing.ReportOverhead), allowance+1); *used <= allowance || p.query.Device != 0 {
		return true
	}
	if !f.partial {
		p.head.Overfull[f.device] = true
	}
	return false
}

// keep adds a report to a bundle, and drops the last bundles if there is no room.
func (p *Pile) keep(n int, f *frame, pageBytes int) {
	b := p.bundles[n]
	if cap(b)-len(b) < len(f.report)+frameBytes {
		b = slices.Grow(b, len(f.report)+frameBytes+pageBytes/len(p.bundles))
	}
	p.bundles[n] = f.append(b)
	p.held += len(p.bundles[n]) - len(b)
	for last := p.last(); p.held > p.room && last > p.first; last-- {
		p.held -= len(p.bundles[last])
		p.bundles[last], p.end = nil, last
	}
}

func (p *Pile) last() int {
	if p.end == 0 {
		return len(p.bundles) - 1
	}
	return p.end - 1
}

// Through is [Extract.Through].
func (p *Pile) Through() uint64 { return p.head.Through }

// Overflowed reports whether it has dropped any bundle since it was last emptied.
func (p *Pile) Overflowed() bool { return p.end != 0 }

// Undated counts the devices that have over the given number of reports that only a clock which nobody read can date.
func (p *Pile) Undated(reports int) (devices int) {
	for _, c := range p.counts {
		if int(c.undated) > reports {
			devices++
		}
	}
	return devices
}

// Empty visits the bundles that it holds, or one with nobody in it. An extract's reports are valid only during its visit.
func (p *Pile) Empty(visit func(*Extract) error) error {
	if len(p.bundles) == 0 {
		return visit(new(p.head))
	}
	var reports, parts []filing.Filed
	for n, members := p.first, p.head.Members; n <= p.last(); n++ {
		x, r := p.head, wire.NewReader(append(p.bundles[n], 0))
		x.Members = slices.Clip(members[min(n*p.perBundle, len(members)):min((n+1)*p.perBundle, len(members))])
		x.Reports, x.Parts, p.bundles[n] = reports[:0], parts[:0], nil
		x.readReports(&r)
		reports, parts = x.Reports, x.Parts
		if err := r.End(); err != nil {
			return err
		}
		if err := visit(&x); err != nil {
			return err
		}
	}
	p.first, p.end, p.held = p.end, 0, 0
	clear(p.counts)
	return nil
}

// Gather adds a bundle of the same answer to x, with copies of its reports.
func (x *Extract) Gather(bundle *Extract) {
	gathered := *bundle
	gathered.Members = append(x.Members, bundle.Members...)
	gathered.Reports, gathered.Parts = appendCopies(x.Reports, bundle.Reports), appendCopies(x.Parts, bundle.Parts)
	*x = gathered
}

func appendCopies(to, from []filing.Filed) []filing.Filed {
	for _, f := range from {
		f.Report = filing.CopyOf(&f.Report)
		to = append(to, f)
	}
	return to
}
