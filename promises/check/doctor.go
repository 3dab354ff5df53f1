package main

// This file shows that the judge can fail. It forges the operators' record in one way at a time, and expects a new breach.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// A forger edits a copy of the record. It finds what to edit through the judge of the true one.
type forger struct {
	*judge
	copies map[*Call]*Call
	files  map[string][]byte
	forged *record
}

// edit changes the last confirmed call of a route that the change has any effect on.
func (f forger) edit(route string, change func(*Call)) {
	for _, c := range slices.Backward(f.confirmed(route)) {
		forged := f.copies[c]
		if change(forged); !bytes.Equal(forged.Answer, c.Answer) || forged.Status != c.Status || forged.File != c.File || forged.As != c.As {
			return
		}
	}
}

func replace(pattern, with string) func(*Call) {
	return func(c *Call) {
		if at := regexp.MustCompile(pattern).FindSubmatchIndex(c.Answer); at != nil {
			c.Answer = slices.Concat(c.Answer[:at[0]], regexp.MustCompile(pattern).Expand(nil, []byte(with), c.Answer, at), c.Answer[at[1]:])
		}
	}
}

func tenfold(field string) func(*Call) {
	return func(c *Call) {
		c.Answer = regexp.MustCompile(`"`+field+`":[1-9]\d*`).ReplaceAll(c.Answer, []byte("${0}0"))
	}
}

func without(i func(list []json.RawMessage) int) func(*Call) {
	return func(c *Call) {
		if list := decode[[]json.RawMessage](c.Answer); len(list) > 0 && i(list) >= 0 {
			c.Answer, _ = json.Marshal(slices.Delete(list, i(list), i(list)+1))
		}
	}
}

// editFiles changes the first record in every download.
func (f forger) editFiles(change func(lines []string) []string) {
	for hash, text := range f.files {
		if lines := strings.SplitAfter(string(text), "\n"); len(lines) > 3 {
			f.files[hash] = []byte(strings.Join(change(lines), ""))
		}
	}
}

func (f forger) refuse(route string) {
	for _, c := range f.confirmed(route)[:8] {
		f.copies[c].Status, f.copies[c].Answer = http.StatusConflict, []byte(`{"detail": "no"}`)
	}
}

// answer gives another status to the first call that is picked.
func (f forger) answer(status int, pick func(*Call) bool) {
	if i := slices.IndexFunc(f.calls, pick); i >= 0 {
		f.copies[f.calls[i]].Status = status
	}
}

func refusedFor(tag string) func(*Call) bool {
	return func(c *Call) bool { return c.Tag == tag && c.refused() }
}

// showAfter has a device's state read otherwise just after each call with that tag.
func (f forger) showAfter(tag, state string) {
	for _, c := range f.each("PUT devices/*/suspension", "DELETE devices/*/suspension") {
		for _, read := range f.routes["GET devices/*"] {
			if c.Tag == tag && c.End < read.Start && read.Start < c.End+second/10 && read.part(1) == c.part(1) {
				replace(`"state":"\w+"`, `"state":"`+state+`"`)(f.copies[read])
			}
		}
	}
}

// shortenAudit takes the last entry off the end of a log, after another read has shown it. Until then, a log without it may be true.
func (f forger) shortenAudit() {
	ends := map[*Call]int{}
	for _, c := range f.confirmed("GET audit") {
		if page := decode[[]auditEntry](c.Answer); len(page) > 0 && !fullPage(page) {
			ends[c] = page[len(page)-1].Number
		}
	}
	for _, c := range slices.Backward(f.confirmed("GET audit")) {
		for other, number := range ends {
			if other.End < c.Start && number == ends[c] {
				without(func(page []json.RawMessage) int { return len(page) - 1 })(f.copies[c])
				return
			}
		}
	}
}

type forgery struct {
	promise int
	name    string
	forge   func(forger)
}

