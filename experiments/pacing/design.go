package main

import (
	"math"
	"slices"
)

// A design is a set of switches. main.go says what each does.
type design map[string]float64

func (d design) on(name string) bool { return d[name] != 0 }

// forecast takes the time that a link is believed to need for one packet of each of its homes.
func (m *model) forecast(wave float64) {
	m.length = 6.25 * wave
	m.spread = min(max(5*(5*wave*1.25-9), 0), m.length, 12)
	if m.on("spread") {
		m.spread = max(m.spread, min(m.design["spread"]*m.length, 12))
	}
	m.timer = min(max(m.design["timer"]*m.length+m.design["plus"]-m.design["spared"]*m.spread, 0.3), m.design["cap"])
}

// route is the home's rule: to which gateway, and how long it then waits.
func (m *model) route(h *home) (*node, float64) {
	try := h.sends
	if try == 0 {
		if h.stage == report && m.spread == 0 {
			return h.at, h.timer + min(2*(h.timer-0.3), 1)*m.design["scatter"]*(m.random.Float64()-1.0/3)
		}
		return h.at, h.timer
	}
	homeward := []int{2, 4}
	switch {
	case m.on("same"):
		homeward = []int{1}
	case m.on("away") && h.timer > 1.5 && (h.stage == report || !m.on("ackhome")):
		homeward = nil
	case h.timer > 1.5 && h.stage == report && m.spread == 0:
		homeward = []int{3}
	case h.timer > 1.5:
		homeward = []int{2}
	}
	doublings, longest := float64(try)-m.design["steady"], 7.0
	if m.spread > m.timer {
		doublings, longest = doublings+1, 15
	}
	wait := min(h.timer*math.Pow(2, max(doublings, 0)), 4*h.timer, max(longest, h.timer)) - 0.25*m.random.Float64()
	if try == 1 && m.on("second") {
		wait = min(wait, m.design["second"])
	}
	before, found := slices.BinarySearch(homeward, try)
	if found {
		return h.at, wait
	}
	return h.gateways[(slices.Index(h.gateways, h.at)+try-before)%len(h.gateways)], wait
}

type request struct {
	home           *home
	stage, attempt int
	first          *node
	came           float64
}

// seen is what a gateway remembers of a home.
type seen struct {
	stage         int
	underway      bool
	answered      float64
	owes          bool
	attempt       int
	promised, due float64
}

type batcher struct{ waiting, serving []request }

type node struct {
	link
	id       int
	homes    float64
	seen     map[*home]*seen
	batchers [shards]batcher

	roundTrip, asked              float64
	packets, fullPackets, fullFor float64
	queued, saved, acked          float64
	resends                       [32]float64 // by the gateway that was asked first

	size, booked, frontier float64
	owed                   []*seen
	owing                  int
	held                   [2][]request
}

func (m *model) start(n *node) {
	n.size, n.asked = m.rate*m.believed/3.5*0.2, -1
	m.every(beat, func() { m.forward(n) })
	m.every(0.01, func() { m.release(n) })
	m.every(0.1, func() {
		if n.asked < 0 {
			n.asked = m.now
			peers := m.peers(n)
			m.ask(n, peers, 0, (len(peers)+1)/2, func() { n.roundTrip, n.asked = m.now-n.asked, -1 })
		} else {
			n.roundTrip = max(n.roundTrip, m.now-n.asked)
		}
		if n.queue() > 0.08 {
			n.fullPackets, n.fullFor = n.fullPackets+n.packets, n.fullFor+0.1
		}
		n.packets = 0
		if len(n.held[0])+len(n.held[1]) > 0 {
			n.size = max(n.size*math.Exp(0.1*max(1-n.queue()/m.design["target"], -1)/m.design["response"]), 8)
		}
	})
	m.every(0.02, func() { m.pass(&n.link, 0.02*(2.4*renewalsPerSecond*n.homes+0.02*m.rate), false, func() {}) })
}

func (n *node) queue() float64 { return max(n.roundTrip-2*betweenNodes, 0) }

// carried is the rate of homes' packets while the link has been full in this storm.
func (m *model) carried(n *node) float64 {
	return (n.fullPackets + 0.2*m.rate*m.believed*0.8) / (n.fullFor + 0.2)
}

