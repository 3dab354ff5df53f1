package ocpp

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"prearm/protocol/unit"
)

// entry is one of a message's meterValue, with one value of power.
func entry(second int, watts any, keysAndValues ...string) object {
	value := object{"measurand": measurePower, "value": watts}
	for pair := range slices.Chunk(keysAndValues, 2) {
		value[pair[0]] = pair[1]
	}
	return object{"timestamp": fmt.Sprintf("2027-01-01T00:00:%02dZ", second), "sampledValue": []object{value}}
}

// Promises 2 and 10.
func TestOnlyTheCarsNewestPowerIsRead(t *testing.T) {
	const none unit.Watts = -1
	house := entry(0, "6000", "location", "Inlet")
	for name, c := range map[string]struct {
		entries []object
		want    unit.Watts
	}{
		"beside the house":         {[]object{house, entry(0, "2000", "location", "Outlet")}, 2000},
		"with no location":         {[]object{house, entry(0, "2000")}, 2000},
		"by phase":                 {[]object{house, entry(0, "1200", "phase", "L1"), entry(0, "800", "phase", "L2-N")}, 2000},
		"beside the house's phase": {[]object{entry(0, "6000", "location", "Inlet", "phase", "L1"), entry(0, "2000", "phase", "L1")}, 2000},
		"the house alone":          {[]object{house}, none},
		"a meter called Body":      {[]object{house, entry(0, "2000", "location", "Body")}, 2000},
		"beside the charger's own": {[]object{entry(0, "9", "location", "Body"), entry(0, "2000")}, 2000},
		"at two places":            {[]object{entry(0, "1990", "location", "EV", "phase", "L1"), entry(0, "2000", "phase", "L1")}, 2000},
		"a phase twice":            {[]object{entry(0, "2000", "phase", "L1"), entry(0, "2000", "phase", "L1-N"), entry(0, "2000", "phase", "N")}, 2000},
		"beside an older one":      {[]object{entry(0, "7000"), entry(1, "2000")}, 2000},
		"beside an older whole":    {[]object{entry(0, "7000"), entry(1, "2000", "phase", "L1")}, 2000},
		"beside another measurand": {[]object{entry(0, "2000"), entry(1, "9", "measurand", "Current.Import")}, 2000},
		"beside a signature":       {[]object{entry(0, "2000"), entry(0, "3045", "format", "SignedData")}, 2000},
		"loosely":                  {[]object{entry(0, " 2.0", "unit", "KW")}, 2000},
		"as a number":              {[]object{entry(0, 2, "unit", "kW")}, 2000},
	} {
		for range 2 {
			slices.Reverse(c.entries)
			message, _ := json.Marshal(object{"connectorId": 1, "meterValue": c.entries})
			s, err := parseSample(message, 1)
			got := none
			if s.power != nil {
				got = *s.power
			}
			if err != nil || got != c.want {
				t.Errorf("%s: %d W, %v, from %s", name, got, err, message)
			}
		}
	}
}

func TestASamplesZoneMayHaveAnyOfItsForms(t *testing.T) {
	for _, zone := range []string{"+01", "+0100", "+01:00", ".000+0100"} {
		var at timestamp
		if err := at.UnmarshalText([]byte("2027-01-01T01:00:00" + zone)); err != nil || !time.Time(at).Equal(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)) {
			t.Errorf("with %s it is %v, %v", zone, time.Time(at), err)
		}
	}
}

func TestOnlyAPausedChargerMayLeaveItsPowerOut(t *testing.T) {
	for status, want := range map[string]bool{"SuspendedEVSE": true, "Charging": false, "": false} {
		s := sample{at: time.Now()}
		if known := (&connector{status: status}).complete(&s); known != want || known && *s.power != 0 {
			t.Errorf("under %q its power is known: %v", status, known)
		}
	}
	if (&connector{status: "SuspendedEVSE"}).complete(&sample{}) {
		t.Error("another connector's message was taken for a sample")
	}
}

func TestAProfileNamesTheSessionThoughSamplesDoNot(t *testing.T) {
	central, charger := plugIn(t, false)
	s := readState(t, central)
	charger.with(func() {
		if s.Session != charger.transaction || central.transaction != charger.transaction {
			t.Errorf("session %d is taken for %d, and a profile would name %d", charger.transaction, s.Session, central.transaction)
		}
	})
}

func TestAChargerWithThePasswordMaySendAnyOrigin(t *testing.T) {
	central := listen(t)
	for password, admitted := range map[string]bool{"secret": true, "guess": false} {
		login := http.Request{Header: http.Header{"Origin": {"https://maker.example"}}}
		login.SetBasicAuth("garage", password)
		options := &websocket.DialOptions{Subprotocols: []string{subprotocol}, HTTPHeader: login.Header}
		socket, _, err := websocket.Dial(context.Background(), fmt.Sprintf("ws://%v/garage", central.Addr()), options) //nolint:bodyclose // the library closes it
		if (err == nil) != admitted {
			t.Errorf("with %q: %v", password, err)
		}
		if err == nil {
			_ = socket.CloseNow()
		}
	}
}

func TestALooseTimeIsReadOrNamedAsTheFault(t *testing.T) {
	for _, text := range []string{"2027-01-01 00:00:05", "20270101T010005+0100", "2027-01-01t00:00:05z"} {
		var at timestamp
		if err := at.UnmarshalText([]byte(text)); err != nil || !time.Time(at).Equal(time.Date(2027, 1, 1, 0, 0, 5, 0, time.UTC)) {
			t.Errorf("%s gives %v, %v", text, time.Time(at), err)
		}
	}
	central := listen(t)
	_, _ = central.answer("MeterValues", []byte(`{"connectorId": 1, "meterValue": [{"timestamp": "noon"}]}`))
	over, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := central.awaitSample(over); !strings.Contains(fmt.Sprint(err), `its time "noon"`) {
		t.Errorf("the reason is %v", err)
	}
}

func TestTheInstallerIsToldWhyAChargerWasTurnedAway(t *testing.T) {
	central := listen(t)
	for url, want := range map[string]string{
		"http://garage:guess@%v/garage": "did not give the password",
		"http://garage:secret@%v/CP001": `gave the identity "CP001"`,
	} {
		response, err := http.Get(fmt.Sprintf(url, central.Addr()))
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if _, err := central.Read(t.Context()); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("after %s: %v", url, err)
		}
	}
}

func TestAValueFromASessionsStartHidesNoLiveOne(t *testing.T) {
	entries := []object{entry(0, "7000")}
	for _, measurand := range []string{measureEnergy, measureCurrent} {
		entries = append(entries, entry(0, "30", "measurand", measurand), entry(0, "6", "measurand", measurand, "context", "Transaction.Begin"))
	}
	message, _ := json.Marshal(object{"connectorId": 1, "meterValue": entries})
	if s, err := parseSample(message, 1); err != nil || *s.energy != 30*3600 || s.amps != 30 {
		t.Errorf("read %d J and %v A, %v", *s.energy, s.amps, err)
	}
}

func TestAChargerWithNoCarNeedNotSendItsPower(t *testing.T) {
	for status, want := range map[string]bool{"Available": true, "Finishing": true, "Charging": false} {
		s := sample{at: time.Now()}
		if told := (&connector{status: status}).complete(&s); told != want || told && (*s.power != 0 || !s.vacant) {
			t.Errorf("when it is %s, the sample is %+v", status, s)
		}
	}
}
