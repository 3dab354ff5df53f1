package virtual

import (
	"fmt"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"prearm/internal/sys/known"
)

// A lapse is one way in which a run fell short of a timely recovery.
type lapse struct {
	kind   lapseKind
	region string
	// from and to are in seconds. size is in watts, or for a wait in seconds.
	from, to, size float64
}

type lapseKind int

const (
	short   lapseKind = iota // a region was further under 97% than the checker allows
	waited                   // a home waited too long in the storm that began at from
	unarmed                  // a region lacked its reserve at a set time
)

// A mark is the lapse that an open bug causes in one test: where, when, and how large at most. All else is demanded as usual,
// so it hides no other failure. It must show, unless the mark says that only some orders of goroutines bring it about.
type mark struct {
	bug        string
	kind       lapseKind
	regions    []string
	from, to   float64
	most       float64
	someOrders bool
}

func (m *mark) covers(l lapse) bool {
	return l.kind == m.kind && (l.region == "" || slices.Contains(m.regions, l.region)) && m.from <= l.from && l.to <= m.to && l.size <= m.most
}

// markedSchedules are the kept schedules that still fail.
var markedSchedules = map[string]mark{
	"TestBlockSchedules/2874700":    {bug: "V1511", regions: []string{"south"}, from: 81, to: 90, most: 9000, someOrders: true},
	"TestHandOverSchedules/5100023": {bug: "V1602", regions: []string{"east"}, from: 23.465, to: 28.5, most: 21_741},
	"TestHandOverSchedules/7400008": {bug: "V1602", regions: []string{"east"}, from: 22.8, to: 30, most: 22_000},
	"TestHandOverSchedules/7400013": {bug: "V1603", regions: []string{"south"}, from: 93, to: 100, most: 18_000},
	"TestHandOverSchedules/8810004": {bug: "V1602", regions: []string{"east"}, from: 21.538, to: 27.5, most: 21_741},
	"TestHandOverSchedules/8820004": {bug: "V1602", regions: []string{"south"}, from: 43.41, to: 49.5, most: 31_441},
	"TestHandOverSchedules/8820027": {bug: "V1602", regions: []string{"east"}, from: 20.707, to: 23, most: 21_741},
	"TestHarshSchedules/7400005":    {bug: "V805", regions: []string{"south"}, from: 145, to: 190, most: 7400, someOrders: true},
	"TestSellingSchedules/2874750":  {bug: "V1512", kind: waited, from: 63, to: 65, most: 60},
	"TestSiteSchedules/9100001":     {bug: "V1190", regions: []string{"south"}, from: 114.6, to: 120, most: 10_000, someOrders: true},
}

type placedMark struct {
	mark
	shown atomic.Bool
}

// marks holds those of the running tests, by their names.
var marks sync.Map

// place marks a test, with its subtests. To see the failure itself, set PREARM_KNOWN to the test's name.
func (m mark) place(t *testing.T) {
	if known.InEarnest(t) {
		return
	}
	placed := &placedMark{mark: m}
	marks.Store(t.Name(), placed)
	t.Cleanup(func() {
		marks.Delete(t.Name())
		if placed.shown.Load() {
			t.Logf("failed as expected: bug %s is open", m.bug)
		} else if !m.someOrders && !t.Failed() {
			t.Errorf("this test is marked as showing bug %s, but it did not. If the bug is mended, remove the mark and the known issue", m.bug)
		}
	})
}

// lapsed fails the test, unless it is marked with just that lapse.
func (o outcome) lapsed(t *testing.T, l lapse, format string, args ...any) {
	t.Helper()
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if found, ok := marks.Load(name); ok && found.(*placedMark).covers(l) {
			found.(*placedMark).shown.Store(true)
			t.Log("as marked:", fmt.Sprintf(format, args...))
			return
		}
	}
	o.demand(t, false, format, args...)
}

func TestAMarkCoversOnlyItsOwnLapse(t *testing.T) {
	m := mark{regions: []string{"north"}, from: 10, to: 20, most: 500}
	for l, want := range map[lapse]bool{
		{short, "north", 10, 20, 500}:   true,
		{short, "south", 10, 20, 500}:   false,
		{short, "north", 9.99, 20, 500}: false,
		{short, "north", 10, 20.1, 500}: false,
		{short, "north", 10, 20, 501}:   false,
		{waited, "", 10, 10, 40}:        false,
	} {
		if m.covers(l) != want {
			t.Errorf("%+v: covered is %v", l, !want)
		}
	}
}