// lossForgeries are for the trial givenup.
var lossForgeries = []forgery{
	{0, "untouched", func(forger) {}},
	{91, "an unconfirmed token enrols", func(f forger) {
		f.answer(http.StatusOK, func(c *Call) bool { return c.unconfirmed() && c.route() == "POST devices" })
	}},
	{91, "an unconfirmed token goes on reading", func(f forger) {
		confirmed := f.each("POST confirmations")[0].Start
		f.answer(http.StatusOK, func(c *Call) bool {
			return c.unconfirmed() && c.Method == http.MethodGet && c.Start > confirmed-second/2
		})
	}},
	{91, "the roster is not called unconfirmed", func(f forger) {
		for _, c := range f.confirmed("GET cluster") {
			replace("roster_unconfirmed", "other")(f.copies[c])
		}
	}},
	{43, "a confirmed token is still refused", func(f forger) { f.edit("GET cluster", refuseAsUnconfirmed) }},
	{103, "unknown loans have a figure", func(f forger) {
		f.edit("GET capacity", func(c *Call) {
			c.Answer = bytes.ReplaceAll(c.Answer, []byte(`"borrowed_w":null`), []byte(`"borrowed_w":0`))
		})
	}},
	{103, "shares rise before the time that was given", func(f forger) {
		for _, c := range f.confirmed("GET capacity") {
			replace(`"relearning_until":"20`, `"relearning_until":"21`)(f.copies[c])
		}
	}},
	{14, "the homes hold fallbacks of a quarter of the share while the cluster relearns them", func(f forger) {
		f.editHomes(func(h *home) {
			for i := range h.replies {
				h.replies[i].fallback = 170
			}
		})
	}},
	{92, "a decision with no members is taken", func(f forger) { f.answer(http.StatusOK, refusedFor(memberless)) }},
}

func refuseAsUnconfirmed(c *Call) {
	c.Status, c.Answer = http.StatusUnauthorized, []byte(`{"detail": "run prearm token confirm"}`)
}

// upgradeForgeries are for the trial bridge.
var upgradeForgeries = []forgery{
	{0, "untouched", func(forger) {}},
	{27, "every revision's totals change in the switch", func(f forger) {
		for _, c := range f.calls {
			if c.Start > f.switchedAt-10*second {
				f.copies[c].Answer = bytes.ReplaceAll(c.Answer, []byte(`"peak_w":`), []byte(`"peak_w":1,"was_w":`))
			}
		}
	}},
	{62, "the nodes stay on the bridge", func(f forger) {
		for _, c := range f.calls {
			if c.Tag == probe {
				f.copies[c].Status = 0
			}
		}
	}},
}

