package main

// This file plays what a simulated run cannot, since the simulator owns its nodes' folders and knows no test signal.
// Running homes meet a prequalification test, a replaced node, a restored cluster, and then one that is recovered from two disks.

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

type rescue struct {
	Replaced int   // a node
	Left     []int // the two whose disks survive
	// Held says that the home which the restore forgets is enrolled again with the credential that it has.
	Held bool
}

func (t *trial) rescue() {
	t.QuietAt, t.Duration = 600, 600 // only bounds: each step waits for the one before
	t.Rescue = &rescue{t.IntN(nodes), t.Perm(nodes)[:2], t.IntN(2) == 0}
}

// Between the backup and the restore, revokedHome is revoked and lateHome is enrolled.
const revokedHome, lateHome = smallHome, pilotHomes - 1

const (
	// loadIsBack is how long after a dip's end every battery is at rest: a second to the release, 45 s, and one to obey.
	loadIsBack = 47 * time.Second
	// handedBack is how long after its agent's death a battery is at rest, with a second to obey.
	handedBack = 11 * time.Second
	// rearmed is how long after a cluster's start every home holds a plan of it, and has its reports saved.
	rearmed = 30 * time.Second
)

const (
	playsDip, recovers, startsTest, killsAgents = "plays a dip", "recovers", "a test starts", "kills the agents"
	sellsUnsigned                               = "sells a product that is outside the envelope"
	sellsUnfit                                  = "sells a product that its homes are too few for"
	closesStale, closesSound                    = "pays a home that was disowned since", "still holds"
)

// A rescuer is the pilot's one operator. Readers run beside it.
type rescuer struct {
	story
	fleet *pilot
	*rescue
}

type pilotDevice struct {
	device
	Heard     time.Time
	Revoked   time.Time
	Armed     int64   `json:"armed_w"`
	LeaseLeft float64 `json:"lease_left_s"`
}

func pilotDevices(c *Call) []pilotDevice {
	return decode[struct{ Devices []pilotDevice }](c.Answer).Devices
}

func armedIn(capacity *Call) int64 {
	return decode[struct{ Fleet pilotDevice }](capacity.Answer).Fleet.Armed
}

func (t *trial) playRescue(ctx context.Context, prearm, dir string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(t.Duration)*time.Second)
	defer cancel()
	p := &pilot{shell: shell{prearm: prearm, dir: dir, work: filepath.Join(dir, "work")}, ctx: ctx, abandon: cancel, running: map[string]*daemon{}}
	if os.Getenv("KEEP") == "" {
		defer os.RemoveAll(p.work)
	}
	if err := p.found(); err != nil {
		return errors.Join(err, p.stop())
	}
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	c, err := newClient(reading, dir, p.path("work", "first", "operator"))
	if err != nil {
		return errors.Join(err, p.stop())
	}
	o := &operator{client: c, trial: t, zero: time.Now(), room: make(chan bool, 100)}
	rescuer{story{o, rand.New(rand.NewPCG(t.Seed, t.Uint64()))}, p, t.Rescue}.work()
	stopReading()
	o.open.Wait()
	return errors.Join(p.stop(), c.close())
}

func (r rescuer) work() {
	r.fleet.connect(0, 1, 2, 3, 4)
	r.every(50*time.Millisecond, func(s story) {
		s.try([]request{get("devices"), get("capacity"), s.availability()}[s.IntN(3)])
	})
	r.fleet.followUntil("status", "--check")
	r.orderTest()
	early := r.settle(r.dip())
	calm := time.Now().Add(loadIsBack)
	r.replaceNode()
	r.bookResults()
	r.sellUnfit()
	undo := r.overrate()
	r.sleep(max(time.Until(calm), 5*time.Second))
	r.dipOverRating(undo)
	r.fleet.follow("backup", "pilot.backup")

	r.fleet.connect(lateHome)
	r.revoke()
	r.closeByName(early, closesStale)
	r.closeByName(r.settle(r.dip()), closesSound)
	r.takeStock()

	r.refound(restores, "first", "restored", "restore", "pilot.backup")
	r.awaitPlans()
	unheard := r.dip()
	r.enrolAgain()
	r.settle(unheard)
	r.takeStock()

	r.refound(recovers, "restored", "recovered", "recover", "restored/"+nodeName(r.Left[0])+"/data", "restored/"+nodeName(r.Left[1])+"/data")
	r.awaitPlans()
	r.settle(r.dip())
	r.takeStock()
	r.killAgentsInADip()
}

func (s story) availability() request {
	return get("availability?from=%s", s.zero.UTC().Add(-time.Hour).Format(time.RFC3339))
}

// await gives up in silence, since the judge then finds what is lacking.
func (r rescuer) await(most time.Duration, done func() bool) {
	for end := time.Now().Add(most); !done() && time.Now().Before(end); {
		if !r.sleep(100 * time.Millisecond) {
			return
		}
	}
}

