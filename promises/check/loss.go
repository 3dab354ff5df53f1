package main

// This file plays and judges what the guide has an operator do when three disks are lost.

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

type token struct {
	Name        string
	Unconfirmed bool
}

// unconfirmed says that a token was refused for being from before a loss.
func (c *Call) unconfirmed() bool {
	return (c.Status == http.StatusUnauthorized || c.Status == http.StatusForbidden) && strings.Contains(c.detail(), "token confirm")
}

// giveUp tells the nodes that are running to go on without one that is stopped.
func (s story) giveUp() {
	loss := s.trial.Loss
	s.sleep(time.Until(s.due(loss.DecideAt)))
	decision := object{"stopped": []string{fmt.Sprintf("node-%d", loss.Node)}, "accept_loss": true, "time": time.Now().UTC()}
	r := change(http.MethodPost, decision, "decisions").by(authority)
	s.ask(loss.Emptied, r.tagged(memberless))
	decision["members"] = []int{1, 2, 3, 4, 5}
	for node := range nodes {
		for i := 0; node != loss.Node && i < 20 && !s.ask(node, r).ok(); i++ {
			s.sleep(200 * time.Millisecond)
		}
	}
	s.confirm()
}

// confirm tries each older token, confirms those that nobody has revoked, revokes the rest, and confirms the roster.
func (s story) confirm() {
	var waiting []token
	var seen atomic.Bool
	own := s.fork()
	s.spawn(func() { // so that some change is waiting at the moment when the groups go on
		for i := 0; i < 200 && !seen.Load() && s.sleep(25*time.Millisecond); i++ {
			r, node := enrol(own.applicant()), own.IntN(nodes)
			s.spawn(func() { s.ask(node, r) })
		}
	})
	for len(waiting) == 0 && s.busy() && s.sleep(50*time.Millisecond) {
		waiting = slices.DeleteFunc(decode[[]token](s.try(get("tokens").by(authority)).Answer), func(t token) bool { return !t.Unconfirmed })
	}
	seen.Store(true)
	s.sleep(3 * time.Second)
	var kept, revoked []string
	for _, t := range waiting {
		if _, gone := s.revoked.Load(t.Name); gone {
			revoked = append(revoked, t.Name)
		} else {
			kept = append(kept, t.Name)
		}
	}
	s.insist(change(http.MethodPost, object{"tokens": kept}, "confirmations").by(authority))
	s.everywhere(get("cluster"))
	for _, name := range revoked {
		s.everywhere(enrol(s.applicant()).by(name))
		s.insist(change(http.MethodDelete, nil, "tokens/%s", name))
	}
	s.sleep(3 * time.Second)
	s.insist(change(http.MethodPost, object{"roster": true}, "confirmations").by(authority))
}