// forgeries are for the trial disks.
var forgeries = []forgery{
	{0, "untouched", func(forger) {}},
	{38, "one node has lost an enrolment", func(f forger) { f.edit("GET devices", replace(`"name":"op-`, `"name":"lost-`)) }},
	{39, "one key has two devices", func(f forger) {
		key := applicants(f.confirmed("POST devices")[0])[0].Key
		f.edit("POST devices", replace(`"public_key":"\w+"`, `"public_key":"`+key+`"`))
	}},
	{40, "a revoked device is live again", func(f forger) { f.edit("GET devices", replace(`"state":"revoked"`, `"state":"new"`)) }},
	{41, "a suspension is gone", func(f forger) { f.edit("GET suspects", replace(`"state":"suspended"`, `"state":"new"`)) }},
	{42, "a booked block is gone", func(f forger) { f.edit("GET contract", replace(`"from":"20`, `"from":"21`)) }},
	{43, "a revoked token is back", func(f forger) {
		f.edit("GET tokens", replace(`^\[`, fmt.Sprintf(`[{"name":%q},`, f.confirmed("DELETE tokens/*")[0].part(1))))
	}},
	{44, "a read just after a revocation is old", func(f forger) { f.edit("GET devices/*", replace(`"state":"revoked"`, `"state":"new"`)) }},
	{44, "the audit log is one entry behind", forger.shortenAudit},
	{45, "refused blocks were booked", func(f forger) { f.refuse("PUT contract") }},
	{47, "a change is audited under another name", func(f forger) { f.copies[f.confirmed("POST tokens")[0]].As = "another" }},
	{47, "a resumption is audited under another name", func(f forger) { f.copies[f.confirmed("DELETE devices/*/suspension")[0]].As = "another" }},
	{48, "an audit entry is rewritten everywhere", func(f forger) {
		for _, c := range f.confirmed("GET audit") {
			replace(`("number":3,"time":"[^"]+","actor":")`, "${1}x")(f.copies[c])
		}
	}},
	{48, "one node's audit log has a gap", func(f forger) { f.edit("GET audit", without(func([]json.RawMessage) int { return 1 })) }},
	{35, "an imported dip is gone", func(f forger) { f.edit("GET events", without(func([]json.RawMessage) int { return 0 })) }},
	{28, "a closed statement is open", func(f forger) { f.edit("GET events", replace(`"state":"closed"`, `"state":"provisional"`)) }},
	{27, "a revision's totals change", func(f forger) { f.edit("GET events/*/statements", replace(`"peak_w":`, `"peak_w":1`)) }},
	{27, "one node gives other records", func(f forger) { f.edit("GET events/*/statements/*/records.csv", func(c *Call) { c.File = "other" }) }},
	{23, "a record is doubled", func(f forger) { f.editFiles(func(l []string) []string { l[2] = l[1]; return l }) }},
	{34, "a download is cut short", func(f forger) { f.editFiles(func(l []string) []string { return l[:len(l)-2] }) }},
	{33, "an exclusion is gone", func(f forger) { f.edit("GET events/*/exclusions", without(func([]json.RawMessage) int { return 0 })) }},
	{21, "a saved report is not listed", func(f forger) { f.edit("GET devices/*/activations", without(func([]json.RawMessage) int { return 0 })) }},
	{139, "homes whose reports are all saved are called unproved", func(f forger) {
		f.edit("GET devices", func(c *Call) {
			c.Answer = bytes.ReplaceAll(c.Answer, []byte(`"state":"armed"`), []byte(`"state":"armed","reports_unproved":true`))
		})
	}},
	{36, "availability falls", func(f forger) { f.edit("GET availability", replace(`"armed_mean_w":[1-9]\d*`, `"armed_mean_w":1`)) }},
	{9, "the fleet's capacity is not its regions'", func(f forger) { f.edit("GET capacity", replace(`"armed_w":`, `"armed_w":1`)) }},
	{50, "an internal error", func(f forger) { f.edit("GET cluster", func(c *Call) { c.Status = http.StatusInternalServerError }) }},
	{65, "a stranger is let in", func(f forger) {
		f.copies[f.calls[slices.IndexFunc(f.calls, func(c *Call) bool { return c.As == "stranger" })]].Status = http.StatusOK
	}},
	{43, "a token is called unconfirmed with no loss", func(f forger) { f.edit("GET cluster", refuseAsUnconfirmed) }},
	{49, "a node that has caught up refuses a token", func(f forger) {
		f.answer(http.StatusServiceUnavailable, func(c *Call) bool { return c.Tag == final && c.Path == "cluster" })
	}},
	{87, "a change with no turn is confirmed", func(f forger) { f.answer(http.StatusNoContent, refusedFor(turnless)) }},
	{87, "an enrolment needs a turn", func(f forger) { f.copies[f.confirmed("POST devices")[0]].Status = http.StatusPreconditionRequired }},
	{88, "an overtaken change is confirmed", func(f forger) { f.answer(http.StatusNoContent, refusedFor(overtaken)) }},
	{44, "an overtaken change is refused, but takes effect", func(f forger) { f.showAfter(overtaken, "new") }},
	{44, "a repeat undoes a later change", func(f forger) { f.showAfter(repeated, "suspended") }},
	{93, "two revisions have one name", func(f forger) {
		name := decode[statement](f.confirmed("POST events/*/statements")[0].Answer).Name
		f.edit("POST events/*/statements", replace(`"name":"event-[^"]+"`, `"name":"`+name+`"`))
	}},
	{94, "a statement is closed with most records missing", func(f forger) {
		for _, c := range f.confirmed("POST events/*/statements/*/close") {
			replace(`"missing":\d+`, `"missing":5000`)(f.copies[c])
		}
	}},
	{53, "a node that restarted behind a cut gives the capacity", func(f forger) {
		f.answer(http.StatusOK, func(c *Call) bool { return c.Path == "capacity" && c.As == admin && f.restartedBehindCut(c) })
	}},
	{100, "a half hour's revision goes back", func(f forger) {
		calls := f.confirmed("GET availability")
		replace(`"revision":1`, `"revision":2,"cause":"clock"`)(f.copies[calls[len(calls)/2]])
	}},
	{100, "availability falls within a revision", func(f forger) { f.edit("GET availability", replace(`"armed_mean_w":[1-9]\d*`, `"armed_mean_w":1`)) }},
	{100, "a revision has no cause", func(f forger) { f.edit("GET availability", replace(`"revision":1`, `"revision":2`)) }},
	{101, "a suspension that was recorded last never reaches its shard", func(f forger) {
		for _, c := range f.confirmed("GET audit") {
			f.copies[c].Answer = bytes.ReplaceAll(c.Answer, []byte("resumed"), []byte("suspended"))
		}
	}},
	{102, "a token's enrolment takes effect after its revocation", func(f forger) {
		for _, c := range f.confirmed("GET devices") {
			if c.query("name") != "" {
				f.copies[c].Answer = []byte(`{}`)
			}
		}
	}},
	{104, "a home's membership is called unknown", func(f forger) {
		f.editFiles(func(l []string) []string {
			return []string{strings.Replace(strings.Join(l, ""), ",missing,", ","+membershipUnknown+",", 1)}
		})
	}},
	{105, "a proposed contract is held for good", func(f forger) { f.edit("GET capacity", replace(`^\{`, `{"code":"contract_proposed",`)) }},
	{49, "a node that has caught up keeps the capacity back", func(f forger) {
		f.answer(http.StatusServiceUnavailable, func(c *Call) bool { return c.Tag == final && c.Path == "capacity" })
	}},
	{49, "a restarted node refuses the authority", func(f forger) {
		for _, c := range f.calls {
			if c.As == authority && c.Path == "capacity" && f.restartedBehindCut(&Call{Node: c.Node, Start: c.Start}) {
				f.copies[c].Status = http.StatusServiceUnavailable
			}
		}
	}},
	{107, "the totals leave out what was assumed", func(f forger) {
		for _, c := range f.calls {
			f.copies[c].Answer = bytes.ReplaceAll(c.Answer, []byte("assumed_j"), []byte("other_j"))
		}
	}},
	{118, "a booked result is gone", func(f forger) {
		share := decode[struct{ Results []result }](f.confirmed("POST contract/results")[0].Body).Results[0].Share
		f.edit("GET contract", replace(fmt.Sprint(`"east":`, share), `"east":800000`))
	}},
	{118, "a file with a bad row is booked", func(f forger) {
		f.answer(http.StatusOK, func(c *Call) bool { return c.Path == "contract/results" && c.Tag == noEffect })
	}},
	{123, "a region's month has more energy than its hours", func(f forger) { f.edit("GET months/*", replace(`("regions":.*?"delivered_mj":[1-9]\d*)`, "${1}0")) }},
	{123, "a region is left out of the totals", func(f forger) { f.edit("GET months/*", replace(`("regions":\[)\{.*?"undecided_wh":\d+\},`, "${1}")) }},
	{123, "more is payable in a month than was held", func(f forger) { f.edit("GET months/*", replace(`("regions":.*?"payable_wh":)\w+`, "${1}99999999")) }},
	{123, "the hours and their sums have more energy than the statements", func(f forger) { f.edit("GET months/*", tenfold("delivered_mj")) }},
	{123, "more is payable than was held, in the hours and their sums", func(f forger) { f.edit("GET months/*", tenfold("payable_wh")) }},
	{123, "a sum has a figure, though one of its hours has none", func(f forger) { f.edit("GET months/*", replace(`("hours":.*?"sold_wh":)\d+`, "${1}null")) }},
	{121, "no report of the release's homes is saved", func(f forger) {
		f.editHomes(func(h *home) {
			if h.older {
				h.saved = nil
			}
		})
	}},
	{95, "the pages of strays leave one out", func(f forger) {
		for _, c := range f.confirmed("GET strays") {
			if c.query("limit") == "" {
				f.copies[c].Answer = []byte(`{"activations": [{"device": "0001000000000001", "number": 1}], "total": 1}`)
			}
		}
	}},
}