func (r rescuer) devices() []pilotDevice { return pilotDevices(r.insist(get("devices"))) }

func (r rescuer) home(name string) (found pilotDevice) {
	for _, d := range r.devices() {
		if d.Name == name {
			found = d
		}
	}
	return found
}

// awaitPlans waits until every home has a new plan, and then 2 s at most for every node to report some reserve.
func (r rescuer) awaitPlans() {
	since := time.Now()
	r.await(rearmed, func() bool {
		return !slices.ContainsFunc(r.devices(), func(d pilotDevice) bool {
			return d.Name != homeName(revokedHome) && (d.Heard.Before(since) || d.LeaseLeft == 0)
		})
	})
	r.await(2*time.Second, r.allReportReserve)
}

func (r rescuer) allReportReserve() bool {
	for node := range nodes {
		if call := r.ask(node, get("capacity")); call.ok() && armedIn(call) == 0 {
			return false
		}
	}
	return true
}

func (r rescuer) mark(name string, at time.Time) {
	r.fleet.note(command{Name: name, Start: at.UnixNano(), End: at.UnixNano()})
}

func (r rescuer) dip() command {
	return r.fleet.outcome(r.ctx, playsDip, "emulate", "dip", "--for", fmt.Sprint(3+r.IntN(3), "s"))
}

func (e event) during(dip command) bool {
	return dip.Start <= e.Start.UnixNano() && e.Start.UnixNano() < dip.End
}

// settle makes revisions of a dip's event until no record is missing, and returns the last.
func (r rescuer) settle(dip command) (last statement) {
	r.await(rearmed, func() bool {
		events := decode[[]event](r.insist(get("events?limit=0")).Answer)
		i := slices.IndexFunc(events, func(e event) bool { return e.during(dip) && e.State != "running" })
		if i < 0 {
			return false
		}
		call := r.insist(change(http.MethodPost, nil, "events/%d/statements", events[i].ID))
		last = decode[statement](call.Answer)
		return call.ok() && last.Missing == 0
	})
	return last
}

// closeByName accepts any gap, so that nothing but the revision itself can be a reason to refuse.
func (r rescuer) closeByName(s statement, tag string) {
	r.insist(change(http.MethodPost, object{"accept_gap": "a pilot"}, "events/%d/statements/%s/close", s.Event, s.Name).tagged(tag))
}

// takeStock reads all that a cluster holds of its homes, from each node.
func (r rescuer) takeStock() {
	r.awaitPlans()
	for node := range nodes {
		read := func(q request) *Call { return r.ask(node, q.tagged(final)) }
		for _, d := range pilotDevices(read(get("devices"))) {
			read(r.reportsOf(d.ID))
		}
		for _, e := range decode[[]event](read(get("events?limit=0")).Answer) {
			read(get("events/%d/statements/%d/records.csv", e.ID, decode[statement](e.Statement).Revision))
		}
		read(r.availability())
		read(get("cluster"))
		read(get("contract"))
	}
}

// testWarrant encodes a signal that steps to 49.6 Hz, and stays there for ten minutes (docs/protocol.md).
func testWarrant(key ed25519.PrivateKey, start time.Time, shard int) (b []byte) {
	for _, field := range []uint64{uint64(start.UnixMilli()), 1, uint64(shard), pilotRating, 3} {
		b = binary.AppendUvarint(b, field)
	}
	for _, point := range [][2]int64{{0, 50_000}, {200, -400}, {600_000, 0}} {
		b = binary.AppendVarint(binary.AppendUvarint(b, uint64(point[0])), point[1])
	}
	b = append(b, 0, 0, 0, 0) // no sine
	return append(b, ed25519.Sign(key, append([]byte("prearm test\x00"), b...))...)
}

// orderTest tries a product and a test that the authority has not signed for. It returns once one that it has signed is 5 s old.
func (r rescuer) orderTest() {
	r.fleet.write("unsigned.yaml", "product: nordic-fcr-d-up\n")
	r.fleet.run(r.ctx, sellsUnsigned, "contract", "set", "unsigned.yaml")
	var off struct {
		Key string `json:"signing_key"`
	}
	seed := make([]byte, ed25519.SeedSize)
	start, shard := time.Now().Add(10*time.Second), shardOf(r.home(homeName(1)).ID)
	order := func() request {
		return change(http.MethodPut, object{"region": "home", "signed": testWarrant(ed25519.NewKeyFromSeed(seed), start, shard)}, "test").by(authority)
	}
	r.insist(order().tagged(mustRefuse))
	r.fleet.need(readJSON(r.fleet.path("work", "first", "operator", "authority.json"), &off))
	_, err := hex.Decode(seed, []byte(off.Key))
	r.fleet.need(err)
	r.insist(order())
	r.mark(startsTest, start)
	r.sleep(time.Until(start) + 5*time.Second)
}

