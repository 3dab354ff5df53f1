package main

// This file judges the trial rescue.

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

func (r *record) readRescue(dir string) error {
	err := errors.Join(readJSON(filepath.Join(dir, "commands.json"), &r.commands), readJSON(filepath.Join(dir, "draws.json"), &r.draws))
	if err == nil {
		r.run.Zero = r.commands[0].Start
	}
	return err
}

func (r *record) ran(names ...string) []command {
	return slices.DeleteFunc(slices.Clone(r.commands), func(c command) bool { return !slices.Contains(names, c.Name) })
}

// generation says which cluster answered a call: the first, the restored one or the recovered one.
func (r *record) generation(c *Call) (n int) {
	for _, made := range r.ran(restores, recovers) {
		if made.End < c.End {
			n++
		}
	}
	return n
}

// giving returns the watts that the batteries were exporting at a time.
func (r *record) giving(at int64) (watts int64) {
	for home := range pilotHomes {
		watts += int64(math.Round(r.gave(home, at, at+1) * 1e9))
	}
	return watts
}

// gave returns the joules that a battery exported in a period.
func (r *record) gave(home int, from, to int64) (joules float64) {
	for _, d := range slices.Backward(r.draws) {
		if d.Home == home && d.At < to && from < to {
			joules, to = joules-float64(d.Watts)*float64(to-max(from, d.At))/1e9, d.At
		}
	}
	return joules
}

// stock returns the answers of a route that were read at the end of each cluster's life.
func (j *judge) stock(route string) []*Call {
	return slices.DeleteFunc(j.confirmed(route), func(c *Call) bool { return c.Tag != final })
}

func (j *judge) rescued() {
	for _, c := range j.commands {
		switch c.Name {
		case followsGuide, playsDip:
			j.check(85, c.Exit == 0, "a guide's command failed", "%v: %s", c.Args, c.Said)
		case restores, recovers:
			j.check(64, c.Exit == 0, "no cluster was made", "%v: %s", c.Args, c.Said)
		case removedNodeStarts:
			j.check(63, c.Exit == 1 && strings.Contains(c.Said, "removed"), "a replaced node was not refused", "exit %d: %s", c.Exit, c.Said)
		case sellsUnsigned:
			j.check(124, c.refused() && strings.Contains(c.Said, "envelope"), "a product outside the envelope was sold", "%s", c.Said)
		case sellsUnfit:
			j.check(145, c.refused() && strings.Contains(c.Said, "200 batteries"), "a sale that the equipment cannot meet was not refused for that", "%s", c.Said)
		}
	}
	if len(j.broken) > 0 {
		return // the later steps may not have been played
	}
	for _, c := range j.calls {
		j.count["calls"]++
		j.check(50, c.Status < 500 || c.Status == http.StatusServiceUnavailable, "an internal error", "%s: %s", j.name(c), c.Answer)
		switch c.Tag {
		case final:
			j.check(64, c.ok(), "a running cluster did not answer", "%s %s%s", j.name(c), c.Error, c.Answer)
		case mustRefuse:
			j.check(124, !c.ok(), "a test that another key had signed was not refused", "%s", j.name(c))
		case closesStale:
			j.check(146, !c.ok(), "a revision that pays a disowned home was closed", "%s", j.name(c))
		case closesSound:
			j.check(146, !c.refused(), "a revision that still holds was not closed", "%s: %s", j.name(c), c.Answer)
		}
	}
	if !j.check(64, len(j.stock("GET cluster")) == 3*nodes && len(j.ran(killsAgents)) == 1, "the three clusters were not all read", "see commands.json") {
		return
	}
	for _, c := range j.stock("GET cluster") {
		j.check(63, decode[object](c.Answer)["can_lose"] == 2.0, "a new node did not take its seats", "%s", j.name(c))
	}
	for _, c := range j.stock("GET contract") {
		blocks := decode[contractStatus](c.Answer).Contract.Blocks
		j.check(134, len(blocks) == 1 && blocks[0].Shares["home"] == 11_000, "a lost bid, or the other direction's, changed what is sold", "%v in %s", blocks, j.name(c))
	}
	j.batteries()
	j.plansAcrossClusters()
	j.revocationAcrossClusters()
	j.reportsAcrossClusters()
	j.recordsAcrossClusters()
	j.halfHoursAcrossClusters()
}

