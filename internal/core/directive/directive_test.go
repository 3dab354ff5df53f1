package directive

import (
	"reflect"
	"testing"

	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
)

func TestOnlyANewerAssignmentSupersedes(t *testing.T) {
	old := Assignment{Epoch: 2, Revision: 5, Share: 100}
	for name, c := range map[string]struct {
		next Assignment
		want bool
	}{
		"itself":                       {old, false},
		"none":                         {Assignment{Epoch: 3}, false},
		"a later revision":             {Assignment{Epoch: 2, Revision: 6, Share: 100}, true},
		"an earlier revision":          {Assignment{Epoch: 2, Revision: 4, Share: 200}, false},
		"a later epoch's first":        {Assignment{Epoch: 3, Revision: 1, Share: 100}, true},
		"an earlier epoch's last":      {Assignment{Epoch: 1, Revision: 9, Share: 200}, false},
		"the same one's share, as due": {Assignment{Epoch: 2, Revision: 5, Share: 50}, true},
	} {
		if got := c.next.Supersedes(old); got != c.want {
			t.Errorf("%s supersedes it: %v", name, got)
		}
	}
}

func TestAnEpochOrATheftOutranksAnyOrdersNumber(t *testing.T) {
	inTurn := []Place{{Epoch: 1, Number: 1}, {Epoch: 1, Number: 1 << 60}, {Epoch: 1, LastTheft: 1, Number: 2}, {Epoch: 2, Number: 1}}
	for i, p := range inTurn {
		for j, q := range inTurn {
			if p.Before(q) != (i < j) {
				t.Errorf("%+v is before %+v: %v", p, q, p.Before(q))
			}
		}
	}
}

func TestALastingOrderHasNoTagsUntilItIsGivenThemBack(t *testing.T) {
	for _, o := range []Order{
		{Enroll: roster.Applicants{{ID: 1}, {ID: 2}}, Tags: []string{"pilot", ""}},
		{Edit: &Edit{Devices: []checkin.DeviceID{1, 2}, Retag: true, Tags: "pilot"}},
		{Edit: &Edit{Devices: []checkin.DeviceID{1, 2}, Retag: true, Tags: "pilot", Rating: 3000}},
	} {
		lasting, tags := o.Lasting(nil)
		if lasting.Tags != nil || lasting.Edit != nil && lasting.Edit.Tags != "" || tags[1] != "pilot" {
			t.Errorf("%+v lasts as %+v, with the tags %v", o, lasting, tags)
		}
		if again := lasting.Tagged(tags, nil); !reflect.DeepEqual(again, o) {
			t.Errorf("%+v comes back as %+v", o, again)
		}
	}
}