func (m *model) arrive(n *node, r request) {
	n.packets++
	r.came = m.now
	v, b := n.seen[r.home], &n.batchers[r.home.shard]
	switch {
	case v != nil && v.stage > r.stage:
	case v != nil && v.stage == r.stage && v.underway:
		if r.attempt > v.attempt && m.now > v.promised-1 {
			v.attempt = r.attempt
			m.receipt(n, r, v)
		}
	case v != nil && v.stage == r.stage:
		if m.now-v.answered > 0.25+n.roundTrip/2 && r.attempt > 0 {
			v.answered = m.now
			m.reply(n, r, 0, m.ackTimer(n))
		}
	case r.attempt > 0 && r.first != n && m.defers(n, b, r):
	default:
		if v != nil && v.due > 0 {
			n.frontier += (v.due - n.frontier) / 16
		}
		if v != nil && v.owes {
			v.owes, n.owing = false, n.owing-1
		}
		n.seen[r.home], b.waiting = &seen{stage: r.stage, underway: true}, append(b.waiting, r)
		if r.stage == report {
			n.queued++
			m.receipt(n, r, n.seen[r.home])
		}
	}
}

// receipt tells a home to wait, if its reply will come after its timer.
func (m *model) receipt(n *node, r request, v *seen) {
	if !m.on("receipt") || r.stage != report {
		return
	}
	expected := m.design["trips"]*n.queue() + (n.queued-n.saved)*m.design["each"]/m.carried(n)
	if expected < m.design["receipt"]*m.timer {
		return
	}
	wait := min(expected*m.design["stretch"]+1, m.design["longest"])
	v.promised = m.now + wait
	n.packets++
	m.pass(&n.link, 1, false, func() {
		m.after(r.home.way, func() {
			if h := r.home; h.stage == report && m.random.Float64() >= loss {
				h.at, h.sends = n, 1
				m.sendAfter(h, wait)
			}
		})
	})
}

func (m *model) defers(n *node, b *batcher, r request) bool {
	n.resends[r.first.id]++
	if r.first.dead && m.now > 2 || m.on("serve") {
		return false
	}
	if m.on("outlier") {
		var others []float64
		for _, p := range m.peers(n) {
			if p != r.first {
				others = append(others, n.resends[p.id])
			}
		}
		if slices.Sort(others); n.resends[r.first.id] > 2*others[len(others)/2]+4 {
			return false
		}
	}
	var waited float64
	for _, q := range [][]request{b.serving, b.waiting} {
		if len(q) > 0 && (r.stage == ack || q[0].stage == report) {
			waited = max(waited, (m.now-q[0].came)/float64(1+q[0].stage))
		}
	}
	if q := n.held[0]; len(q) > 0 && r.stage == report && m.on("defer") {
		waited = max(waited, m.now-q[0].came)
	}
	return waited > max(0.25, m.timer/2)
}

func (m *model) forward(n *node) {
	for i := range n.batchers {
		b, s := &n.batchers[i], &m.shard[i]
		if len(b.serving) > 0 || len(b.waiting) == 0 {
			continue
		}
		b.serving, b.waiting = b.waiting, nil
		var p parcel
		for _, r := range b.serving {
			if p.size += ackSize; r.stage == report {
				p.size, p.proofs = p.size+reportSize, p.proofs+reportSize
			}
		}
		p.done = func() { m.call(s.leader, n, ackSize*float64(len(b.serving)), func() { m.answer(n, b) }) }
		m.call(n, s.leader, p.size, func() {
			s.waiting = append(s.waiting, p)
			m.after(0.003, func() { m.commit(s) })
		})
	}
}

func (m *model) answer(n *node, b *batcher) {
	for _, r := range b.serving {
		repeated := r.home.committed[r.stage]
		r.home.committed[r.stage] = true
		switch {
		case r.stage == ack:
			n.acked++
			m.answerNow(n, r, 0)
		case m.on("window") && repeated:
			n.held[1] = append(n.held[1], r)
		case m.on("window") && r.attempt > 0:
			n.held[0] = slices.Insert(n.held[0], min(1, len(n.held[0])), r)
		case m.on("window"):
			n.held[0] = append(n.held[0], r)
		case m.on("turns"):
			m.answerNow(n, r, m.book(n))
		default:
			m.answerNow(n, r, 0)
		}
	}
	b.serving = nil
}

