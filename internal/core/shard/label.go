package shard

import (
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A label is all the text that a shard keeps of one device. The rest of its state has no pointers, so the
// garbage collector reads none of it, and a node can afford to collect often: see journal/node-memory.md.
type label struct {
	name, program string
	tags          string // with spaces between them
}

// A membership is a [Member] as the roster keeps it, without its name.
type membership struct {
	ID                                 checkin.DeviceID
	Kind                               checkin.Kind
	Rating                             unit.Watts
	PublicKey                          checkin.PublicKey
	Revoked, Enrolled                  unit.UTC
	Fallback                           plan.Curve
	Index, RevokedIndex, DisownedIndex uint64
	Earliest                           checkin.Moment
}

func membershipOf(m *Member) membership {
	return membership{
		ID: m.ID, Kind: m.Kind, Rating: m.Rating, PublicKey: m.PublicKey, Fallback: m.Fallback, Enrolled: m.Enrolled, Revoked: m.Revoked,
		Index: m.Index, RevokedIndex: m.RevokedIndex, DisownedIndex: m.DisownedIndex, Earliest: m.Earliest,
	}
}

func (r *roster) member(position int) Member {
	m := &r.members[position]
	return Member{
		Applicant: Applicant{ID: m.ID, Name: r.labels[position].name, Kind: m.Kind, Rating: m.Rating, PublicKey: m.PublicKey},
		Fallback:  m.Fallback, Enrolled: m.Enrolled, Revoked: m.Revoked,
		Index: m.Index, RevokedIndex: m.RevokedIndex, DisownedIndex: m.DisownedIndex, Earliest: m.Earliest,
	}
}
