package client

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"prearm/api"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

func TestLongAnswersAreReadAsTheyWereWritten(t *testing.T) {
	home := api.Applicant{Name: "a/1", Region: "Västerås", Kind: checkin.EVCharger, Rating: 11_000, PublicKey: checkin.PublicKey{1, 2}}
	curve := api.CurveOn(plan.High, plan.Curve{Watts: 7, Level: 3})
	credential := api.Credential{ID: 1 << 63, Applicant: home, Fallback: curve, Envelope: api.Envelope{Side: plan.High, Lease: 0.25}, Gateways: []string{"[::1]:2"}}
	device := api.Device{ID: 9, Applicant: home, Program: "<\"x\"\u2028>", Heard: time.Unix(1e9, 1e6).UTC(), Held: &api.Plan{Version: 1<<53 + 1, Curve: curve}}
	for _, sent := range []any{
		&api.Enrolment{Devices: []api.Credential{credential, {}}},
		&api.DeviceTerms{Fallbacks: []api.Curve{curve, {}}, Enrolled: []api.Applicant{home, {}}},
		&api.DevicePage{Devices: []api.Device{device, {}}, States: map[string]int{"new": 2}},
		&api.DevicePage{Devices: []api.Device{}},
	} {
		text, _ := json.Marshal(sent)
		got := reflect.New(reflect.TypeOf(sent).Elem()).Interface()
		if err := rawAnswer(text).decode(got); err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("%s is read as %+v, %v", text, got, err)
		}
		for cut := range text {
			if rawAnswer(text[:cut]).decode(got) == nil {
				t.Errorf("%s is taken for a whole answer", text[:cut])
			}
		}
	}
}