// book gives an acknowledgement its turn, after the reports that have come and those that are expected.
func (m *model) book(n *node) float64 {
	rate := m.carried(n)
	reports := max(n.queued-n.saved, 0)*m.design["reply"]/rate + n.queue()/4
	if expected := n.homes - n.queued; m.now < m.spread || expected > 0.2*n.homes {
		reports += max(expected, 0) * (1.2 + m.design["reply"]) / rate
	}
	n.booked = max(n.booked, m.now+reports) + m.design["turn"]/rate
	return n.booked - m.now
}

func (m *model) answerNow(n *node, r request, hold float64) {
	v := n.seen[r.home]
	if v.stage != r.stage {
		return
	}
	v.underway, v.answered = false, m.now
	if r.stage == report {
		n.saved++
		if hold == 0 {
			v.owes, n.owing, n.owed = true, n.owing+1, append(n.owed, v)
		}
	}
	m.reply(n, r, hold, m.ackTimer(n))
	if r.stage == report && m.on("nudge") {
		sent := m.now + hold
		v.due = sent
		m.after(hold+m.design["nudge"], func() { m.nudge(n, r, v, sent) })
	}
}

// nudge repeats a reply that has not been acknowledged, and the home takes that as a call to send again.
func (m *model) nudge(n *node, r request, v *seen, sent float64) {
	if n.seen[r.home] != v || r.home.stage == finished && r.home.done < sent {
		return
	}
	if overtaken := m.on("order") && n.frontier-sent > m.design["nudge"]; !overtaken && m.now-sent < m.design["nudge"]+m.design["nudgeq"]*n.queue() {
		m.after(0.1, func() { m.nudge(n, r, v, sent) })
		return
	}
	if r.home.stage != ack {
		m.reply(n, r, 0, m.ackTimer(n))
		return
	}
	m.pass(&n.link, 1, false, func() {
		if h := r.home; h.stage == ack {
			h.at, h.sends = n, 0
			m.sendAfter(h, h.way)
		}
	})
}

func (m *model) release(n *node) {
	for len(n.owed) > 0 && (!n.owed[0].owes || m.now-n.owed[0].answered > 1.5) {
		if n.owed[0].owes {
			n.owed[0].owes, n.owing = false, n.owing-1
		}
		n.owed = n.owed[1:]
	}
	if m.on("valve") {
		// Replies leave early, with a turn, if they would otherwise outlast their homes' patience.
		rate := m.carried(n)
		for q, most := &n.held[0], 0.008*rate; len(*q) > 0 && most > 0; most-- {
			patience := (*q)[0].came + m.timer - m.design["valve"] - m.now
			if m.spread == 0 && float64(len(*q))/(0.8*rate) < patience || m.spread > 0 && patience > 0 {
				break
			}
			m.answerNow(n, (*q)[0], m.book(n))
			*q = (*q)[1:]
		}
	}
	for class := range n.held {
		for q := &n.held[class]; len(*q) > 0 && float64(n.owing) < n.size; {
			if class == 0 {
				m.answerNow(n, (*q)[0], 0)
				*q = (*q)[1:]
			} else {
				m.answerNow(n, (*q)[len(*q)-1], 0)
				*q = (*q)[:len(*q)-1]
			}
		}
	}
}

func (m *model) ackTimer(n *node) float64 {
	switch {
	case m.on("ack"):
		return min(m.design["ack"]+m.design["ackq"]*n.queue(), 7)
	case m.on("end"):
		left := max(2*max(n.homes, n.queued)-n.saved-n.acked, 0) + 1.2*max(n.homes-n.acked, 0)
		return min(max(m.design["ends"]*left/m.carried(n), 0.5)+m.design["end"], m.design["ackcap"])
	}
	done := max(n.saved+0.75*n.acked, 1) / (1.75 * n.homes)
	seen := (n.queued - n.saved + 0.75*max(n.saved-n.acked, 0)) / (0.35 * m.carried(n))
	return min(max(min(m.length, m.now/done+0.5)-m.now, seen+0.5), max(m.timer, m.now), 6)
}
