package shard

import (
	"fmt"
	"strings"
	"testing"

	"prearm/internal/core/directive"
	"prearm/internal/core/filing"
	"prearm/internal/core/ledger"
	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
)

func TestAPanicNamesTheDeviceThatWasBeingServed(t *testing.T) {
	s, id := New(1), checkin.Place("home", []ID{1})
	entry := Entry{Stamp: ledger.Stamp{Term: 1}, Time: 1, Order: &directive.Order{Enroll: []roster.Applicant{{ID: id, Name: "home", Rating: 1000}}}}
	s.Apply(1, 1, &entry, false)
	s.cabinet = filing.Cabinet{} // as a bug might leave it
	request := checkin.Request{Number: 1, Reports: []checkin.Report{{Number: 1}}}
	entry.Order = nil
	entry.CheckIns = Batch{}.Append(id, request.Append(nil))
	defer func() {
		if cause := fmt.Sprint(recover()); !strings.HasSuffix(cause, "while serving device "+id.String()) {
			t.Errorf("the panic is %q", cause)
		}
	}()
	s.Apply(2, 1, &entry, false)
}
