package main

import "testing"

// One home sends a tally of 60 s, and then the same with 120 s. Each is saved a second later.
func TestForgedTallies(t *testing.T) {
	const route, shown = "GET continuous/records", `{"device": "0a", "from": "2030-01-31T12:15:00Z", "status": "reported", "length_s": 120, "up_w": 40}`
	honest := func() *record {
		r := madeUp()
		r.homes["0a"].tallies = []tally{{1, after(0), 60, after(60), after(61)}, {1, after(0), 120, after(120), after(121)}}
		r.answered(130, 0, "continuous/records?region=north&at=2030-01-31T12:15:00Z", "["+shown+"]")
		return r
	}
	doubled, lacking := breach{156, "a quarter-hour's record is doubled, or a stranger's"}, breach{156, "a record lacks a tally that was saved"}
	unplaced := swap(route, 0, "reported", "unplaced", "120", "0")
	tryForged(t, honest, (*judge).tallies, []forged{
		{"its record is doubled", doubled, swap(route, 0, shown, shown+","+shown)},
		{"a stranger has one", doubled, swap(route, 0, "0a", "0c")},
		{"it is of another quarter-hour", doubled, swap(route, 0, "12:15", "12:30")},
		{"it has none", lacking, swap(route, 0, shown, "")},
		{"it has only the first form", lacking, swap(route, 0, "120", "60")},
		{"before the second was saved", breach{}, func(r *record) { swap(route, 0, "120", "60")(r); r.calls[0].Start = after(120.5) }},
		{"both are added up", breach{156, "a record has more than was tallied"}, swap(route, 0, "120", "180")},
		{"it is over the rating", breach{156, "a quarter-hour's record is over the home's rating"}, swap(route, 0, "40", "5001")},
		{"it is unplaced", lacking, unplaced},
		{"just after a node's restart", breach{}, func(r *record) {
			unplaced(r)
			r.run.Faults = []fault{{Do: "kill", From: after(125), Until: after(126), Nodes: []int{1}}}
		}},
	})
}

func TestForgedAnswersAboutFCRN(t *testing.T) {
	honest := func() *record {
		r := madeUp()
		r.run.Continuous.Sales = []runSale{{50 * second, 120 * second, []int64{100000}}}
		r.answered(100, 0, "continuous", `{"regions": [{"name": "north", "armed_w": 105000}]}`)
		r.answered(143, 0, "capacity", `{"continuous": {"regions": [{"name": "north", "armed_w": 2000}]}}`)
		return r
	}
	over := breach{157, "more FCR-N is armed than its limit"}
	tryForged(t, honest, (*judge).continuousArmed, []forged{
		{"a watt more is armed", over, swap("GET continuous", 0, "105000", "105001")},
		{"some is before the sale", over, func(r *record) { r.calls[1].Start, r.calls[1].End = after(48), after(49) }},
		{"or a lease after it", over, func(r *record) { r.calls[1].Start, r.calls[1].End = after(144), after(145) }},
		{"it is never filled", breach{157, "a sale of FCR-N was never armed"}, swap("GET continuous", 0, "105000", "96999")},
	})
}