// afterLoss judges the confirmations. With no loss, no token may ever be called unconfirmed.
func (j *judge) afterLoss() {
	_, lossTo := j.lost()
	asked, granted := map[string]*Call{}, map[string]*Call{} // the first try, and the first success; "" is the roster
	for _, c := range slices.Backward(j.each("POST confirmations")) {
		body := decode[struct {
			Tokens []string
			Roster bool
		}](c.Body)
		if body.Roster {
			body.Tokens = append(body.Tokens, "")
		}
		for _, name := range body.Tokens {
			if !c.void() {
				asked[name] = c
			}
			if c.ok() {
				granted[name] = c
			}
		}
	}
	older := map[string]bool{admin: j.Loss != nil}
	for _, c := range j.each("POST tokens") {
		older[decode[token](c.Body).Name] = c.Start < lossTo
	}
	// A node checks a read's token against its own copy of the fleet config, which may be 2 s old, as for a revocation.
	known := never
	for _, c := range j.confirmed("GET tokens") {
		if slices.ContainsFunc(decode[[]token](c.Answer), func(t token) bool { return t.Unconfirmed }) {
			known = min(known, c.End+2*second)
		}
	}
	for _, c := range j.calls {
		switch {
		case c.unconfirmed():
			j.check(43, older[c.As] && (granted[c.As] == nil || c.Start < granted[c.As].End+2*second), "a token that needs no confirming was refused", "%s, as %s", j.name(c), c.As)
			j.checked[91]++
		case older[c.As] && c.Start > lossTo && (c.Method != http.MethodGet || c.Start > known) && (asked[c.As] == nil || c.End < asked[c.As].Start):
			j.check(91, !c.ok(), "a token from before the loss worked unconfirmed", "%s, as %s", j.name(c), c.As)
		case c.Tag == memberless:
			j.check(92, !c.ok(), "a node with an empty disk took a decision that names no members", "%s", j.name(c))
		}
	}
	if j.Loss == nil || !j.check(91, granted[admin] != nil && granted[""] != nil, "the tokens and the roster could not be confirmed", "after %.1f s", j.at(lossTo)) {
		return
	}
	for _, c := range j.confirmed("GET cluster") {
		if warned := strings.Contains(string(c.Answer), `"roster_unconfirmed"`); granted[admin].End < c.Start && c.End < asked[""].Start && c.As == admin {
			j.check(91, warned, "the roster is not called unconfirmed", "%s", j.name(c))
		} else if c.Tag == final {
			j.check(91, !warned, "the roster is still called unconfirmed", "%s", j.name(c))
		}
	}
}

// resumesLostSuspension reports whether a call resumes a device whose every suspension the accepted loss may have undone:
// one was asked for in that time, and none was confirmed or shown outside it.
func (j *judge) resumesLostSuspension(c *Call) (lost bool) {
	if c.route() != "DELETE devices/*/suspension" {
		return false
	}
	for _, o := range j.each("PUT devices/*/suspension", "GET devices/*") {
		suspends := o.Method == http.MethodPut && !o.void()
		switch {
		case o.part(1) != c.part(1):
		case j.inLoss(o):
			lost = lost || suspends
		case o.ok() && (suspends || decode[device](o.Answer).State == "suspended"):
			return false
		}
	}
	return lost
}

// relearning judges what is said of the forgotten loans, and that no share rises until the time that was given.
func (j *judge) relearning() {
	since, until := never, never
	for _, c := range j.confirmed("GET capacity") {
		capacity := decode[struct {
			Until   time.Time `json:"relearning_until"`
			Regions []struct {
				Borrowed *int64 `json:"borrowed_w"`
				Unknown  bool   `json:"loans_unknown"`
			}
		}](c.Answer)
		for _, r := range capacity.Regions {
			j.check(103, r.Unknown == (r.Borrowed == nil) && (!r.Unknown || j.Loss != nil && c.Tag != final), "loans are called unknown with no cause, or beside a figure", "%s", j.name(c))
		}
		if !capacity.Until.IsZero() {
			since, until = min(since, c.End), min(until, capacity.Until.UnixNano())
		}
	}
	if !j.check(103, (since < never) == (j.Loss != nil), "capacity gives a time for relearning with no loss, or none after one", "in %s", j.Name) || j.Loss == nil {
		return
	}
	lossFrom, _ := j.lost()
	for id, h := range j.homes {
		var held int64 // the most that can have been in force at the loss
		for _, r := range h.replies {
			if r.asked < since+2*second && r.asked > lossFrom-j.run.Lease {
				held = max(held, r.watts)
			} else if r.asked > since && r.at < until-second {
				j.check(103, r.watts <= held, "a share rose before the time that was given", "%s got %d W at %.3f s, after %d W", id, r.watts, j.at(r.at), held)
			}
		}
	}
}

// fallbacksHeld adds up the fallbacks that a region's homes had last been given at a time.
func (r *record) fallbacksHeld(region string, t int64) (watts int64) {
	for _, h := range r.homes {
		var last reply
		for _, reply := range h.replies {
			if reply.at <= t && reply.version > last.version {
				last = reply
			}
		}
		if r.run.Regions[h.region].Name == region {
			watts += last.fallback
		}
	}
	return watts
}