func doctor(dir string) (status int) {
	r, err := readRecord(dir)
	if err != nil {
		fmt.Println(err)
		return 2
	}
	forgeries := forgeries
	if r.Loss != nil {
		forgeries = lossForgeries
	} else if r.Upgrade != nil {
		forgeries = upgradeForgeries
	} else if r.Upkeep != nil {
		forgeries = append([]forgery{forgeries[0]}, ownForgeries["upkeep"]...)
	} else if own := ownForgeries[r.Name]; own != nil {
		forgeries = append([]forgery{forgeries[0]}, own...)
	}
	cases := func(v *verdict, promise int) (n int) {
		for b, all := range v.broken {
			if b.promise == promise || promise == 0 {
				n += len(all)
			}
		}
		return n
	}
	truth, room := judgeCalls(r), make(chan bool, 4)
	more := make([]int, len(forgeries))
	var all sync.WaitGroup
	for i, forgery := range forgeries {
		room <- true
		all.Add(1)
		go func() {
			defer all.Done()
			f, forged := forger{truth, map[*Call]*Call{}, maps.Clone(r.files), nil}, *r
			forged.calls, forged.files, forged.homes, f.forged = nil, f.files, maps.Clone(r.homes), &forged
			for _, c := range r.calls {
				own := *c
				f.copies[c], forged.calls = &own, append(forged.calls, &own)
			}
			forgery.forge(f)
			more[i] = cases(judgeCalls(&forged).verdict, forgery.promise) - cases(truth.verdict, forgery.promise)
			<-room
		}()
	}
	all.Wait()
	for i, forgery := range forgeries {
		word := "ok    "
		if (more[i] > 0) != (forgery.promise != 0) {
			word, status = "MISSED", 1
		}
		fmt.Printf("%s %s: %d more breaches of promise %d\n", word, forgery.name, more[i], forgery.promise)
	}
	return status
}
