package gateway

import (
	"time"

	"prearm/internal/core/reminder"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

// quickResend is a resend delay so short that a home repairs a loss as soon as a reminder would.
const quickResend = time.Second

// awaitAcknowledgement enters the reply to a report, which is about to leave. The caller holds the gateway's lock.
// A slow node's homes acknowledge elsewhere, and HTTPS loses nothing.
func (w *worker) awaitAcknowledgement(c *request, v *cachedDevice, resend time.Duration, now unit.Instant) {
	g := w.gateway
	if resend <= quickResend || w.slow || c.web != nil {
		return
	}
	if g.awaited.Empty() {
		signal(g.awaiting)
	}
	v.ticket = g.awaited.Sent(c, now)
}

// remind sends a reply again if it, or its acknowledgement, has been lost.
func (g *Gateway) remind() {
	w := g.newWorker()
	for {
		select {
		case <-g.awaiting:
		case <-g.ctx.Done():
			return
		}
		for clock.Sleep(g.ctx, reminder.Span/2) && w.sendReminders() {
		}
	}
}

// sendReminders sends those that are due, and reports whether more may fall due.
func (w *worker) sendReminders() (more bool) {
	g, now := w.gateway, w.gateway.cfg.Clock.Now()
	w.begin()
	w.answers, w.bodies = w.answers[:0], w.bodies[:0]
	g.mu.Lock()
	due := g.awaited.AppendDue(nil, now)
	ackDelay := g.progress.AckDelay(&w.node, now)
	for i := range due {
		if v := g.cache.at(due[i].position); v.newest == due[i].number && v.reply.size > 0 {
			start := len(w.bodies)
			w.bodies = append(w.bodies, v.reply.bytes()...)
			w.answers = append(w.answers, answer{to: &due[i], body: w.bodies[start:], outcome: Repeated, ackDelay: ackDelay, reminder: true})
		}
	}
	g.notePackets(&w.node, len(w.answers), now)
	more = !g.awaited.Empty()
	g.mu.Unlock()

	for _, a := range w.answers {
		if w.reply(a, now) == Repeated {
			g.reminders.Add(1)
		}
	}
	w.flush()
	return more
}

// Reminders returns how many replies have been sent again unasked.
func (g *Gateway) Reminders() uint64 { return g.reminders.Load() }
