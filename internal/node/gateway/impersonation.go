package gateway

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// Whoever has a node's secrets can send a request in a home's name, with a number so high that the
// home's own are refused as old. By itself that looks like a reboot. What gives it away is that the home
// goes on counting from where it was, which neither a reboot nor a replay of old requests can show.
const (
	// A home's request number has leapt if it has risen by over maxStep, and one more for each second
	// that has passed. In an outage an honest home goes on counting, but more slowly than that.
	maxStep = 8
	// maxProofAge is how long a refused request may have waited here, and still show where its home is now.
	maxProofAge = time.Second
	// impersonationMemory is how long a home counts as impersonated, if the secrets are not destroyed first.
	impersonationMemory = time.Hour
	// maxImpersonated bounds the homes that are remembered so. It is far more than raises the alarm.
	maxImpersonated = 16_384
)

// A leap is a jump in the request numbers of a home that had lately been answered here.
type leap struct {
	// from is the number before the jump, and answered is when that request was answered.
	from     checkin.Number
	answered unit.Instant
	// sender is where the request that leapt came from, if it came through this gateway.
	sender netip.AddrPort
}

// impersonations watches for homes in whose names someone else sends requests. The gateway's lock guards it.
type impersonations struct {
	// leaps has at most one for each cached device, and confirmed has those that a home has gone on from.
	leaps, confirmed map[checkin.DeviceID]leap
}

func newImpersonations() impersonations {
	return impersonations{leaps: map[checkin.DeviceID]leap{}, confirmed: map[checkin.DeviceID]leap{}}
}

// noteRise takes note that a home's newest number has risen, by the shard's answer to a request.
// Only the first of several leaps is kept, since that is where the true home is.
func (w *impersonations) noteRise(r *request, l leap, to checkin.Number, now unit.Instant) {
	passed := now.Sub(l.answered)
	if l.from == 0 || passed > keyTimeout || to-l.from <= maxStep+checkin.Number(passed/time.Second) {
		return
	}
	if _, known := w.leaps[r.sender.Device]; known {
		return
	}
	if r.number == to {
		l.sender = r.addr
	}
	w.leaps[r.sender.Device] = l
}

// noteRefusal takes note of an authentic request that is older than its home's newest.
func (w *impersonations) noteRefusal(r *request) {
	l, leapt := w.leaps[r.sender.Device]
	if leapt && r.number > l.from && r.number.Boot() == l.from.Boot() && len(w.confirmed) < maxImpersonated {
		w.confirmed[r.sender.Device] = l
	}
}

// forget drops what is old, and what may have been done with secrets that have since been destroyed.
func (w *impersonations) forget(keys *Keys, now unit.Instant) {
	olderThan := func(age time.Duration) func(checkin.DeviceID, leap) bool {
		return func(_ checkin.DeviceID, l leap) bool { return l.answered < max(keys.Discarded, now.Add(-age)) }
	}
	maps.DeleteFunc(w.leaps, olderThan(2*keyTimeout))
	maps.DeleteFunc(w.confirmed, olderThan(impersonationMemory))
}

// list returns the homes whose leaps have been confirmed since the secrets were last destroyed, in order, and the address
// from which most of those came, if any is known.
func (w *impersonations) list(keys *Keys) (homes []checkin.DeviceID, commonest netip.AddrPort) {
	senders := map[netip.AddrPort]int{}
	for home, l := range w.confirmed {
		if l.answered < keys.Discarded {
			continue
		}
		homes = append(homes, home)
		if l.sender.IsValid() {
			senders[l.sender]++
		}
		if senders[l.sender] > senders[commonest] {
			commonest = l.sender
		}
	}
	slices.Sort(homes)
	return homes, commonest
}