// owedAt returns what the batteries owe a dip: all that the last answer about capacity, or about the homes, called armed.
func (j *judge) owedAt(at int64) (watts int64, reported bool) {
	var listed int64
	for _, c := range j.confirmed("GET devices") {
		if c.End < at {
			listed = 0
			for _, d := range pilotDevices(c) {
				listed += d.Armed
			}
		}
	}
	for _, c := range j.confirmed("GET capacity") {
		if c.End < at {
			watts = armedIn(c)
		}
	}
	return max(watts, listed), watts > 0
}

func (j *judge) batteries() {
	test, dips, killed := j.ran(startsTest)[0].Start, j.ran(playsDip), j.ran(killsAgents)[0].Start
	delivers := func(promise int, what string, from int64) {
		armed, reported := j.owedAt(from)
		given := j.giving(from + 2*second)
		j.check(promise, reported, "nothing was reported as armed for "+what, "at %.3f s", j.at(from))
		j.check(promise, 100*given >= 97*armed, "the batteries did not answer "+what, "%d W of %d W, 2 s after %.3f s", given, armed, j.at(from))
	}
	rests := func(promise int, kind string, at int64) {
		j.check(promise, j.giving(at) == 0, kind, "%d W at %.3f s", j.giving(at), j.at(at))
	}
	rests(124, "a test began early", test-second/2)
	delivers(124, "a signed test", test)
	rests(124, "a real dip did not end a test", dips[0].End+int64(loadIsBack))
	for _, dip := range dips {
		delivers(1, "a dip", dip.Start)
	}
	rests(79, "a dead agent's battery was not handed back", killed+int64(handedBack))
}

// plansAcrossClusters demands that each cluster has armed every home, with a version above all that earlier clusters had shown.
func (j *judge) plansAcrossClusters() {
	var highest [3]map[string]int64
	for i := range highest {
		highest[i] = map[string]int64{}
	}
	for _, c := range j.confirmed("GET devices") {
		n, armed := j.generation(c), 0
		for _, d := range pilotDevices(c) {
			for later := n + 1; later < len(highest); later++ {
				highest[later][d.ID] = max(highest[later][d.ID], d.Held.Version)
			}
			if c.Tag != final {
				continue
			} else if d.Name == homeName(revokedHome) {
				j.check(91, d.State == "revoked", "a revoked home is live though the roster is confirmed", "%s", j.name(c))
			} else if j.check(10, d.Held.Version > highest[n][d.ID], "a new cluster took a version back", "%s holds %d in %s, after %d", d.Name, d.Held.Version, j.name(c), highest[n][d.ID]); d.LeaseLeft > 0 {
				armed++
			}
		}
		if c.Tag == final {
			j.check(64, armed == pilotHomes-1, "a home is locked out", "%d hold a plan in %s", armed, j.name(c))
		}
	}
}

// revocationAcrossClusters demands the date that the first cluster gave. The audit log's entry may be a moment from the shard's.
func (j *judge) revocationAcrossClusters() {
	var first time.Time
	for _, c := range j.stock("GET devices") {
		for _, d := range pilotDevices(c) {
			if d.Name != homeName(revokedHome) {
				continue
			}
			first = cmp.Or(first, d.Revoked)
			j.check(147, !first.IsZero() && d.Revoked.Sub(first).Abs() < time.Second, "a replayed revocation has another date", "%v, after %v, in %s", d.Revoked, first, j.name(c))
		}
	}
}

// reportsAcrossClusters includes those that were saved after the backup, which homes must send again.
func (j *judge) reportsAcrossClusters() {
	type report struct {
		Number int64
		Energy float64 `json:"energy_j"`
	}
	names, saved := map[string]string{}, map[string][]report{}
	for _, c := range j.stock("GET devices") {
		for _, d := range pilotDevices(c) {
			names[d.ID] = d.Name
		}
	}
	for _, c := range j.stock("GET devices/*/activations") {
		id, listed := c.part(1), decode[[]report](c.Answer)
		if names[id] == homeName(revokedHome) {
			continue
		}
		for _, r := range saved[id] {
			same := slices.DeleteFunc(slices.Clone(listed), func(o report) bool { return o.Number != r.Number })
			j.check(64, slices.Equal(same, []report{r}), "a saved report is not listed once, as it was", "%+v is %+v in %s", r, same, j.name(c))
		}
		saved[id] = listed
	}
}

