package main

// This file plays and judges a fleet that grows: splits, new regions and moves (docs/guides/grow.md).

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"
)

type growth struct {
	EnrolAt []float64
	Moves   []plannedMove
}

type plannedMove struct {
	From    string
	Devices int
}

const (
	splitRegion, newRegion = "north", "hill"
	shardSize              = 2600
	occupied               = "retires a region that has a device"
)

// grow splits a region, adds one, moves homes in a dip and under lost disks, and adds two nodes. Nodes are struck at each step.
func (t *trial) grow() {
	t.lease, t.Amends, t.Mixed, t.Priced = 24, true, true, true
	t.Growth = &growth{EnrolAt: []float64{6, 46}, Moves: []plannedMove{{"south", 30}, {splitRegion, 45}}}
	t.cluster = fmt.Sprintf("shard_size: %d", shardSize)
	t.regions = append(t.regions, region{name: newRegion})
	t.growth = fmt.Sprintf(`growth:
  - {at: 6s, enroll: {north: 300}}
  - {at: 46s, enroll: {north: 700, hill: 600}}
  - {at: 78s, move: {from: south, to: hill, devices: %d}}
  - {at: 100s, nodes: 2}
  - {at: 140s, move: {from: north, to: east, devices: %d}}
`, t.Growth.Moves[0].Devices, t.Growth.Moves[1].Devices)
	t.amendments = append(t.amendments, "  - {at: 60s, mw: {north: 2.0, hill: 0.35}}\n")
	for _, at := range []float64{6, 46, 78, 100} {
		t.blow(at+t.between(0, 1.5), t.between(1, 4), oneOf(t, t.some(2), `"leader:north"`, `"leader:south"`))
	}
	t.dip(t.between(79, 81), t.between(2, 4), 49.6)
	for _, at := range []float64{22, 168} {
		storm := t.dip(at, t.between(2, 5), oneOf(t, 49.6, 49.7))
		t.blow(storm+t.between(0, 0.4), t.between(1, 5), `"leader:north"`)
	}
	t.drizzle(112, 140, 4)
	n := t.Perm(nodes)
	t.fault(140+t.between(0.5, 3), t.between(0.5, 2), "wipe, node: %d", n[0])
	t.fault(140+t.between(0.5, 3), t.between(0.5, 2), "rollback, age: 6s, node: %d", n[1])
	t.fault(140+t.between(12, 16), t.between(0.5, 2), "kill, node: all")
}

type (
	layout struct {
		Name    string
		Retired bool
		Shards  []struct {
			ID      int
			Ordered int64 `json:"ordered_w"`
		}
	}
	move struct {
		Devices []string `json:"devices"`
		Region  string   `json:"region"`
	}
)

// watchGrowth sets the operators to work on the homes that the scenario will move, and on regions and moves of their own.
func (s story) watchGrowth() {
	for _, m := range s.trial.Growth.Moves {
		s.movers = append(s.movers, decode[devicePage](s.insist(get("devices?region=%s&limit=%d", m.From, m.Devices)).Answer).Devices...)
	}
	s.every(100*time.Millisecond, story.moverStory)
	s.every(300*time.Millisecond, func(s story) { s.try(get("regions")) })
	s.every(5*time.Second, story.moveStory)
	own := s.fork()
	s.spawn(func() {
		// The scenario's amendment must name every region, so none is added before it.
		for own.busy() && decode[contractStatus](own.try(get("contract")).Answer).Contract.Shares[newRegion] == 0 {
			own.sleep(time.Second)
		}
		for own.sleep(5*time.Second) && time.Now().Before(s.due(s.trial.QuietAt-15)) {
			own.regionStory()
		}
	})
}

