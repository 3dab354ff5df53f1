package checkin

import (
	"bytes"
	"testing"
	"time"

	"prearm/protocol/wire"
)

var someNotes = Notes{Given: true, Unsettled: true, Assumed: 4000, Unmeasured: time.Second, WayBack: 40 * time.Second, WayBackPower: 3000}

// A cluster that does not know of notes must find the rest of the request as it always was.
func TestNotesTravelInAnOptionOfTheirOwn(t *testing.T) {
	q := Request{Number: 1, Reports: []Report{{Number: 1}, {Number: 2}}}
	plain := q.Append(nil)
	q.Reports[1].Notes = someNotes
	option := []byte{8, 11, 0, 31, 0xa0, 0x1f, 0xe8, 0x07, 0xc0, 0xb8, 0x02, 0xb8, 0x17, 0}
	body := q.Append(nil)
	if want := append(bytes.Clone(plain[:len(plain)-1]), option...); !bytes.Equal(body, want) {
		t.Fatalf("got % x, want % x", body, want)
	}
	var got Request
	if err := got.Decode(body); err != nil || got.Reports[0].Notes.Given || got.Reports[1].Notes != someNotes {
		t.Errorf("decoded as %+v: %v", got.Reports, err)
	}
	if err := got.Decode(plain); err != nil || got.Reports[1].Notes != (Notes{}) {
		t.Errorf("without the option, decoded as %+v: %v", got.Reports, err)
	}
}

func TestAStoredReportKeepsItsNotesOrItsLackOfThem(t *testing.T) {
	var got Report
	for _, notes := range []Notes{someNotes, {Given: true}, {}} {
		r := wire.NewReader((&Report{Number: 1, Notes: notes}).Append(nil))
		if got.Read(&r); r.End() != nil || got.Notes != notes {
			t.Errorf("%+v are read as %+v", notes, got.Notes)
		}
	}
}

// A cluster that knows only the first notes must find those as they always were.
func TestFurtherNotesTravelInAnotherOptionAndAreStored(t *testing.T) {
	q := Request{Number: 1, Reports: []Report{{Number: 1}, {Number: 2, Notes: someNotes}}}
	plain, notes := q.Append(nil), &q.Reports[1].Notes
	notes.Rebased, notes.Other = true, 4000
	body := q.Append(nil)
	if want := append(bytes.Clone(plain[:len(plain)-1]), 9, 4, 0, 3, 0xa0, 0x1f, 0); !bytes.Equal(body, want) {
		t.Fatalf("got % x, want % x", body, want)
	}
	var got Request
	if err := got.Decode(body); err != nil || got.Reports[1].Notes != *notes {
		t.Errorf("decoded as %+v: %v", got.Reports, err)
	}
	var stored Report
	r := wire.NewReader(q.Reports[1].Append(nil))
	if stored.Read(&r); r.End() != nil || stored.Notes != *notes {
		t.Errorf("stored as %+v", stored.Notes)
	}
}

// A cluster that knows only the further notes skips what follows them in their option.
func TestBaselineNotesFollowAllFurtherNotesAndAreStored(t *testing.T) {
	q := Request{Number: 1, Reports: []Report{{Number: 1, Notes: someNotes}, {Number: 2}}}
	plain, notes := q.Append(nil), &q.Reports[0].Notes
	notes.Solar, notes.BaselineAge = true, time.Second
	body := q.Append(nil)
	if want := append(bytes.Clone(plain[:len(plain)-1]), 9, 6, 0, 0, 3, 0xe8, 0x07, 0, 0); !bytes.Equal(body, want) {
		t.Fatalf("got % x, want % x", body, want)
	}
	var got Request
	if err := got.Decode(body); err != nil || got.Reports[0].Notes != *notes {
		t.Errorf("decoded as %+v: %v", got.Reports, err)
	}
	var stored Report
	r := wire.NewReader(q.Reports[0].Append(nil))
	if stored.Read(&r); r.End() != nil || stored.Notes != *notes {
		t.Errorf("stored as %+v", stored.Notes)
	}
}