// rows returns a statement's records, by the homes' names.
func (r *record) rows(file string) map[string][]map[string]string {
	table, _ := csv.NewReader(bytes.NewReader(r.files[file])).ReadAll()
	rows := map[string][]map[string]string{}
	for _, cells := range table[min(1, len(table)):] {
		row := map[string]string{}
		for i, column := range table[0] {
			row[column] = cells[i]
		}
		rows[row["name"]] = append(rows[row["name"]], row)
	}
	return rows
}

// forgottenDip comes between the backup and the restore. Of the two before it, the first ends a test, and the second finds a home over its rating.
const forgottenDip = 2

func (j *judge) recordsAcrossClusters() {
	dips, first := j.ran(playsDip), map[int]*Call{}
	for _, list := range j.stock("GET events") {
		events := decode[[]event](list.Answer)
		for i, dip := range dips {
			if dip.Start > list.Start || i == forgottenDip && j.generation(list) > 0 {
				continue
			}
			k := slices.IndexFunc(events, func(e event) bool { return e.during(dip) })
			if !j.check(64, k >= 0, "a dip has no event", "that at %.3f s, in %s", j.at(dip.Start), j.name(list)) {
				continue
			}
			for _, c := range j.stock("GET events/*/statements/*/records.csv") {
				if c.Node == list.Node && j.generation(c) == j.generation(list) && c.part(1) == fmt.Sprint(events[k].ID) {
					if first[i] == nil {
						first[i] = c
						j.pilotRecords(c, i, events[k])
					}
					j.check(27, c.File == first[i].File, "a revision has other records", "%s, after %s", j.name(c), j.name(first[i]))
				}
			}
			events = slices.Delete(events, k, k+1)
		}
		j.check(124, len(events) == 0, "an event with no real dip", "%+v in %s", events, j.name(list))
	}
}

// pilotRecords holds a dip's records to what the batteries gave. An activation ends within 2 s of its event.
func (j *judge) pilotRecords(c *Call, dip int, e event) {
	rows, from, to := j.rows(c.File), e.Start.UnixNano(), e.End.UnixNano()
	for home := range pilotHomes {
		own, promise := rows[homeName(home)], map[bool]int{true: 136, false: 23}[home == lateHome && dip > forgottenDip]
		if home == lateHome && dip < forgottenDip || home == revokedHome && dip >= forgottenDip {
			j.check(23, own == nil, "a record of a home that was not enrolled", "%v in %s", own, j.name(c))
			continue
		}
		if !j.check(promise, len(own) == 1 && own[0]["activations"] == "1", "a home does not have one record, of one activation", "%s has %v in %s", homeName(home), own, j.name(c)) {
			continue
		}
		j.count["records"]++
		paid, least, most := decode[float64]([]byte(own[0]["energy_j"])), j.gave(home, from+second/2, to), j.gave(home, from, to+2*second)
		if promise = map[bool]int{true: 124, false: 26}[dip == 0]; dip == 1 && home == smallHome {
			limit := lowRating * float64(to+2*second-from) / 1e9
			j.check(3, least > limit, "a home with no plan did not follow its fallback", "it gave %.0f J", least)
			promise, least, most = 135, limit/2, limit
		}
		j.check(promise, 0.98*least <= paid && paid <= 1.02*most, "a record is not what its battery gave in the event, up to its rating", "%s has %.0f J, and not %.0f to %.0f, in %s", homeName(home), paid, least, most, j.name(c))
	}
}

func (j *judge) halfHoursAcrossClusters() {
	type halfHour struct {
		From     string
		Revision int
	}
	first := map[halfHour]*Call{}
	for _, c := range j.confirmed("GET availability") {
		for _, h := range decode[[]halfHour](c.Answer) {
			if first[h] == nil {
				first[h] = c
			} else if h.Revision > 0 {
				j.check(136, j.generation(first[h]) == j.generation(c), "a half hour's revision has a number that was used before", "%+v in %s and %s", h, j.name(first[h]), j.name(c))
			}
		}
	}
}