func (s story) moverStory() {
	id := s.movers[s.IntN(len(s.movers))].ID
	switch s.IntN(60) {
	case 0:
		s.suspendAWhile(id)
	case 1:
		s.try(get("devices?limit=10000"))
	case 2, 3: // a filter that every device passes
		s.try(get("devices?limit=10000&enrolled_since=2000-01-01T00:00:00Z"))
	default:
		s.try([]request{get("devices/%s", id), s.reportsOf(id)}[s.IntN(2)])
	}
}

// moveTo moves a device, and reads it back once the move is over.
func (s story) moveTo(id, region string) {
	if !s.insist(change(http.MethodPost, move{[]string{id}, region}, "moves").by(authority)).ok() {
		return
	}
	for call := s.insist(get("moves")); strings.Contains(string(call.Answer), id) && s.busy(); call = s.insist(get("moves")) {
		s.try(get("devices/%s", id))
		s.pause(time.Second)
	}
	s.everywhere(get("devices/%s", id))
}

// moveStory moves a device, which may be suspended, and moves it back. Its name and key stay its own, and it may then be revoked.
func (s story) moveStory() {
	a, thief := s.applicant(), s.applicant()
	enrolled := decode[devicePage](s.insist(enrol(a)).Answer).Devices
	if len(enrolled) == 0 {
		return
	}
	id, other := enrolled[0].ID, s.regions[(slices.Index(s.regions, a.Region)+1)%len(s.regions)]
	if s.IntN(2) == 0 {
		s.insist(change(http.MethodPut, nil, "devices/%s/suspension", id))
	}
	s.moveTo(id, other)
	thief.Name = a.Name
	s.try(enrol(thief))
	s.try(byName(a))
	switch s.IntN(3) {
	case 0:
		s.moveTo(id, a.Region)
	case 1:
		s.insist(change(http.MethodDelete, nil, "devices/%s", id).by(authority))
		s.everywhere(get("devices/%s", id))
	}
}

// regionStory adds a region, enrols a device there, moves it out, retires the region, and may bring it back.
func (s story) regionStory() {
	a := s.applicant()
	haven := a.Region
	a.Region = fmt.Sprintf("reg-%05d", s.serial.Add(1))
	add := change(http.MethodPost, object{"names": []string{a.Region}}, "regions").by(authority)
	retire := change(http.MethodDelete, nil, "regions/%s", a.Region).by(authority)
	if !s.insist(add).ok() {
		return
	}
	s.everywhere(get("regions"))
	enrolled := decode[devicePage](s.insist(enrol(a)).Answer).Devices
	if len(enrolled) == 0 {
		return
	}
	if refusal := s.try(retire.tagged(occupied)); !refusal.refused() {
		return // it might yet take effect, rightly, once the device has left
	}
	s.moveTo(enrolled[0].ID, haven)
	s.insist(retire)
	s.everywhere(get("regions"))
	if s.IntN(3) == 0 {
		s.insist(add)
		s.everywhere(get("regions"))
	}
	s.pause(20 * time.Second)
}

// onlyRegionUnknown matches the end of the simulator's log, if all that went wrong is that its checker met an operator's region.
var onlyRegionUnknown = regexp.MustCompile(`\nprearm: .*calls.json: region "reg-\d+" is not in run.json\n$`)

// withoutOwnRegions takes the operators' regions out of a history's answers about capacity, wherever they have nothing.
func withoutOwnRegions(path string) error {
	var calls []map[string]json.RawMessage
	if err := readJSON(path, &calls); err != nil {
		return err
	}
	for _, c := range calls {
		c["regions"], _ = json.Marshal(slices.DeleteFunc(decode[[]json.RawMessage](c["regions"]), func(text json.RawMessage) bool {
			r := decode[struct {
				Region string
				Armed  int64 `json:"armed_w"`
			}](text)
			return strings.HasPrefix(r.Region, "reg-") && r.Armed == 0
		}))
	}
	return writeJSON(path, calls)
}

