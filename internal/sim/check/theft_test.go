package check

import (
	"time"

	"prearm/internal/sim/history"
	"prearm/protocol/plan"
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
	s.run.Sustain = 3 * time.Second
	s.run.Theft = &history.Theft{ShutOut: at(30), Replies: []history.ForgedReply{{Device: uint64(h.ID), Request: 1, Version: 10}}}
	h.move("restored", restored)
}

var thefts = []doctoring{
	{"a thief's plan outlasts the contract's sustain time", "", "", func(s *story, h *home) { sustainedByAThief(s, h, 65) }},
	{"but not the time for restoring after the release", "owner", "handed back", func(s *story, h *home) { sustainedByAThief(s, h, 65.5) }},
	{"and it excuses no other home", "owner", "handed back", func(s *story, h *home) {
		sustainedByAThief(s, h, 20)
		s.homes[1].move("restored", 62)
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
