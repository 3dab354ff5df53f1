package laggard

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/protocol/wire"
)

const (
	nodes = 7
	ms    = time.Millisecond
)

// A state is how one machine is. A ping takes the queues at both of its ends.
type state struct {
	queue, processor, disk time.Duration
	silent, dead           bool
}

// A cluster is nodes that ping each other, and hear each other's word, at every tick.
type cluster struct {
	now    uint64
	storm  bool
	needed bool
	states [nodes]state
	broken map[[2]int]time.Duration // what one link adds
	gauges [nodes]Gauge
	links  [nodes][nodes]Link
	slow   [nodes][]Verdict
	// ever has each verdict that any node has reached.
	ever map[Verdict]bool
}

func newCluster() *cluster {
	c := &cluster{ever: map[Verdict]bool{}}
	c.run(5)
	return c
}

func (c *cluster) ping(from, to int) {
	l, a, b := &c.links[from][to], c.states[from], c.states[to]
	if l.Heard = !b.dead; a.silent || b.silent || b.dead {
		l.Owed += Tick
		return
	}
	l.Answers, l.Took, l.Owed = l.Answers+1+uint64(l.Owed/Tick), ms+a.queue+b.queue+c.broken[[2]int{min(from, to), max(from, to)}], 0
	c.gauges[from].Hear(topology.NodeID(to), c.gauges[to].Word())
}

func (c *cluster) run(ticks int) {
	for range ticks {
		c.now++
		for i, s := range c.states {
			r := Readings{Self: topology.NodeID(i), Processor: s.processor, Disk: s.disk, Storm: c.storm, Needed: c.needed, Links: map[topology.NodeID]Link{}}
			for peer := range nodes {
				if peer != i {
					c.ping(i, peer)
					r.Links[topology.NodeID(peer)] = c.links[i][peer]
				}
			}
			c.slow[i] = c.gauges[i].Note(c.now, r)
			for _, v := range c.slow[i] {
				c.ever[v] = true
			}
		}
	}
}

// spell has some nodes be in a state for so many ticks.
func (c *cluster) spell(s state, ticks int, who ...int) {
	for _, i := range who {
		c.states[i] = s
	}
	c.run(ticks)
	for _, i := range who {
		c.states[i] = state{}
	}
}

var all = []int{0, 1, 2, 3, 4, 5, 6}