// regionsAdded judges the operators' regions.
func (j *judge) regionsAdded() {
	added := map[string]*Call{}
	for _, c := range j.each("POST regions") {
		name := decode[struct{ Names []string }](c.Body).Names[0]
		if j.write(c, 110, "region "+name, "live"); c.ok() && added[name] == nil {
			added[name] = c
		}
	}
	for _, c := range j.each("DELETE regions/*") {
		j.write(c, 110, "region "+c.part(1), "retired")
		j.check(110, c.Tag != occupied || !c.ok(), "a region that has a device was retired", "%s", j.name(c))
	}
	for _, c := range j.confirmed("GET regions") {
		shown := map[string]string{}
		for _, r := range decode[[]layout](c.Answer) {
			shown[r.Name] = map[bool]string{false: "live", true: "retired"}[r.Retired]
		}
		j.readAll(c, j.readLocal, "region ", shown)
	}
	for _, c := range j.each("POST devices") {
		if add := added[applicants(c)[0].Region]; add != nil {
			j.check(110, !c.refused(), "a region that was added refused a device", "%s, after %s: %s", j.name(c), j.name(add), c.Answer)
		}
	}
	for _, c := range j.confirmed("GET contract") {
		for name, share := range decode[contractStatus](c.Answer).Contract.Shares {
			j.check(110, added[name] == nil || share == 0, "a new region has a share", "%s in %s", name, j.name(c))
		}
	}
}

// splits judges the regions' shards.
func (j *judge) splits() {
	longest, owner := map[string][]int{}, map[int]string{}
	for _, c := range j.kept("GET regions") {
		for _, r := range decode[[]layout](c.Answer) {
			var ids []int
			var ordered int64
			for _, s := range r.Shards {
				j.check(108, owner[s.ID] == "" || owner[s.ID] == r.Name, "a shard has two regions", "shard %d in %s", s.ID, j.name(c))
				ids, ordered, owner[s.ID] = append(ids, s.ID), ordered+s.Ordered, r.Name
			}
			n := min(len(ids), len(longest[r.Name]))
			j.check(108, slices.Equal(ids[:n], longest[r.Name][:n]) && (c.Tag != final || n == len(longest[r.Name])),
				"two answers give a region different shards", "%s has %v, and %v in %s", r.Name, longest[r.Name], ids, j.name(c))
			if len(ids) > n {
				longest[r.Name] = ids
			}
			least, most := j.shareOf(r.Name)
			j.check(109, ordered <= most && (!j.afterChanges(c) || ordered >= least), "the shards' parts are not the region's share", "%s has %d W in %s", r.Name, ordered, j.name(c))
			if c.Tag == final && j.Growth != nil && r.Name == splitRegion &&
				j.check(108, len(ids) > 1, "a full region did not split", "%s in %s", r.Name, j.name(c)) {
				j.check(109, r.Shards[1].Ordered > 0, "no share shifted to the new shard", "%s in %s", r.Name, j.name(c))
			}
		}
	}
	if j.Growth == nil {
		return
	}
	inNewShard := 0
	for id, h := range j.homes {
		region := j.run.Regions[h.region].Name
		j.check(108, owner[shardOf(id)] == region, "a home's first shard is not its region's", "%s, of %s", id, region)
		if slices.Index(longest[region], shardOf(id)) > 0 {
			inNewShard++
		}
	}
	j.count["homes in a later shard"] = inNewShard
	j.check(108, inNewShard > 0, "the new shard took no home", "in %s", j.Name)
}

// shareOf returns the least and the most that a region has ever been sold for.
func (r *record) shareOf(name string) (least, most int64) {
	i := slices.IndexFunc(r.run.Regions, func(o runRegion) bool { return o.Name == name })
	if i < 0 {
		return 0, 0
	}
	least, most = r.run.Regions[i].Share, r.run.Regions[i].Share
	for _, c := range r.run.Changes {
		least, most = c.Shares[i], max(most, c.Shares[i]) // at the end, only the last counts
	}
	return least, most
}

func shardOf(id string) (shard int) {
	_, _ = fmt.Sscanf(id[:4], "%x", &shard)
	return shard
}

