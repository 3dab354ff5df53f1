package main

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
)

// Times are seconds from the release, and sizes are packets.

// A world is one storm's circumstances.
type world struct {
	name         string
	nodes, homes int
	rate         float64
	// believed is the rate that the nodes measured in calm, as a part of the true one.
	believed float64
	// The last gone nodes were lost long before, and the last killed are lost at the peak.
	gone, killed int
	// slow, unless zero, is what is left of node 0's rate. Nobody notices, but it leads no shard.
	slow float64
}

const (
	shards, gateways  = 14, 5
	longestQueue      = 2.0
	betweenNodes      = 0.015
	beat              = 0.04
	loss, chatty      = 0.01, 0.01
	reportSize        = 0.075
	ackSize           = 0.02
	messageSize       = 0.025
	renewalsPerSecond = 1.0 / 200
	end               = 90.0
)

type event struct {
	at float64
	do func()
}

type agenda []event

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at < a[j].at }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)        { *a = append(*a, e.(event)) }
func (a *agenda) Pop() any {
	e := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return e
}

type model struct {
	world
	design
	random *rand.Rand
	now    float64
	agenda agenda
	node   []*node
	home   []*home
	shard  [shards]shard
	left   int
	sent   float64
	// length is the forecast, from which come the homes' first timer and their spread.
	length, timer, spread float64
}

func (m *model) after(delay float64, do func()) { heap.Push(&m.agenda, event{m.now + delay, do}) }

func (m *model) every(interval float64, do func()) {
	m.after(interval, func() { do(); m.every(interval, do) })
}

// A link is one queue for all that a node sends and receives.
type link struct {
	rate, free float64
	dead       bool
}

// pass queues packets. A datagram is lost if the queue is full, and a stream tries again.
func (m *model) pass(l *link, size float64, stream bool, then func()) {
	switch {
	case l.dead:
	case l.free-m.now < longestQueue:
		l.free = max(l.free, m.now) + size/l.rate
		m.after(l.free-m.now, then)
	case stream:
		m.after(0.2, func() { m.pass(l, size, true, then) })
	}
}

func (m *model) call(from, to *node, size float64, then func()) {
	if from == to {
		then()
		return
	}
	m.pass(&from.link, size+messageSize, true, func() {
		m.after(betweenNodes, func() { m.pass(&to.link, size+messageSize, true, then) })
	})
}

// A shard commits one entry at a time.
type shard struct {
	leader     *node
	waiting    []parcel
	committing bool
}

type parcel struct {
	size, proofs float64
	done         func()
}

func (m *model) peers(n *node) (peers []*node) {
	for step := 1; step < len(m.node); step++ {
		if p := m.node[(n.id+step)%len(m.node)]; p.id < len(m.node)-m.killed {
			peers = append(peers, p)
		}
	}
	return peers
}

// ask sends a message to some peers, and goes on when enough have answered.
func (m *model) ask(from *node, peers []*node, size float64, enough int, then func()) {
	for _, p := range peers {
		m.call(from, p, size, func() {
			m.call(p, from, 0, func() {
				if enough--; enough == 0 {
					then()
				}
			})
		})
	}
}

func (m *model) commit(s *shard) {
	if s.committing || len(s.waiting) == 0 {
		return
	}
	parcels, peers := s.waiting, m.peers(s.leader)
	s.waiting, s.committing = nil, true
	var size, proofs float64
	for _, p := range parcels {
		size, proofs = size+p.size, proofs+p.proofs
	}
	replicate := func() {
		m.ask(s.leader, peers[:min(4, len(peers))], size*0.6, 2, func() {
			for _, p := range parcels {
				p.done()
			}
			m.after(0.005, func() { s.committing = false; m.commit(s) })
		})
	}
	if proofs == 0 {
		replicate()
	} else {
		m.ask(s.leader, peers[:2], proofs/2, 1, replicate)
	}
}

const report, ack, finished = 0, 1, 2

