// Queueing is a model of the growth storm on nodes whose network is slower than
// their cores. It runs none of the product: it only ranks orders and timers, in
// seconds, before they are tried on machines. Time is in milliseconds.
package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	nodes   = 15
	perNode = 8000
	crowd   = 20 // each device here stands for this many
	horizon = 20_000
	victim  = 5
)

// The exchanges of a storm. A device that is past both is done.
const (
	report = iota
	ack
)

// A policy is an order of replies, and the devices' timers.
type policy struct {
	name   string
	queue  [2]int // of each exchange's replies; queue 0 is served first
	resend [2]int
	spread int
}

type packet struct {
	device, exchange, gateway int
	way                       int
	chatter                   bool
}

type device struct {
	exchange, home, tries, detour, next, done int
	chatty                                    bool
}

// A node carries rate packets a millisecond, in and out together. Arrivals go
// first, but for a small share.
type node struct {
	rate, credit, share float64
	arrivals            []packet
	replies             [2][]packet
}

func (n *node) delay() int { return int(float64(len(n.arrivals)) / n.rate) }

type storm struct {
	policy
	kill    bool
	now     int
	random  *rand.Rand
	nodes   [nodes]node
	devices []device

	timers              map[int][]int
	up, committed, down map[int][]packet
}

func (s *storm) lost() bool { return s.random.Float64() < 0.01 }

func (s *storm) wake(i, at int) { s.devices[i].next, s.timers[at] = at, append(s.timers[at], i) }

func (s *storm) send(i int) {
	d := &s.devices[i]
	gateway, wait := d.home, float64(s.resend[d.exchange])
	if d.tries == 0 {
		d.detour = s.random.IntN(nodes - 1)
	} else {
		gateway = (gateway + 1 + (d.detour+d.tries)%(nodes-1)) % nodes
		wait = min(wait*math.Pow(1.5, float64(d.tries)), 7000) * (2 + s.random.Float64()) / 3
	}
	d.tries++
	s.wake(i, s.now+int(wait))
	for sent := 0; sent == 0 || d.chatty && sent < 20; sent++ {
		if way := 1 + int(60*math.Exp(0.866*s.random.NormFloat64())); !s.lost() { // 120 ms median, 900 ms p99
			s.up[s.now+way] = append(s.up[s.now+way], packet{i, d.exchange, gateway, way, sent > 0})
		}
	}
}

func (s *storm) receive(p packet) {
	if d := &s.devices[p.device]; d.exchange == p.exchange {
		d.exchange, d.home, d.tries = d.exchange+1, p.gateway, 0
		if d.exchange == ack {
			s.wake(p.device, s.now+10)
		} else {
			d.done = s.now
		}
	}
}

// reply sends one, if there is one and the network has room.
func (s *storm) reply(n *node) bool {
	for q, waiting := range n.replies {
		if len(waiting) > 0 && n.credit >= 1 {
			p := waiting[0]
			n.replies[q], n.credit = waiting[1:], n.credit-1
			if !s.lost() {
				s.down[s.now+p.way] = append(s.down[s.now+p.way], p)
			}
			return true
		}
	}
	return false
}

func (s *storm) serve(n *node) {
	n.credit, n.share = min(n.credit, 2)+n.rate, min(n.share+n.rate/6, 3)
	for n.share >= 1 && s.reply(n) {
		n.share--
	}
	for ; n.credit >= 1 && len(n.arrivals) > 0; n.credit-- {
		p := n.arrivals[0]
		if n.arrivals = n.arrivals[1:]; p.chatter {
			continue
		}
		n.credit -= 0.2 // its part of the packets between nodes
		leader := s.random.IntN(nodes)
		at := s.now + 40 + n.delay() + s.nodes[leader].delay()
		if s.kill && leader == victim && s.now > 300 {
			at = max(s.now+40, 1300)
		}
		s.committed[at] = append(s.committed[at], p)
	}
	for more := true; more; {
		more = s.reply(n)
	}
}

func (s *storm) step() {
	for _, i := range s.timers[s.now] {
		if d := s.devices[i]; d.exchange <= ack && d.next == s.now {
			s.send(i)
		}
	}
	for _, p := range s.down[s.now] {
		s.receive(p)
	}
	for _, p := range s.up[s.now] {
		s.nodes[p.gateway].arrivals = append(s.nodes[p.gateway].arrivals, p)
	}
	for _, p := range s.committed[s.now] {
		queue := &s.nodes[p.gateway].replies[s.queue[p.exchange]]
		*queue = append(*queue, p)
	}
	for i := range s.nodes {
		if !s.kill || i != victim || s.now <= 300 {
			s.serve(&s.nodes[i])
		}
	}
}

// play returns p50 and p99. Three of the nodes are slow, as measured ones were.
func play(p policy, kill bool) (p50, p99 int) {
	s := storm{
		policy: p, kill: kill, random: rand.New(rand.NewPCG(1, 1)), devices: make([]device, nodes*perNode),
		timers: map[int][]int{}, up: map[int][]packet{}, committed: map[int][]packet{}, down: map[int][]packet{},
	}
	for i, rate := range append([]float64{200, 190, 165}, slices.Repeat([]float64{232}, nodes-3)...) {
		s.nodes[i].rate = rate / crowd
	}
	for i := range s.devices {
		s.devices[i] = device{home: i % nodes, chatty: s.random.Float64() < 0.01, done: horizon}
		s.wake(i, 30+s.random.IntN(250+p.spread))
	}
	for ; s.now < horizon; s.now++ {
		s.step()
	}
	slices.SortFunc(s.devices, func(a, b device) int { return a.done - b.done })
	return s.devices[len(s.devices)/2].done, s.devices[len(s.devices)*99/100].done
}

func main() {
	reportsFirst, acksFirst := [2]int{report: 0, ack: 1}, [2]int{report: 1, ack: 0}
	for _, p := range []policy{
		{name: "in order", resend: [2]int{2545, 2545}},
		{name: "in order", resend: [2]int{2545, 1600}},
		{name: "reports first", queue: reportsFirst, resend: [2]int{2545, 2545}},
		{name: "reports first", queue: reportsFirst, resend: [2]int{2545, 1067}},
		{name: "acknowledgements first", queue: acksFirst, resend: [2]int{3200, 600}},
		{name: "acknowledgements first", queue: acksFirst, resend: [2]int{3200, 1067}},
		{name: "starts spread over 3 s", resend: [2]int{700, 700}, spread: 3000},
		{name: "starts spread over 3 s", resend: [2]int{1000, 1000}, spread: 3000},
	} {
		p50, p99 := play(p, false)
		_, killed := play(p, true)
		fmt.Printf("%-22s resend %4d  p50 %d  p99 %d  with a kill %d\n", p.name, p.resend, p50, p99, killed)
	}
}