// replaceNode loses a machine, and starts it again before its successor, which has the same addresses.
func (r rescuer) replaceNode() {
	r.fleet.kill(nodeName(r.Replaced))
	r.fleet.follow("cluster", "replace", nodeName(r.Replaced), "--out", "spare")
	r.fleet.run(r.ctx, removedNodeStarts, nodeArgs("first", r.Replaced)...)
	r.fleet.startNode("spare", r.Replaced)
}

// bookResults sells one hour, and then books a lost bid for another product in it, and a row of the other direction.
func (r rescuer) bookResults() {
	day := time.Now().UTC().AddDate(0, 0, 2).Format(time.DateOnly)
	for _, rows := range []string{"%s,13,home,droop,up,0.011\n", "%s,13,home,static,up,0\n%[1]s,13,home,,down,0.002\n%[1]s,15,home,,down,0.003\n"} {
		r.fleet.write("results.csv", "date,hour,region,product,direction,mw\n"+rows, day)
		r.fleet.follow("contract", "book", "results.csv", "--zone", "UTC")
	}
}

// sellUnfit books an hour of a product that needs 200 batteries. They offer more than its watts, and the envelope is widened for it.
func (r rescuer) sellUnfit() {
	day := time.Now().UTC().AddDate(0, 0, 2).Format(time.DateOnly)
	r.fleet.follow("envelope", "widen", "gb-static-ffr")
	r.fleet.write("unfit.csv", "date,hour,region,product,mw\n%s,17,home,gb-static-ffr,0.001\n", day)
	r.fleet.run(r.ctx, sellsUnfit, "contract", "book", "unfit.csv", "--zone", "UTC")
}

// overrate restarts the small home's agent with a blank disk, and a credential that its owner has edited. It reaches no gateway, and has a large fallback.
func (r rescuer) overrate() (undo func()) {
	name, p := homeName(smallHome), r.fleet
	credential, err := os.ReadFile(p.path("work", name+".json"))
	p.need(err)
	restart := func(credential []byte, more string) {
		p.write(name+".json", "%s", credential)
		p.configure(smallHome, more)
		p.followUntil("agent", "probe", name+".yaml") // once the battery has let go
		p.startAgent(smallHome)
	}
	edited := regexp.MustCompile(`"(rating_w|fallback_w)":\d+`).ReplaceAll(credential, []byte(`"$1":4000`))
	edited = regexp.MustCompile(`"fallback":\{.*?\}`).ReplaceAll(edited, []byte(`"fallback":{"w":4000,"shape":"line"}`))
	p.kill(name)
	p.need(os.RemoveAll(p.path("work", name+"-state")))
	restart(regexp.MustCompile(`127[\d.]+:\d+`).ReplaceAll(edited, []byte(p.nowhere)), "fixed_gateways: true\n")
	return func() { p.kill(name); restart(credential, "") }
}

// dipOverRating raises the small home's rating between a dip and its settling.
func (r rescuer) dipOverRating(undo func()) {
	dip := r.dip()
	r.sleep(3 * time.Second) // until its report is on its disk
	undo()
	r.fleet.follow("device", "rerate", homeName(smallHome), fmt.Sprint(pilotRating), "--authority", "first/operator/authority.json")
	r.settle(dip)
}

// revoke also disowns the home, which gives its half hours a new revision.
func (r rescuer) revoke() {
	r.fleet.follow("device", "revoke", homeName(revokedHome))
	r.insist(change(http.MethodDelete, nil, "devices/%s?disown=true", r.home(homeName(revokedHome)).ID).by(authority))
	r.sleep(6 * time.Second) // until its next check-in
	r.fleet.end(homeName(revokedHome))
	r.fleet.follow("audit", "copy", "audit.jsonl")
}

// refound kills every node, and starts the cluster that a command makes in their place.
func (r rescuer) refound(name, old, folder string, args ...string) {
	for node := range nodes {
		r.fleet.kill(nodeName(node))
	}
	r.fleet.step(name, append(args, "--authority", old+"/operator/authority.json", "--out", folder)...)
	r.fleet.startCluster(folder)
	r.fleet.followUntil("token", "confirm", admin)
	r.fleet.followUntil("device", "confirm", "--audit", "audit.jsonl")
}

func (r rescuer) enrolAgain() {
	name := homeName(lateHome)
	if r.Held {
		r.fleet.follow("device", "enroll", name+".csv", "--held", name+".json", "--out", "again.json")
	} else {
		r.fleet.kill(name)
		r.fleet.follow("device", "enroll", name+".csv", "--out", name+".json")
		r.fleet.startAgent(lateHome)
	}
	r.awaitPlans()
}

func (r rescuer) killAgentsInADip() {
	own := r
	own.story = r.fork()
	r.spawn(func() { own.dip() })
	r.sleep(2500 * time.Millisecond)
	for home := range pilotHomes {
		if home != revokedHome {
			r.fleet.kill(homeName(home))
		}
	}
	r.mark(killsAgents, time.Now())
	r.sleep(handedBack)
}
