// Package liar is the logic of a hostile home: it holds valid keys, knows the protocol and the true
// frequency, and forges its requests. It is pure, so one seed always gives the same lies.
//
// A liar runs the shipped device as its disguise, called its cover, and edits what that would send. So
// every request is well formed and authentic, and reaches a shard.
package liar

import (
	"math/rand/v2"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const (
	// floodInterval is about the shortest interval at which the rate limits of five gateways still
	// pass every request of one device.
	floodInterval = 50 * time.Millisecond
	// Only the newest request's reply can be opened, so after one request in
	// listenEvery a liar waits at least listenWait.
	listenEvery = 8
	listenWait  = 300 * time.Millisecond

	// colludeInterval is how long colluders keep to one strategy, before they all take up the next.
	colludeInterval = 7 * time.Second
)

// Config describes one liar.
type Config struct {
	Rating unit.Watts
	// Seed is the liar's own, and Plot is shared by all that collude.
	Seed, Plot uint64
	// Strategy, unless empty, names the one to follow. Otherwise it is drawn.
	Strategy string
}

// A Liar forges one device's requests. Its times are true times.
type Liar struct {
	config   Config
	random   *rand.Rand
	strategy int // an index into strategies, or colluding
	// sleeper says that it tells the truth until Wake, and so is granted real plans first.
	sleeper bool

	// cover is the newest honest request.
	cover  checkin.Request
	now    unit.UTC
	due    unit.UTC
	hellos int

	number checkin.Number       // of the newest request
	report checkin.ReportNumber // of the newest report that it made up
	nonce  checkin.Nonce        // of the reports that it makes up
	// grants are the two newest plans that it was sent, newest first.
	grants    [2]plan.Plan
	grantedAt unit.UTC
	era       checkin.Era // of the newest reply
	// continuous is its newest continuous plan, and tally the number of the last that it made up.
	continuous continuousGrant
	tally      uint32
	// dip is when the newest real dip began. It is still running if dipLength is zero.
	dip       unit.UTC
	dipLength time.Duration
}

// New draws a liar. One in three colludes, and three in four are sleepers.
func New(config Config) *Liar {
	l := &Liar{config: config, random: rand.New(rand.NewPCG(config.Seed, 0x6c696172))}
	l.nonce = checkin.Nonce(l.random.Uint32())
	l.sleeper = !l.oneIn(4)
	switch {
	case config.Strategy != "":
		l.strategy = slices.Index(Strategies(), config.Strategy)
	case l.oneIn(3):
		l.strategy = colluding
	default:
		l.strategy = l.random.IntN(len(strategies))
	}
	return l
}

// Strategy returns the index of the liar's strategy in Strategies.
func (l *Liar) Strategy() int { return l.strategy }

// following returns the strategy of the moment. Colluders all draw the same one.
func (l *Liar) following() strategy {
	if l.strategy != colluding {
		return strategies[l.strategy]
	}
	round := uint64(l.now.Sub(0) / colludeInterval)
	return strategies[rand.NewPCG(l.config.Plot, round).Uint64()%uint64(len(strategies))]
}

// Wake makes a sleeper start to lie.
func (l *Liar) Wake() { l.sleeper = false }

// Watch tells the liar whether a dip is running.
func (l *Liar) Watch(now unit.UTC, dip bool) {
	running := l.dip != 0 && l.dipLength == 0
	switch {
	case dip && !running:
		l.dip = now
		l.dipLength = 0
	case !dip && running:
		l.dipLength = max(now.Sub(l.dip), time.Millisecond)
	}
}

// Cover gives the liar a request that an honest device would send now.
func (l *Liar) Cover(honest *checkin.Request) {
	l.cover = *honest
	l.cover.Reports, l.cover.Tallies = slices.Clone(honest.Reports), slices.Clone(honest.Tallies)
}

// Due reports whether the liar wants to send a request of its own accord.
func (l *Liar) Due(now unit.UTC) bool { return l.due != 0 && now >= l.due }

// Hellos returns how many needless hellos are to go with the newest request.
func (l *Liar) Hellos() int { return l.hellos }

// Forge replaces q with the next request.
func (l *Liar) Forge(now unit.UTC, q *checkin.Request) {
	l.now = now
	l.due = 0
	l.hellos = 0
	l.number = max(l.number+1, l.cover.Number)
	*q = l.cover
	q.Number = l.number
	q.Reports = slices.Clone(l.cover.Reports)
	if l.sleeper {
		return
	}
	s := l.following()
	l.acknowledge(q)
	l.forgeContinuous(s.name, q)
	s.forge(l, q)
	l.due = now.Add(s.interval)
	if l.oneIn(listenEvery) {
		l.due = max(l.due, now.Add(listenWait))
	}
	keepWellFormed(q)
}

// keepWellFormed trims a request to what the codec accepts, since a gateway drops any other.
func keepWellFormed(q *checkin.Request) {
	q.Version = min(q.Version, maxCount)
	for i := range q.Reports {
		q.Reports[i].Version = min(q.Reports[i].Version, maxCount)
	}
	q.Reports = slices.CompactFunc(q.Reports, func(a, b checkin.Report) bool { return a.Number == b.Number })
	for len(q.Reports) > 0 && len(q.Append(nil)) > checkin.MaxBody-checkin.SignatureBytes {
		q.Reports = q.Reports[:len(q.Reports)-1]
	}
}

// acknowledge names the newest grant, with all of its lease that could be left.
func (l *Liar) acknowledge(q *checkin.Request) {
	grant := l.grants[0]
	if left := grant.Lease - l.now.Sub(l.grantedAt); left > 0 {
		q.Version = grant.Version
		q.Curve = grant.Curve
		q.Left = left
	}
	q.AckOnly = false
}

// Hear takes a reply, and renumbers it so that the cover takes it too.
func (l *Liar) Hear(now unit.UTC, reply *checkin.Reply) {
	if reply.Plan.Version != 0 && reply.Plan.Version != l.grants[0].Version {
		l.grants = [2]plan.Plan{reply.Plan, l.grants[0]}
		l.grantedAt = now
	}
	if reply.Continuous.Product != 0 {
		l.continuous = continuousGrant{reply.Continuous.Continuous, reply.Number, now}
	}
	if reply.Restart != 0 {
		l.number = checkin.NewNumber(reply.Restart, 0)
	} else {
		l.era = reply.Era
	}
	reply.Number = l.cover.Number
}

func pick[T any](l *Liar, from ...T) T { return from[l.random.IntN(len(from))] }

func (l *Liar) oneIn(n int) bool { return l.random.IntN(n) == 0 }