// moves judges where the operators' devices are. A move takes effect between its request and the first list of moves that lacks it.
func (j *judge) moves() {
	if j.Growth == nil {
		return
	}
	for _, c := range j.each("POST devices") {
		for _, a := range applicants(c) {
			j.write(c, 111, "place "+a.Name, a.Region)
		}
	}
	lists := j.confirmed("GET moves")
	for _, c := range j.each("POST moves") {
		m, done := decode[move](c.Body), *c
		if i := slices.IndexFunc(lists, func(l *Call) bool { return l.Start > c.End && !strings.Contains(string(l.Answer), m.Devices[0]) }); c.ok() && i >= 0 {
			done.End = lists[i].End
			j.count["devices moved"]++
		} else if c.ok() {
			done.Status = 0
		}
		if key := "place " + j.names[m.Devices[0]]; done.ok() && j.revokedDuring(&done, m.Devices[0]) {
			r := j.register(111, key)
			r.writes = append(r.writes, access{Call: &done, value: m.Region, start: done.Start, end: done.End}) // by then, or never
		} else {
			j.write(&done, 111, key, m.Region)
		}
	}
	for _, c := range lists {
		j.check(111, c.Tag != final || len(decode[[]move](c.Answer)) == 0, "a move was never finished", "%s: %s", j.name(c), c.Answer)
	}
	for _, c := range j.confirmed("GET devices", "GET devices/*") {
		for _, d := range append(decode[devicePage](c.Answer).Devices, decode[device](c.Answer)) {
			if h := j.homes[d.ID]; h != nil {
				j.check(111, slices.Contains(j.regionsAt(d.ID, c.Start, c.End), d.Region), "a home is shown in the wrong region", "%s is in %s in %s", d.ID, d.Region, j.name(c))
			} else if j.movesOf[d.ID] == nil {
				j.read(c, "place "+d.Name, d.Region)
			}
		}
	}
	j.count["homes moved"] = len(j.run.Moves)
}

// revokedDuring reports whether a device's revocation can have taken effect while its move was under way.
func (j *judge) revokedDuring(move *Call, id string) (asked bool) {
	for _, c := range j.each("DELETE devices/*") {
		if c.part(1) != id || c.void() {
			continue
		} else if c.ok() && c.End < move.Start {
			return false
		}
		asked = asked || c.Start < move.End
	}
	return asked && !slices.ContainsFunc(j.registers["revoked "+id].reads, func(a access) bool { return a.value == "" && a.start > move.End })
}

// regionsAt returns the regions that a home can have been in during a period. It was in its old one when it asked for
// the last plan that came from there, and in its new one when the first arrived from that.
func (r *record) regionsAt(id string, from, to int64) (names []string) {
	h := r.homes[id]
	region, since := h.region, -never
	for _, m := range r.movesOf[id] {
		last, first := -never, never
		for _, reply := range h.replies {
			if reply.version > m.After {
				first = min(first, reply.at)
			} else if reply.version > 0 {
				last = max(last, reply.asked)
			}
		}
		if since <= to && from <= first {
			names = append(names, r.run.Regions[region].Name)
		}
		region, since = m.Region, last
	}
	if since <= to {
		names = append(names, r.run.Regions[region].Name)
	}
	return names
}

// enrolledFrom returns a time before which a home was surely not enrolled.
func (r *record) enrolledFrom(h *home) int64 {
	from := -never
	for i := 0; r.Growth != nil && i < len(r.Growth.EnrolAt); i++ {
		if at := r.run.Zero + int64(r.Growth.EnrolAt[i]*1e9); at < h.joined {
			from = at
		}
	}
	return from
}

// moved reports whether the scenario or an operator ever asked to move a device.
func (j *judge) moved(id string) bool {
	return j.movesOf[id] != nil || slices.ContainsFunc(j.routes["POST moves"], func(c *Call) bool { return strings.Contains(string(c.Body), id) })
}
