// Package notes is a model of journal/notes.md: one group, whose log is one number. Every step
// chooses afresh who can hear whom, so the network is as unkind as it can be.
package notes

import (
	"flag"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

var walks = flag.Int("walks", 5_000_000, "how many walks of 25 steps to take at most")

type set uint8 // of seats

func (s set) has(i int) bool { return s>>i&1 != 0 }
func (s set) size() int      { return bits.OnesCount8(uint8(s)) }
func (s set) each(yield func(int) bool) {
	for i := range 5 {
		if s.has(i) && !yield(i) {
			return
		}
	}
}

type note struct {
	runs      []int // nil if there is no note
	barrier   int
	holders   [5]int
	witnesses set
	start     int
}

type disk struct{ log, starts int }

// A memory is one machine's. It has a note for each seat at most.
type memory struct {
	notes [5]note
	wound bool // back, with the machine's clock
}

type pledge struct{ run, barrier, heir int }

type process struct {
	run, barrier, startsBefore int
	passed, settled            bool
	holders                    [5]int
	heard, bond                set
	pledges                    [5]pledge
}

type node struct {
	process  // zero while it is down
	disk     disk
	machines [2]memory
	on       int

	copy     disk
	snapshot *image
	saved    int  // the last entry that it helped to commit; only the search knows
	old      bool // its disk has been put back, and it has not caught up since
}

type image struct {
	disk   disk
	memory memory
	on     int
}

func (n *node) memory() *memory { return &n.machines[n.on] }

type world struct {
	*rand.Rand
	without                 string
	nodes                   [5]node
	runs, committed, byNote int
	lost                    bool
	among                   set // unless zero, who can hear each other, in a written history
}

func (w *world) own(i int) *note { return &w.nodes[i].memory().notes[i] }

// side returns a seat and some of the others that run.
func (w *world) side(i int) (s set) {
	if w.among != 0 {
		return w.among
	}
	want := []int{3, 3, 3, 3, 4, 4, 5}[w.IntN(7)]
	s = 1 << i
	for _, j := range w.Perm(5) {
		if s.size() < want && w.nodes[j].run != 0 && w.deals(i, j) {
			s |= 1 << j
		}
	}
	return s
}

func (w *world) deals(i, j int) bool {
	a, b := w.nodes[i].bond, w.nodes[j].bond
	return (a == 0 || a.has(j)) && (b == 0 || b.has(i))
}

func (w *world) start(i int) {
	n := &w.nodes[i]
	if n.run != 0 {
		return
	}
	w.runs++
	n.process = process{run: w.runs, startsBefore: n.disk.starts}
	n.disk.starts++
	if m := n.memory(); m.wound && w.without != "the check of the clock" {
		*m = memory{}
	}
	n.memory().wound = false
	found := *w.own(i)
	*w.own(i) = note{}
	w.receive(i, i, found)
}

func (w *world) receive(i, owner int, t note) {
	n := &w.nodes[i]
	if t.runs == nil || owner == i && (n.settled || w.own(i).runs != nil || t.start < n.startsBefore && w.without != "the count of starts") {
		return
	}
	if owner == i {
		t.start = n.disk.starts
		for j := range (^n.heard).each {
			n.holders[j] = t.holders[j]
		}
	}
	n.memory().notes[owner] = t
	w.remember(i)
}

func (w *world) hand(from, to, owner int) {
	m := w.nodes[from].memory()
	t := m.notes[owner]
	if w.without != "one place for a note" {
		m.notes[owner] = note{}
	}
	w.receive(to, owner, t)
}

func (w *world) remember(i int) {
	n, t := &w.nodes[i], w.own(i)
	if t.runs == nil {
		return
	}
	if t.holders = n.holders; n.passed {
		t.barrier, t.witnesses = max(n.barrier, n.disk.log), n.bond
	}
}

// trusted returns the seats that are past their census, or whose notes two trusted others vouch for.
func (w *world) trusted(s set) set {
	for j := range s.each {
		if w.own(j).runs == nil {
			s &^= 1 << j
		}
	}
	for again := true; again; {
		again = false
		for j := range s.each {
			var vouchers set
			for k := range (s &^ (1 << j)).each {
				if slices.Contains(w.own(j).runs, w.nodes[k].holders[j]) || w.without == "vouching" {
					vouchers |= 1 << k
				}
			}
			enough := vouchers.size() >= 2 || vouchers.size() == 1 && w.without == "the second voucher"
			if witnessed := w.own(j).witnesses&^vouchers == 0 || w.without == "the pledge in a note"; !w.nodes[j].passed && !(enough && witnessed) {
				s, again = s&^(1<<j), w.without != "doubting the vouchers"
			}
		}
	}
	return s
}

func (w *world) census(i int) {
	n := &w.nodes[i]
	if n.run == 0 || n.passed {
		return
	}
	s := w.side(i)
	var passed, empty, best, noted, pledged int
	shown := map[int]int{}
	trusted := w.trusted(s)
	for j := range s.each {
		peer := &w.nodes[j]
		best = max(best, peer.disk.log)
		if trusted.has(j) {
			noted = max(noted, w.own(j).barrier)
		}
		if peer.passed {
			passed++
		}
		if peer.disk.log == 0 {
			empty++
		}
		if p := &peer.pledges[i]; p.run != 0 && (p.heir == 0 || p.heir == n.run) {
			p.heir, pledged = n.run, max(pledged, p.barrier)
			shown[p.run]++
		}
	}
	warm, vouched := passed >= 3 && best == w.committed, trusted.has(i) // a leader has all that is committed
	both := false
	for _, witnesses := range shown {
		both = both || witnesses == 2
	}
	switch {
	case warm, s.size() == 5 && empty <= 2:
	case vouched && trusted.size() >= 3:
		w.byNote++
		if best = noted; w.without == "the barrier in a note" {
			best = 0
		}
	case both:
		best = max(best, pledged)
	default:
		return
	}
	claimed := set(1) << i
	if !warm && !vouched && w.without != "claiming for doubted peers" {
		claimed |= s &^ trusted
	}
	runs := []int{n.run}
	if vouched {
		if t := w.own(i); !slices.Contains(t.runs, n.run) {
			t.runs = append(slices.Clone(t.runs[max(0, len(t.runs)-7):]), n.run)
		}
		runs = w.own(i).runs
	} else {
		*w.own(i), n.settled = note{}, true
		for j := range (^n.heard).each {
			n.holders[j] = 0
		}
	}
	for j := range s.each {
		if j != i && w.among == 0 && w.IntN(12) == 0 { // the claim is lost, and the round with it
			return
		}
		if w.without != "the claim" {
			w.claim(j, claimed)
		}
	}
	*w.own(i) = note{runs: runs, start: n.disk.starts}
	n.passed, n.settled, n.barrier = true, true, best
	w.remember(i)
}

func (w *world) claim(at int, seats set) {
	n := &w.nodes[at]
	for j := range seats.each {
		n.holders[j] = w.nodes[j].run
	}
	n.heard |= seats
	w.remember(at)
}

// commit has three or more seats elect the best of their logs, and add to it.
func (w *world) commit(i int) {
	if !w.nodes[i].passed {
		return
	}
	var voters set
	for j := range w.side(i).each {
		if n := &w.nodes[j]; n.passed && w.nodes[i].disk.log >= max(n.disk.log, n.barrier) {
			voters |= 1 << j
		}
	}
	if voters.size() < 3 || !voters.has(i) {
		return
	}
	w.lost = w.lost || w.nodes[i].disk.log < w.committed
	w.committed++
	for j := range voters.each {
		w.nodes[j].disk.log, w.nodes[j].saved, w.nodes[j].old = w.committed, w.committed, false
		w.remember(j)
	}
}

func (w *world) pledge(i int) {
	n := &w.nodes[i]
	if !n.passed {
		return
	}
	if s := w.side(i) &^ (1 << i); n.bond == 0 && s.size() == 2 {
		n.bond = s
		w.remember(i)
		for j := range s.each {
			w.nodes[j].pledges[i] = pledge{run: n.run, barrier: max(n.barrier, n.disk.log)}
		}
	}
}

func (w *world) takeBack(i, j int) {
	if n := &w.nodes[i]; n.bond.has(j) && w.nodes[j].run != 0 {
		w.nodes[j].pledges[i], n.bond = pledge{}, 0
		w.remember(i)
	}
}

// mayAge reports whether the promise allows this disk to be put back, and if so counts it.
func (w *world) mayAge(i int) bool {
	others := 0
	for j := range w.nodes {
		if j != i && w.nodes[j].old {
			others++
		}
	}
	w.nodes[i].old = w.nodes[i].old || others < 2
	return others < 2
}

// stop ends a process in one of its ways, and may then do something to its disk or its machine.
func (w *world) stop(i, peer int) {
	n := &w.nodes[i]
	if n.run != 0 && peer != i && w.nodes[peer].run != 0 && w.IntN(3) == 0 { // cleanly
		for owner := range 5 {
			w.hand(i, peer, owner)
		}
	}
	n.process = process{}
	switch w.IntN(16) {
	case 0:
		*n.memory() = memory{} // a reboot, or a new container
	case 1, 2:
		n.on, n.copy = 1-n.on, n.disk // the disk is cloned to another machine, and this one stays up
	case 3:
		if w.mayAge(i) {
			n.disk = n.copy
		}
	case 4, 5:
		if w.mayAge(i) {
			n.on, n.disk = 1-n.on, n.copy
		}
	case 6:
		n.on = 1 - n.on // with its disk
	case 7:
		if w.mayAge(i) {
			n.disk = disk{}
		}
	case 8:
		n.snapshot = &image{n.disk, *n.memory(), n.on}
	case 9:
		if s := n.snapshot; s != nil && w.mayAge(i) {
			n.disk, n.on = s.disk, s.on
			*n.memory() = memory{s.memory.notes, true}
		}
	}
}

func (w *world) step() {
	i, j := w.IntN(5), w.IntN(5)
	switch n, k := &w.nodes[i], w.IntN(40); {
	case k < 4:
		if w.stop(i, j); w.IntN(4) != 0 {
			w.start(i)
		}
	case k < 7:
		w.start(i)
	case k < 18:
		w.census(i)
	case k < 27:
		w.commit(i)
	case k < 32:
		if n.passed && i != j && w.nodes[j].run != 0 && w.deals(i, j) {
			w.claim(j, 1<<i)
		}
	case k < 36:
		for owner := range 5 {
			if n.run != 0 && owner != i && w.nodes[owner].run != 0 {
				w.hand(i, owner, owner)
			}
		}
	case k < 37:
		w.pledge(i)
	default:
		for j := range 5 {
			w.takeBack(i, j)
		}
	}
}

// kind sorts a world by how near to a loss it may be: who has forgotten, and where a note lies that would excuse that.
func (w *world) kind() (k [5]uint16) {
	for i := range w.nodes {
		n := &w.nodes[i]
		ignorant := func(t note) bool { // the most seats that might be fooled
			fooled := 0
			for j := range w.nodes {
				if j != i && slices.Contains(t.runs, w.nodes[j].holders[i]) {
					fooled++
				}
			}
			return t.runs != nil && t.barrier < n.saved && (fooled >= 2 || w.without == "vouching" || fooled == 1 && w.without == "the second voucher")
		}
		elsewhere := ignorant(n.machines[1-n.on].notes[i]) || n.snapshot != nil && ignorant(n.snapshot.memory.notes[i])
		for j := range w.nodes {
			elsewhere = elsewhere || j != i && ignorant(w.nodes[j].memory().notes[i])
		}
		for bit, so := range []bool{
			n.passed, w.own(i).runs != nil, n.disk.log == w.committed, n.disk.log < n.saved,
			n.passed && n.barrier < n.saved && n.disk.log < n.saved, ignorant(*w.own(i)), elsewhere,
		} {
			if so {
				k[i] |= 1 << bit
			}
		}
	}
	slices.Sort(k[:])
	return k
}

func newWorld(without string) world {
	w := world{Rand: rand.New(rand.NewPCG(1, 0)), without: without, committed: 1}
	for i := range w.nodes {
		w.nodes[i].disk.log, w.nodes[i].copy.log = 1, 1
		w.start(i)
	}
	return w
}

// search takes short random walks, each from a world of a kind that it has met, until one loses an entry. A plain random walk is too blunt.
func search(without string, walks int) (lostAt, kinds, byNote int) {
	w := newWorld(without)
	met, index := []world{w}, map[[5]uint16]int{}
	for walk := 1; walk <= walks; walk++ {
		w = met[w.IntN(len(met))]
		w.byNote = 0
		for range 25 {
			if w.step(); w.lost {
				return walk, len(met), byNote
			}
			if at, known := index[w.kind()]; !known {
				index[w.kind()], met = len(met), append(met, w)
			} else if w.IntN(20) == 0 && w.passed() > met[at].passed()-1 {
				met[at] = w
			}
		}
		byNote += w.byNote
	}
	return 0, len(met), byNote
}

func (w *world) passed() (seats int) {
	for i := range w.nodes {
		if w.nodes[i].passed && w.nodes[i].bond == 0 {
			seats++
		}
	}
	return seats
}

func TestEachSafeguard(t *testing.T) {
	for _, without := range []string{
		"nothing", "the barrier in a note", "vouching", "the second voucher", "the claim", "one place for a note", "the check of the clock", "the pledge in a note",
	} {
		t.Run(without, func(t *testing.T) {
			t.Parallel()
			lostAt, kinds, byNote := search(without, *walks)
			t.Logf("without %s: a loss in walk %d (0 is none); %d kinds of world; %d starts went by a note", without, lostAt, kinds, byNote)
			if (lostAt == 0) != (without == "nothing") {
				t.Fail()
			}
		})
	}
}

const a, b, c, d, e = 0, 1, 2, 3, 4

func of(seats ...int) (s set) {
	for _, i := range seats {
		s |= 1 << i
	}
	return s
}

// meet has some seats take their census, and commit if they can, with no word to the rest.
func (w *world) meet(seats ...int) {
	w.among = of(seats...)
	for _, i := range seats {
		w.census(i)
	}
	w.commit(seats[0])
}

// move restarts seats on their other machines, with their disks or with the copies from their last move.
func (w *world) move(withCopy bool, seats ...int) {
	for _, i := range seats {
		n := &w.nodes[i]
		if withCopy && w.mayAge(i) {
			n.disk = n.copy
		}
		n.process, n.on, n.copy = process{}, 1-n.on, n.disk
		w.start(i)
	}
}

// The search did not reach these three, which take a dozen particular steps each.
func TestWrittenHistories(t *testing.T) {
	for safeguard, play := range map[string]func(*world){
		"the count of starts": func(w *world) {
			w.move(false, a, b, c, d, e)
			w.meet(a, b, c, d, e)
			w.meet(a, b, c)
			w.move(true, c)
			w.move(false, d, e)
			w.meet(d, e, c)
		},
		"doubting the vouchers": func(w *world) {
			w.move(false, d)
			w.meet(a, b, d, e)
			w.move(false, c)
			w.meet(a, b, c, d)
			w.meet(b, c, d)
			w.move(true, c, d)
			w.meet(a, c, d, e)
		},
		"claiming for doubted peers": func(w *world) {
			w.move(false, c, d, e)
			w.among = of(a, b, c, d, e)
			w.census(c)
			w.move(true, d, e)
			w.meet(a, b, d, e)
			w.meet(a, b, c)
			w.move(true, c)
			w.meet(d, e, c)
		},
	} {
		for _, without := range []string{"nothing", safeguard} {
			w := newWorld(without)
			w.meet(a, b, c, d, e)
			if play(&w); w.lost != (without == safeguard) {
				t.Errorf("the history for %s, without %s: lost is %v", safeguard, without, w.lost)
			}
		}
	}
}
