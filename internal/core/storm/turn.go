package storm

import (
	"time"

	"prearm/protocol/unit"
)

// A long storm is spread, and fills its link only if the spread was too short, as it is once a site is lost. Nothing can call back
// the homes that have yet to report. But each reply can keep two more packets off the link until those are in. See journal/reminders.md.
const (
	// queuedRoundTrip, to most peers, shows that a queue has begun to build.
	queuedRoundTrip = 200 * time.Millisecond
	// Turns begin only while more than stillToCome of the reports have yet to arrive. After that a queue holds up none of them.
	stillToCome = 0.15
	// packetsPerTurn is an acknowledgement, its reply, and room for resends and news.
	packetsPerTurn = 2.6
	longestHold    = 25 * time.Second
	// TurnResend is the resend delay for an acknowledgement that was held. Turns are tight, so it may still meet a queue.
	TurnResend = maxResendDelay
)

// Hold returns how long the home whose report is being answered is to keep its acknowledgement, given how long most peers now take to answer.
// While there is a queue, it books the link's next free turn after the reports. So only as many homes are held as keep the queue short.
func (p *Progress) Hold(n *Node, roundTrip time.Duration, now unit.Instant) time.Duration {
	if p.spread <= longestWave || roundTrip < queuedRoundTrip || now > p.booked && lacking(n.Homes, p.queued) <= stillToCome*n.Homes {
		return 0
	}
	// They may come more slowly than the link could carry them. The last are those that first tried a lost gateway.
	coming := min(time.Duration(float64(now.Sub(p.began))*n.Homes/float64(max(p.queued, 1))), p.spread+n.ResendDelay(0)/2)
	reportsEnd := max(now.Add(n.timeFor(p.reportPacketsLeft(n.Homes))), p.began.Add(coming))
	p.booked = min(max(p.booked, reportsEnd).Add(n.timeFor(packetsPerTurn)), now.Add(longestHold))
	return p.booked.Sub(now)
}

// Booked returns how long it is until the last turn that has been given.
func (p *Progress) Booked(now unit.Instant) time.Duration { return max(p.booked.Sub(now), 0) }
