package main

// This file has the forgeries for the trial rescue.

import (
	"bytes"
	"encoding/csv"
	"net/http"
	"slices"
)

// drawAt has every battery draw the given watts for a period.
func (f forger) drawAt(from, to, watts int64) {
	f.forged.draws = slices.DeleteFunc(slices.Clone(f.draws), func(d draw) bool { return from <= d.At && d.At <= to })
	for home := range pilotHomes {
		f.forged.draws = append(f.forged.draws, draw{home, from, watts})
	}
	slices.SortStableFunc(f.forged.draws, func(a, b draw) int { return int(a.At - b.At) })
}

// editStock changes the last cluster's last answer on a route.
func (f forger) editStock(route string, change func(*Call)) {
	all := f.stock(route)
	change(f.copies[all[len(all)-1]])
}

// editCells changes a column in each record of a dip that is picked.
func (f forger) editCells(dip int, column, value string, pick func(row []string) bool) {
	var files []string
	for _, c := range f.stock("GET events/*/statements/*/records.csv") {
		for _, list := range f.stock("GET events") {
			if slices.ContainsFunc(decode[[]event](list.Answer), func(e event) bool { return e.ID == keyOf(c).event && e.during(f.ran(playsDip)[dip]) }) {
				files = append(files, c.File)
			}
		}
	}
	table, _ := csv.NewReader(bytes.NewReader(f.files[files[0]])).ReadAll()
	for _, row := range table[1:] {
		if pick(row) {
			row[slices.Index(table[0], column)] = value
		}
	}
	var text bytes.Buffer
	_ = csv.NewWriter(&text).WriteAll(table)
	f.files[files[0]] = text.Bytes()
}

func having(cell string) func([]string) bool {
	return func(row []string) bool { return slices.Contains(row, cell) }
}

var rescueForgeries = []forgery{
	{1, "the batteries rest through a dip", func(f forger) { f.drawAt(f.ran(playsDip)[3].Start, f.ran(playsDip)[3].End, 0) }},
	{10, "the recovered cluster grants an old version", func(f forger) {
		f.editStock("GET devices", replace(`("name":"home-3".*?"held":\{"version":)\d+`, `${1}2`))
	}},
	{26, "a home is paid a joule", func(f forger) { f.editCells(4, "energy_j", "1", having("delivered")) }},
	{27, "a recovered revision has other records", func(f forger) {
		for _, c := range f.stock("GET events/*/statements/*/records.csv") {
			if f.generation(c) == 2 && c.part(1) == "1" {
				f.copies[c].File = "other"
			}
		}
	}},
	{63, "the replaced node runs on", func(f forger) { f.exitWith(removedNodeStarts, -1) }},
	{63, "a new node takes no seat", func(f forger) { f.edit("GET cluster", replace(`"can_lose":2`, `"can_lose":1`)) }},
	{64, "recovering fails", func(f forger) { f.exitWith(recovers, 2) }},
	{64, "a report is not sent again", func(f forger) { f.edit("GET devices/*/activations", without(firstOf)) }},
	{64, "a home gets no plan", func(f forger) {
		f.editStock("GET devices", replace(`("name":"home-3".*?"lease_left_s":)[\d.]+`, `${1}0`))
	}},
	{64, "an event is not recovered", func(f forger) { f.edit("GET events", without(firstOf)) }},
	{79, "a dead agent's battery goes on", func(f forger) { f.drawAt(f.ran(killsAgents)[0].Start, never, -100) }},
	{85, "a guide's command fails", func(f forger) { f.exitWith(followsGuide, 2) }},
	{91, "the revoked home is back", func(f forger) { f.editStock("GET devices", replace(`"state":"revoked"`, `"state":"lapsed"`)) }},
	{124, "a stranger's test is taken", func(f forger) { f.answer(http.StatusNoContent, refusedFor(mustRefuse)) }},
	{124, "a product outside the envelope is sold", func(f forger) { f.exitWith(sellsUnsigned, 0) }},
	{124, "the test outlasts the real dip", func(f forger) { f.drawAt(f.ran(playsDip)[0].End+3*second, f.ran(playsDip)[1].Start, -100) }},
	{124, "the test is paid for", func(f forger) { f.editCells(0, "energy_j", "45000", having("delivered")) }},
	{124, "the test makes an event", func(f forger) { f.edit("GET events", replace(`^\[`, `[{"id":99999,"start":"2100-01-01T00:00:00Z"},`)) }},
	{134, "a lost bid undoes a sale", func(f forger) { f.edit("GET contract", replace(`"home":11000`, `"home":0`)) }},
	{135, "the raised rating counts", func(f forger) { f.editCells(1, "energy_j", "9000", having(homeName(smallHome))) }},
	{136, "a half hour is at revision 2 again", func(f forger) { f.edit("GET availability", replace(`"revision":\d{3,}`, `"revision":2`)) }},
	{136, "the home that was enrolled again has no record", func(f forger) { f.editCells(3, "name", "other", having(homeName(lateHome))) }},
	{145, "six batteries are sold for half an hour", func(f forger) { f.exitWith(sellsUnfit, 0) }},
	{146, "a revision that pays a disowned home closes", func(f forger) { f.answer(http.StatusOK, refusedFor(closesStale)) }},
	{146, "no revision closes by its name", func(f forger) {
		f.answer(http.StatusConflict, func(c *Call) bool { return c.Tag == closesSound && c.ok() })
	}},
	{147, "a revocation is replayed under another date", func(f forger) { f.editStock("GET devices", replace(`"revoked":"20`, `"revoked":"21`)) }},
}
