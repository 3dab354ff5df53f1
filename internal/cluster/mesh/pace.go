package mesh

import "time"

// A large message that is written all at once fills the queue of a slow link. Every probe then waits
// behind it, and the node is taken for dead. So each part gets a receipt, and such a message has
// only as many parts on their way as come through promptly. See journal/bugs/N250-a-large-enrolment-on-slow-links.md.

// A transfer is what is left to write of a message.
type transfer struct {
	message
	pace *pace
}

// A pace holds back the parts of one message. A nil pace never does.
type pace struct {
	window int         // the most parts that may lack a receipt
	sent   []time.Time // when each of those was written
}

func paceFor(size int) *pace {
	if size <= maxUnpaced {
		return nil
	}
	return &pace{window: 1}
}

func (p *pace) waits() bool { return p != nil && len(p.sent) >= p.window }

func (p *pace) noteSent(now time.Time) {
	if p != nil {
		p.sent = append(p.sent, now)
	}
}

// noteReceipt doubles the window in each round trip while receipts are prompt, and shrinks it while they are not.
func (p *pace) noteReceipt(now time.Time) {
	if p == nil || len(p.sent) == 0 {
		return
	}
	if now.Sub(p.sent[0]) < promptReceipt {
		p.window++
	} else {
		p.window = max(1, p.window-1)
	}
	p.sent = p.sent[1:]
}
