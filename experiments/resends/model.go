package main

import (
	"cmp"
	"container/heap"
	"math"
	"math/rand/v2"
)

const (
	gateways = 5
	// Each home of the model stands for this many, and costs as much as they do.
	weight = 24
	homes  = 240_000 / weight
	sticky = 0.8
	// noticeDelay is how long the others take to see that a gateway is dead.
	noticeDelay = 0.3
	giveUp      = 15
	echo        = 0.3
)

type result struct{ p99, work float64 }

type home struct {
	slowness, phase float64
	first, detour   int
	exchange        int // 0 the report, 1 the acknowledgement, 2 done
	timer           float64
	quietUntil      [2]float64 // as a receipt has asked, for each exchange
	// What each gateway knows: the exchange that it has last taken on, and last answered, counted from 1.
	taken, answered [gateways]int
	repliedAt       [gateways]float64
}

type job struct {
	cost, arrived float64
	done          func(now float64)
}

type gateway struct {
	queues [2][]job // the first is served first
	busy   bool
	debt   float64 // for packets taken in, which go before the queue
}

type storm struct {
	world
	policy
	seed     uint64
	random   *rand.Rand
	homes    []home
	gateways [gateways]gateway
	agenda   agenda
	waits    []float64
	work     float64
}

func play(w world, p policy, seed uint64) result {
	s := &storm{world: w, policy: p, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), homes: make([]home, homes)}
	least := weight * homes * (4*w.packet + 2*w.request)
	drain := least / gateways
	for i := range s.homes {
		h := &s.homes[i]
		*h = home{slowness: s.random.NormFloat64(), phase: s.random.Float64(), first: i % gateways, timer: cmp.Or(p.timer, max(0.3, w.size*48_000*(4e-6+10e-6/w.cores)))}
		start := 0.1 * s.random.Float64()
		if p.fitted {
			h.timer = max(0.3, drain*2/3)
		}
		if p.turns {
			start = max(0.1, drain*1.1) * s.random.Float64()
		}
		s.at(start, func(now float64) { s.send(i, 0, 0, now) })
	}
	for len(s.agenda) > 0 {
		e := heap.Pop(&s.agenda).(event)
		if e.at > giveUp {
			break
		}
		e.run(e.at)
	}
	if len(s.waits) <= homes*99/100 {
		return result{giveUp, s.work / least}
	}
	return result{s.waits[homes*99/100], s.work / least}
}

func (s *storm) send(i, exchange, try int, now float64) {
	h := &s.homes[i]
	if h.exchange != exchange {
		return
	}
	if now < h.quietUntil[exchange] {
		s.at(h.quietUntil[exchange], func(now float64) { s.send(i, exchange, try, now) })
		return
	}
	if try == 0 {
		h.detour = s.random.IntN(gateways - 1)
	}
	turn := try - min(try/2, s.returns)
	if try%2 == 0 && try/2 <= s.returns {
		turn = 0
	}
	to := h.first
	if turn%gateways > 0 {
		to = (h.first + 1 + (h.detour+turn%gateways)%(gateways-1)) % gateways
	}
	wait := h.timer
	if try > 0 {
		limit := min(h.timer*math.Pow(s.growth, float64(max(try-s.steady, 0))), max(4*h.timer, 1.6))
		if s.quick && (try == 1 || try == 3) {
			limit = max(h.timer/4, 0.3)
		}
		wait = limit * (0.75 + 0.25*s.random.Float64())
	}
	s.at(now+wait, func(now float64) { s.send(i, exchange, try+1, now) })
	if to < s.dead || s.lost(i, 0, now) {
		return
	}
	sigma := math.Log(s.rttP99/s.rtt) / 2.3263
	way := s.rtt / 2 * math.Exp(sigma*(math.Sqrt(sticky)*h.slowness+math.Sqrt(1-sticky)*s.random.NormFloat64()))
	first := h.first
	s.at(now+way, func(now float64) { s.arrive(i, exchange, try, first, to, way, now) })
}

