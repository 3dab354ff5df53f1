package roster

import (
	"errors"
	"strings"
	"testing"

	"prearm/internal/core/logbook"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

func applicant(name string) Applicant {
	return Applicant{ID: checkin.Place(name, []checkin.ShardID{1}), Name: name, Kind: checkin.Battery, Rating: 3000}
}

func TestARosterAsOfAnEntryHasNoLaterMemberOrRaise(t *testing.T) {
	var r Roster
	var log logbook.Book
	r.Add(Member{Applicant: applicant("home"), Index: 10})
	log.Index = 20
	r.Raise(0, 5000, &log)
	if early := r.AsOf(Cut{Through: 9}, &log); len(early) != 0 {
		t.Errorf("before it was enrolled, the members are %+v", early)
	}
	for through, want := range map[uint64]unit.Watts{10: 3000, 19: 3000, 20: 5000} {
		if m := r.AsOf(Cut{Through: through}, &log)[0]; m.Rating != want {
			t.Errorf("as of entry %d it is rated %d W", through, m.Rating)
		}
	}
}

func TestAMemberMayApplyAgainOnlyAsItWas(t *testing.T) {
	var r Roster
	r.Add(Member{Applicant: applicant("home")})
	r.Add(Member{Applicant: applicant("gone"), Revoked: 1})
	terms, rekeyed, rerated := Terms{Shard: 1, Rated: r.Member}, applicant("home"), applicant("home")
	rekeyed.PublicKey[0], rerated.Rating = 1, 9000
	if err := r.Vet([]Applicant{applicant("home"), applicant("new")}, terms); err != nil {
		t.Error(err)
	}
	for why, a := range map[string]Applicant{"another key": rekeyed, "of 3000 W": rerated, "was revoked": applicant("gone")} {
		if err := r.Vet([]Applicant{applicant("new"), a}, terms); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), why) {
			t.Errorf("the refusal should say %q: %v", why, err)
		}
	}
}

func TestEveryPositionIsFoundAsTheTableGrows(t *testing.T) {
	const devices = 1000
	var p Positions
	for i := range devices {
		p.Add(checkin.DeviceID(i)<<20, i)
	}
	for i := range 2 * devices {
		if position, ok := p.Find(checkin.DeviceID(i) << 20); ok != (i < devices) || ok && position != i {
			t.Fatalf("device %d is found at %d: %v", i, position, ok)
		}
	}
}
