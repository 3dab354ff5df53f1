package fault

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/sim/scenario"
)

// A diary is a node that notes what is done to it, and when.
type diary struct {
	zero  time.Time
	lines []string
}

func (d *diary) note(what string) error {
	d.lines = append(d.lines, fmt.Sprint(time.Since(d.zero), " ", what))
	return nil
}

func (d *diary) Kill()                           { _ = d.note("kill") }
func (d *diary) Start() error                    { return d.note("start") }
func (d *diary) Upgrade() error                  { return d.note("upgrade") }
func (d *diary) Pause()                          { _ = d.note("pause") }
func (d *diary) Resume()                         { _ = d.note("resume") }
func (d *diary) SetClock(by time.Duration) error { return d.note("clock " + by.String()) }
func (d *diary) RestoreDisk(int) error           { return d.note("restore") }
func (d *diary) WipeDisk() error                 { return d.note("wipe") }
func (d *diary) CopyDisk(int) error              { defer time.Sleep(time.Second); return d.note("copy") }

// play returns each node's diary. Time zero is a minute in, and node 2 leads.
func play(t *testing.T, faults string) (diaries []string) {
	t.Helper()
	s, err := scenario.Parse([]byte("name: x\nduration: 1m\nregions: [{name: north, devices: 1}]\nfaults:"+faults), "")
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		zero, severed := time.Now().Add(time.Minute), map[[2]int]bool{}
		cluster := Cluster{Leader: func(string) int { return 2 }, Report: func(Blow) {}}
		for range s.Cluster.Nodes {
			cluster.Nodes = append(cluster.Nodes, &diary{zero: zero})
		}
		cluster.Sever = func(from, to int, lost bool) {
			if severed[[2]int{from, to}] != lost {
				severed[[2]int{from, to}] = lost
				_ = cluster.Nodes[from].(*diary).note(fmt.Sprint(map[bool]string{true: "-", false: "+"}[lost], to))
			}
		}
		cluster.SetRate = func(node, rate int) error { return cluster.Nodes[node].(*diary).note(fmt.Sprint("rate ", rate)) }
		p, err := NewPlayer(s, cluster)
		if err == nil {
			err = p.Play(t.Context(), zero)
		}
		time.Sleep(time.Until(zero.Add(s.Duration)))
		if err != nil || p.Heal() != nil {
			t.Fatal(err)
		}
		for _, node := range cluster.Nodes {
			diaries = append(diaries, strings.Join(node.(*diary).lines, ", "))
		}
	})
	return diaries
}

func expect(t *testing.T, got []string, want ...string) {
	t.Helper()
	for n, want := range want {
		if got[n] != want {
			t.Errorf("node %d\n got %s\nwant %s", n, got[n], want)
		}
	}
}

func TestANodeComesBackOnlyWhenItsLastFaultIsUndone(t *testing.T) {
	expect(t, play(t, `
- {at: 1s, do: pause, node: [0, 1], for: 10s}
- {at: 2s, do: kill, node: [0, "leader:north"], for: 2s}
- {at: 3s, do: wipe, node: 0, for: 2s}
- {at: 3s, do: pause, node: 1, for: 1s}
- {at: 5s, do: clock, node: 3, by: 1h, for: 2s}
- {at: 6s, do: clock, node: 3, by: -1m}
- {at: 6s, do: cut_region, region: north}`),
		"1s pause, 2s kill, 3s wipe, 5s start, 5s pause, 11s resume",
		"1s pause, 11s resume",
		"2s kill, 4s start",
		"5s clock 1h0m0s, 6s clock 59m0s, 7s clock -1m0s, 1m0s clock 0s",
		"")
}

func TestAnUpgradeInstallsTheBuildEvenOnANodeThatIsDown(t *testing.T) {
	expect(t, play(t, `
- {at: 1s, do: kill, node: 1, for: 5s}
- {at: 2s, do: upgrade, node: [0, 1], for: 1s}`),
		"2s upgrade, 3s start",
		"1s kill, 2s upgrade, 6s start")
}

func TestARollbackCopiesEveryNodeThatMayLeadOneAtATime(t *testing.T) {
	expect(t, play(t, `
- {at: 10s, do: rollback, node: "leader:north", age: 15s, for: 0s}
- {at: 20s, do: rollback, node: 4, age: 1h, for: 1s}`),
		"-5s pause, -5s copy, -4s resume",
		"-4s pause, -4s copy, -3s resume",
		"-3s pause, -3s copy, -2s resume, 10s kill, 10s restore, 10s start",
		"-2s pause, -2s copy, -1s resume",
		"-1m0s copy, -1s pause, -1s copy, 0s resume, 20s kill, 20s restore, 21s start")
}

func TestIsolatedNodesKeepEachOther(t *testing.T) {
	expect(t, play(t, `
- {at: 1s, do: isolate, node: [0, 1], for: 2s}
- {at: 2s, do: isolate, node: 0, one_way: true, for: 2s}`),
		"1s -2, 1s -3, 1s -4, 2s -1, 4s +1, 4s +2, 4s +3, 4s +4",
		"1s -2, 1s -3, 1s -4, 3s +2, 3s +3, 3s +4",
		"1s -0, 1s -1, 3s +0, 3s +1")
}

func TestAnyPicksANodeThatIsStillWell(t *testing.T) {
	got := play(t, `
- {at: 1s, do: kill, node: [any, 0, any]}
- {at: 2s, do: kill, node: any}
- {at: 3s, do: kill, node: any}`)
	for n, diary := range got {
		if !strings.HasSuffix(diary, "kill, 1m0s start") {
			t.Errorf("node %d: %q", n, diary)
		}
	}
}

func TestAZoneIsStruckWhole(t *testing.T) {
	got := play(t, `
  - {at: 1s, do: kill, node: "zone:1", for: 1s}
cluster: {nodes: 5, zones: 3}`)
	expect(t, got, "", "1s kill, 2s start", "", "", "1s kill, 2s start")
}

func TestANodeWithNoCoresOfItsOwnIsStarvedByPauses(t *testing.T) {
	got := play(t, `
  - {at: 1s, do: starve, node: 0, share: 0.75, for: 80ms}`)
	expect(t, got, "1s pause, 1.03s resume, 1.04s pause, 1.07s resume", "")
}

func TestTheLowestThrottleCountsAndThenANodeHasItsOwnRateAgain(t *testing.T) {
	expect(t, play(t, `
- {at: 1s, do: throttle, node: 0, packets_per_s: 500, for: 2s}
- {at: 2s, do: throttle, node: [0, 1], packets_per_s: 700, for: 2s}
cluster: {nodes: 5, packets_per_s: [900, 0]}`),
		"1s rate 500, 2s rate 500, 3s rate 700, 4s rate 900",
		"1s rate 0, 2s rate 700, 3s rate 700, 4s rate 0",
		"1s rate 900, 2s rate 900, 3s rate 900, 4s rate 900")
}