type home struct {
	shard, copies int
	gateways      []*node // the first is the one that it prefers
	at            *node
	stage, sends  int
	timer, way    float64
	alarm         int
	committed     [2]bool
	saved, done   float64
}

func (m *model) oneWay() float64 { return 0.06 * math.Exp(0.866*m.random.NormFloat64()) }

func (m *model) send(h *home) {
	to, wait := m.route(h)
	r := request{home: h, stage: h.stage, attempt: h.sends, first: h.at}
	h.sends, h.way = h.sends+1, m.oneWay()
	for range h.copies {
		if m.sent++; m.random.Float64() >= loss {
			m.after(h.way, func() { m.pass(&to.link, 1, false, func() { m.arrive(to, r) }) })
		}
	}
	m.sendAfter(h, wait)
}

func (m *model) sendAfter(h *home, wait float64) {
	h.alarm++
	alarm := h.alarm
	m.after(wait, func() {
		if h.alarm == alarm && h.stage != finished {
			m.send(h)
		}
	})
}

// reply sends the answer to a request, with the time for which to keep the acknowledgement and then to wait for its reply.
func (m *model) reply(n *node, r request, hold, timer float64) {
	n.packets++
	m.pass(&n.link, 1, false, func() {
		if h := r.home; m.random.Float64() >= loss {
			m.after(h.way, func() {
				switch {
				case h.stage != r.stage:
				case h.stage == report:
					late := h.sends > 1 && n == h.gateways[0]
					h.stage, h.sends, h.at, h.timer, h.saved = ack, 0, n, timer, m.now
					if late && m.on("leave") {
						h.at = h.gateways[1]
					}
					m.sendAfter(h, hold)
				default:
					h.stage, h.done = finished, m.now
					m.left--
				}
			})
		}
	})
}

type result struct{ wait, saved, sent float64 }

func play(w world, d design, seed uint64) result {
	m := &model{world: w, design: d, random: rand.New(rand.NewPCG(seed, 61)), left: w.homes}
	m.build()
	for m.left > w.homes/200 && m.now < end {
		e := heap.Pop(&m.agenda).(event)
		m.now = e.at
		e.do()
	}
	var done, saved []float64
	for _, h := range m.home {
		done, saved = append(done, h.done), append(saved, h.saved)
	}
	slices.Sort(done)
	slices.Sort(saved)
	return result{done[w.homes*99/100], saved[w.homes*99/100], m.sent / float64(w.homes)}
}

func (m *model) build() {
	live := m.nodes - m.gone
	for id := range live {
		n := &node{id: id, link: link{rate: m.rate}, seen: map[*home]*seen{}, homes: float64(m.homes / live)}
		m.node = append(m.node, n)
		m.start(n)
	}
	leaders := m.node[:live-m.killed]
	if m.slow > 0 {
		m.node[0].rate, leaders = m.slow*m.rate, leaders[1:]
	}
	for i := range m.shard {
		m.shard[i].leader = leaders[i%len(leaders)]
	}
	m.after(0.3, func() {
		for _, n := range m.node[live-m.killed:] {
			n.dead = true
		}
	})
	m.after(2, func() {
		for _, n := range m.node {
			n.homes = float64(m.homes / (live - m.killed))
		}
	})
	m.forecast(float64(m.homes/live) / (m.rate * m.believed))
	for i := range m.homes {
		h := &home{shard: m.random.IntN(shards), copies: 1, at: m.node[i%live], timer: m.timer, saved: end, done: end}
		if m.random.Float64() < chatty {
			h.copies = 20
		}
		h.gateways = append(h.gateways, h.at)
		for _, j := range m.random.Perm(live) {
			sameSite := j >= live-m.killed && h.at.id >= live-m.killed && m.random.IntN(2) == 0
			if m.node[j] != h.at && !sameSite && len(h.gateways) < gateways {
				h.gateways = append(h.gateways, m.node[j])
			}
		}
		m.home = append(m.home, h)
		m.sendAfter(h, m.random.Float64()*max(m.spread, 0.1))
	}
}
