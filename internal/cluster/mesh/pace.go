package mesh

import "time"

// Large messages that are written all at once fill the queue of a slow link. Every probe then waits
// behind them, and the node is taken for dead. So each part gets a receipt, and a connection has
// only as many parts on their way as come through promptly. See journal/bugs/N250-a-large-enrolment-on-slow-links.md.

// A transfer is what is left to write of a message.
type transfer struct {
	message
	paced bool
}

// A pace holds back the parts of a connection's large messages.
type pace struct {
	extra   int         // how many more parts than one may lack a receipt
	sent    []time.Time // when each of those was written
	heardAt time.Time   // of the last receipt
}

func (p *pace) waits() bool { return len(p.sent) > p.extra }

func (p *pace) noteSent(now time.Time) {
	if len(p.sent) == 0 && now.Sub(p.heardAt) > paceMemory {
		p.extra = 0
	}
	p.sent = append(p.sent, now)
}

// noteReceipt doubles the window in each round trip while it is used and receipts are prompt, and shrinks it while they are not.
// The slack is delay that other traffic causes. Yielding to that would stop the commits which end it.
func (p *pace) noteReceipt(now time.Time, slack time.Duration, held bool) {
	if len(p.sent) == 0 {
		return
	}
	if now.Sub(p.sent[0]) >= promptReceipt+slack {
		p.extra = max(p.extra-1, 0)
	} else if held {
		p.extra++
	}
	p.sent, p.heardAt = p.sent[1:], now
}