func TestOnlyANodeThatWaitsFarLongerThanTheOthersIsSlow(t *testing.T) {
	for name, test := range map[string]struct {
		story func(*cluster)
		want  []Verdict
	}{
		"its link is full":         {func(c *cluster) { c.spell(state{queue: time.Second}, 5, 3) }, []Verdict{{3, Network}, {3, Late}}},
		"it waits for a processor": {func(c *cluster) { c.spell(state{processor: 600 * ms}, 20, 3) }, []Verdict{{3, Processor}, {3, Late}}},
		"it does so for a moment":  {func(c *cluster) { c.spell(state{processor: 600 * ms}, 10, 3) }, []Verdict{{3, Late}}},
		"it is needed, and keeps over half of its processor": {func(c *cluster) {
			c.needed = true
			c.spell(state{processor: 450 * ms}, 100, 3)
		}, nil},
		"it is needed, and keeps under half": {func(c *cluster) {
			c.needed = true
			c.spell(state{processor: 550 * ms}, 20, 3)
		}, []Verdict{{3, Processor}, {3, Late}}},
		"its processor holds up its answers": {func(c *cluster) {
			c.needed, c.storm = true, true
			c.spell(state{processor: 400 * ms}, 5, 3)
			c.spell(state{processor: 400 * ms, queue: 600 * ms}, 5, 3)
		}, []Verdict{{3, Late}}},
		"one burst fills its link": {func(c *cluster) {
			c.spell(state{silent: true}, 20, 3)
			c.spell(state{queue: time.Second}, 1, 3)
		}, []Verdict{{3, Network}, {3, Late}}},
		"it carries more in calm": {func(c *cluster) { c.spell(state{queue: 600 * ms}, 50, 3) }, []Verdict{{3, Late}}},
		"it has that queue in a storm": {func(c *cluster) {
			c.storm = true
			c.spell(state{queue: 600 * ms}, 5, 3)
		}, []Verdict{{3, Network}, {3, Late}}},
		"it has a queue after all have had one": {func(c *cluster) {
			c.storm = true
			c.spell(state{queue: 500 * ms}, 10, all...)
			c.run(5)
			c.spell(state{queue: 1100 * ms}, 5, 3)
		}, nil},
		"its queue is the last of several long ones to clear": {func(c *cluster) {
			c.storm = true
			c.spell(state{queue: 500 * ms}, 10, all...)
			c.spell(state{queue: 1600 * ms}, 5, 3)
		}, nil},
		"its disk is slow":          {func(c *cluster) { c.spell(state{disk: 300 * ms}, 60, 3) }, []Verdict{{3, Disk}}},
		"its disk stalls once":      {func(c *cluster) { c.spell(state{disk: 3 * time.Second}, 30, 3) }, nil},
		"it was paused":             {func(c *cluster) { c.spell(state{silent: true}, 30, 3) }, []Verdict{{3, Late}}},
		"every link fills at once":  {func(c *cluster) { c.spell(state{queue: time.Second}, 50, all...) }, nil},
		"every machine is starved":  {func(c *cluster) { c.spell(state{processor: 700 * ms, disk: time.Second}, 100, all...) }, nil},
		"the link between two lags": {func(c *cluster) { c.broken = map[[2]int]time.Duration{{1, 2}: 3 * time.Second} }, nil},
		"it was cut off":            {func(c *cluster) { c.spell(state{silent: true}, 50, 3) }, []Verdict{{3, Late}}},
		"it hears one peer, slowly": {func(c *cluster) {
			c.broken = map[[2]int]time.Duration{{3, 4}: 2 * time.Second}
			c.spell(state{dead: true}, 100, 0, 1, 2, 5, 6)
			c.broken = nil
		}, nil},
		"it is far from the others": {func(c *cluster) {
			c.gauges = [nodes]Gauge{}
			c.spell(state{queue: 800 * ms}, 50, 3)
		}, nil},
		"it still has the homes of a site that has come back": {func(c *cluster) {
			c.spell(state{dead: true}, 100, 0, 1)
			c.run(100)
			c.spell(state{queue: time.Second}, 30, 3)
		}, []Verdict{{3, Late}}},
		"its link is full while a site is lost": {func(c *cluster) {
			c.states[0].dead, c.states[1].dead = true, true
			c.run(100)
			c.spell(state{queue: time.Second}, 30, 3)
		}, []Verdict{{3, Network}, {3, Late}}},
	} {
		c := newCluster()
		test.story(c)
		c.run(20)
		var got []Verdict
		for v := range c.ever {
			got = append(got, v)
		}
		if !slices.Equal(sorted(got), test.want) {
			t.Errorf("if %s, the verdicts are %v, want %v", name, got, test.want)
		}
	}
}

func TestALateNodeIsPassedOverAtOnceAndOnlyWhileItIsLate(t *testing.T) {
	c := newCluster()
	if c.spell(state{silent: true}, 6, 3); !slices.Equal(c.slow[0], []Verdict{{3, Late}}) {
		t.Errorf("after 0.6 s the verdicts are %v", c.slow[0])
	}
	if c.run(15); len(c.slow[0]) > 0 {
		t.Errorf("1.5 s after it answered, the verdicts are %v", c.slow[0])
	}
}

func TestANeededNodeIsTakenBackThoughItStillLosesAThirdOfItsProcessor(t *testing.T) {
	c := newCluster()
	c.needed = true
	if c.spell(state{processor: 700 * ms}, 30, 3); len(c.slow[0]) != 1 {
		t.Fatalf("the verdicts are %v", c.slow[0])
	}
	if c.spell(state{processor: 333 * ms}, 110, 3); len(c.slow[0]) > 0 {
		t.Errorf("11 s later the verdicts are %v", c.slow[0])
	}
}

// A node's wait for its processor is a mean, which starts at nothing.
func TestNodesThatHaveJustStartedMakeNoOthersSeemStarved(t *testing.T) {
	c, starved, fresh := newCluster(), state{processor: 700 * ms}, []int{0, 1, 2, 3}
	for i := range c.states {
		c.states[i] = starved
	}
	c.run(50)
	c.spell(state{dead: true}, 5, fresh...)
	for _, i := range fresh {
		c.gauges[i] = Gauge{}
	}
	clear(c.ever)
	for range 40 {
		c.run(1)
		for _, i := range fresh {
			c.states[i].processor += (starved.processor - c.states[i].processor) / 10
		}
	}
	if len(c.ever) > 0 {
		t.Errorf("the verdicts are %v", c.ever)
	}
}

