package check

import (
	"time"

	"prearm/internal/sim/history"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// forgeFreshGrants says that a thief sent the homes' replies to their reports, and was shut out at the given time.
func (s *story) forgeFreshGrants(homes []*home, shutOut float64) {
	s.run.Theft = &history.Theft{ShutOut: at(shutOut)}
	for _, h := range homes {
		s.run.Theft.Replies = append(s.run.Theft.Replies, history.ForgedReply{Device: uint64(h.ID), Request: 3, Version: 20})
	}
}

// forgeRequests says that a thief spoke in the homes' names at one time, and was shut out at another.
func (s *story) forgeRequests(homes []*home, spoke, shutOut float64) {
	s.run.Theft = &history.Theft{ShutOut: at(shutOut)}
	for _, h := range homes {
		s.run.Theft.Requests = append(s.run.Theft.Requests, history.ForgedRequest{Device: uint64(h.ID), At: at(spoke)})
	}
}

// overGrant gives ten homes twice their share, which brings the plans to 110% of the contract.
func (s *story) overGrant() (homes []*home) {
	homes = s.homes[90:]
	for _, h := range homes {
		h.rearm(plan.Curve{Watts: 2000})
	}
	return homes
}

// sustainedByAThief has a home answer the dip on a plan that a thief granted, where the contract's sustain time is 3 s.
func sustainedByAThief(s *story, h *home, restored float64) {
	s.run.Duration, s.run.Sustain = 110*time.Second, 3*time.Second
	s.run.Theft = &history.Theft{ShutOut: at(30), Replies: []history.ForgedReply{{Device: uint64(h.ID), Request: 1, Version: 10}}}
	h.move("restored", restored)
}

// grantedBehindAFallback has ten homes go on with their responses of 1 kW through a second dip, in which their fallbacks
// ask for less. Their room goes to a thief's plans. The thief is shut out, and the cluster then grants a share to one whose fallback is a line.
func grantedBehindAFallback(s *story, share unit.Watts) *home {
	late := fallbacksTakeOver(s, plan.Curve{Watts: 999, Level: 5})
	s.run.Theft = &history.Theft{ShutOut: at(64)}
	for _, h := range s.homes[:10] {
		s.run.Theft.Replies = append(s.run.Theft.Replies, history.ForgedReply{Device: uint64(h.ID), Request: 5, Version: 30})
	}
	h, line, curve := late[0], plan.Curve{Watts: 1000, Shape: plan.Line}, plan.Curve{Watts: share}
	h.Fallback, h.Envelope.Fallback, h.facts["began 2"] = line, line.Watts, began(61.1, 0, line)
	h.facts["asks again"], h.facts["last grant"] = sent(70, 6, 20), got(70.1, granting(6, 30, curve, 120))
	h.facts["last plan"] = holds(70.101, 30, curve)
	for _, h := range late {
		h.move("restored 2", 71)
	}
	return h
}

var thefts = []doctoring{
	{"a thief's plan outlasts the contract's sustain time", "", "", func(s *story, h *home) { sustainedByAThief(s, h, 95) }},
	{"but not the time for restoring after the release", "owner", "handed back", func(s *story, h *home) { sustainedByAThief(s, h, 95.5) }},
	{"and it excuses no other home", "owner", "handed back", func(s *story, h *home) {
		sustainedByAThief(s, h, 20)
		s.homes[1].move("restored", 92)
	}},
	{"a thief grants too much", "", "", func(s *story, _ *home) { s.forgeFreshGrants(s.overGrant(), 30) }},
	{"the cluster grants too much while there is a thief", "overshoot", "the plans in force", func(s *story, _ *home) {
		s.forgeFreshGrants(s.overGrant()[:1], 30)
	}},
	{"a thief gives up plans in the homes' names", "", "", func(s *story, _ *home) { s.forgeRequests(s.overGrant(), 19, 30) }},
	{"but not those that are granted long after it spoke", "overshoot", "the plans in force", func(s *story, _ *home) {
		s.forgeRequests(s.overGrant(), 17, 30)
	}},
	{"nor any once it is shut out", "overshoot", "", func(s *story, _ *home) { s.forgeRequests(s.overGrant(), 19, 18) }},
	{"the cluster raises a share before it knows of the thief", "", "", func(s *story, h *home) {
		s.forgeFreshGrants(s.overGrant(), 30)
		h.rearm(plan.Curve{Watts: 1100})
	}},
	{"the cluster raises a share beside a known thief's plans", "overshoot", "raised the share", func(s *story, h *home) {
		s.forgeFreshGrants(s.overGrant(), 19)
		h.rearm(plan.Curve{Watts: 1100})
	}},
	{"it grants what a home is still giving from an earlier dip", "", "", func(s *story, _ *home) { grantedBehindAFallback(s, 1000) }},
	{"or more than that", "overshoot", "raised the share", func(s *story, _ *home) { grantedBehindAFallback(s, 1001) }},
	{"or when the home gives only what its fallback asks", "overshoot", "raised the share", func(s *story, _ *home) {
		grantedBehindAFallback(s, 667).facts["slot"] = power(69.5, 667)
	}},
	{"a thief says that a report is saved too soon", "", "", func(s *story, _ *home) {
		s.forgeFreshGrants(s.homes, 30)
		s.lateSyncs[0] = 0.3
	}},
	{"the cluster says so while there is a thief", "saved", "", func(s *story, _ *home) {
		s.forgeFreshGrants(s.homes[1:], 30)
		s.lateSyncs[0] = 0.3
	}},
	{"a thief's grant arrives twice", "", "", func(s *story, h *home) {
		s.run.Theft = &history.Theft{ShutOut: at(30), Replies: []history.ForgedReply{{Device: uint64(h.ID), Request: 1, Version: 10}}}
		h.facts["copy"] = got(-4.85, granting(1, 10, kilowatt, 120))
	}},
}