func (s *storm) arrive(i, exchange, try, first, to int, way, now float64) {
	h, d := &s.homes[i], &s.gateways[to]
	d.debt += weight * s.packet
	s.work += weight * s.packet
	delay := s.commit
	for _, queue := range d.queues {
		if len(queue) > 0 {
			delay = max(delay, s.commit+now-queue[0].arrived)
		}
	}
	firstIsUp := first >= s.dead || now < noticeDelay
	arrived := now
	reply := func(now float64) {
		h.repliedAt[to] = now
		if !s.lost(i, 1, now) {
			s.at(now+way, func(later float64) { s.receive(i, exchange, to, now-arrived, later) })
		}
	}
	switch {
	case h.taken[to] > exchange+1:
	case h.answered[to] == exchange+1 && now-h.repliedAt[to] < echo: // it crossed the reply
	case h.answered[to] == exchange+1:
		h.answered[to] = 0 // so that no second reply is queued
		s.enqueue(d, exchange, job{s.packet, now, func(now float64) {
			h.answered[to] = exchange + 1
			reply(now)
		}})
	case h.taken[to] == exchange+1 && s.receipts && delay > h.timer:
		d.debt += weight * s.packet
		s.work += weight * s.packet
		if !s.lost(i, 1, now) {
			s.at(now+way, func(now float64) { h.quietUntil[exchange] = now + delay })
		}
	case h.taken[to] == exchange+1:
	case s.leaveAfter > 0 && try <= 6 && to != first && firstIsUp && delay > s.leaveAfter:
	default:
		h.taken[to] = exchange + 1
		s.enqueue(d, exchange, job{s.request + s.packet, now, func(now float64) {
			s.at(now+s.commit, func(now float64) {
				h.answered[to] = max(h.answered[to], exchange+1)
				reply(now)
			})
		}})
	}
}

func (s *storm) receive(i, exchange, from int, delay, now float64) {
	h := &s.homes[i]
	if h.exchange != exchange {
		return
	}
	h.exchange++
	h.first = from
	if s.ackTimer > 0 {
		h.timer = min(h.timer, s.ackTimer)
	}
	if s.told {
		h.timer = min(max(h.timer, delay/2), 3*h.timer)
	}
	if h.exchange == 2 {
		s.waits = append(s.waits, now)
		return
	}
	s.send(i, 1, 0, now)
}

func (s *storm) enqueue(d *gateway, exchange int, j job) {
	s.work += weight * j.cost
	rank := 0
	if s.order == reportsFirst && exchange == 1 || s.order == acksFirst && exchange == 0 {
		rank = 1
	}
	d.queues[rank] = append(d.queues[rank], j)
	if !d.busy {
		s.serve(d, j.arrived)
	}
}

func (s *storm) serve(d *gateway, now float64) {
	queue := &d.queues[0]
	if len(*queue) == 0 {
		queue = &d.queues[1]
	}
	d.busy = len(*queue) > 0
	if !d.busy {
		return
	}
	var j job
	if s.order == newestFirst {
		last := len(*queue) - 1
		j = (*queue)[last]
		*queue = (*queue)[:last]
	} else {
		j = (*queue)[0]
		*queue = (*queue)[1:]
	}
	s.at(now+d.debt+weight*j.cost, func(now float64) {
		j.done(now)
		s.serve(d, now)
	})
	d.debt = 0
}

func (s *storm) lost(i, direction int, now float64) bool {
	if s.burst == 0 {
		return s.random.Float64() < s.loss
	}
	period := uint64(now/s.burst + s.homes[i].phase)
	return rand.New(rand.NewPCG(s.seed<<32|uint64(i), period<<1|uint64(direction))).Float64() < s.loss
}

func (s *storm) at(t float64, run func(float64)) { heap.Push(&s.agenda, event{t, run}) }

type event struct {
	at  float64
	run func(now float64)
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