func TestOneNodeCannotHaveAnotherPassedOver(t *testing.T) {
	c := newCluster()
	lie := Word{Doubts: slices.Repeat([]Verdict{{3, Network}}, nodes)}
	c.gauges[0].Hear(1, ReadWord(new(wire.NewReader(lie.Append(nil)))))
	if slow := c.gauges[0].verdicts(0); len(slow) > 0 {
		t.Errorf("the verdicts are %v", slow)
	}
}

func TestALinkThatIsSlowAgainIsPassedOverForLonger(t *testing.T) {
	c := newCluster()
	for _, test := range []struct{ after, minutes int }{{0, 1}, {100, 4}, {100, 16}, {100, 16}, {longestHold + 100, 1}} {
		c.run(test.after)
		c.spell(state{queue: time.Second}, 10, 3)
		held := time.Duration(0)
		for ; len(c.slow[0]) > 0; held += Tick {
			c.run(1)
		}
		if held.Round(time.Second) != time.Duration(test.minutes)*time.Minute+10*time.Second { // the doubt itself lasts 10 s
			t.Errorf("it was passed over for %v, want %d minutes", held, test.minutes)
		}
	}
}

func TestAtMostTwoNodesInFiveArePassedOverAndNoneForItsDisk(t *testing.T) {
	slow := []Verdict{{4, Processor}, {2, Network}, {1, Late}, {3, Disk}}
	for present, want := range map[int]int{2: 0, 4: 1, 5: 2, 7: 2, 15: 3} {
		if got := PassedOver(slow, present); !slices.Equal(got, slow[:want]) {
			t.Errorf("of %d nodes, %v are passed over", present, got)
		}
	}
}

func TestAWordSurvivesItsEncoding(t *testing.T) {
	want := Word{Processor: 700 * ms, Disk: 3 * time.Second, Held: true, Doubts: []Verdict{{4, Processor}, {900, Disk}}}
	r := wire.NewReader(want.Append(nil))
	if got := ReadWord(&r); !reflect.DeepEqual(got, want) || r.End() != nil {
		t.Errorf("got %+v: %v", got, r.End())
	}
}

// swing has each node lose a part of its processor that is drawn for each second, and measure that by two naps a tick.
// Node 3 loses from least to most, and the others up to half. It returns how often node 0 began to pass over each.
func swing(least, most float64) (c *cluster, passed [nodes]int) {
	c, random := newCluster(), rand.New(rand.NewPCG(1, 61))
	var strains [nodes]Strain
	var taken [nodes]float64
	for tick := range 1800 {
		for i := range nodes {
			if tick%10 == 0 && i == 3 {
				taken[i] = least + (most-least)*random.Float64()
			} else if tick%10 == 0 {
				taken[i] = random.Float64() / 2
			}
			strains[i].Note(random.Float64() < taken[i])
			c.states[i].processor = strains[i].Note(random.Float64() < taken[i])
		}
		before := c.slow[0]
		c.run(1)
		for _, v := range c.slow[0] {
			if !slices.ContainsFunc(before, func(w Verdict) bool { return w.ID == v.ID }) {
				passed[v.ID]++
			}
		}
	}
	return c, passed
}

func TestANodeWithHalfAProcessorIsNotPassedOverAndTakenBackByTurns(t *testing.T) {
	c, passed := swing(0.3, 0.8)
	times := 0
	for _, n := range passed {
		times += n
	}
	if times > 5 || !c.ever[Verdict{3, Processor}] {
		t.Errorf("in three minutes the nodes were passed over %v times, with the verdicts %v", passed, c.ever)
	}
}

// N1901.
func TestAStarvedNodeIsNamedThoughTheOthersLoseAFifth(t *testing.T) {
	c := newCluster()
	for i := range c.states {
		c.states[i].processor = 200 * ms
	}
	if c.spell(state{processor: 700 * ms}, 30, 3); !slices.Equal(c.slow[0], []Verdict{{3, Processor}}) {
		t.Errorf("the verdicts are %v", c.slow[0])
	}
}

// N1901.
func TestAStrainIsTrueByTheTimeThatPeersCountIt(t *testing.T) {
	var s Strain
	var got time.Duration
	for nap := range 2 * warmTicks {
		got = s.Note(nap%4 > 0)
	}
	if want := 10 * time.Second / 14; (got - want).Abs() > ms {
		t.Errorf("after ten late naps of 14 it is %v, want %v", got, want)
	}
}
