package checkin

import (
	"bytes"
	"testing"
	"time"
)

func TestAClusterThatKnowsNothingOfSpeedFindsNoOfferFromASlowDevice(t *testing.T) {
	for _, ackOnly := range []bool{false, true} {
		sent := Request{Number: 7, AckOnly: ackOnly, Offer: MaxWatts, FullWithin: 1410 * time.Millisecond}
		body := sent.Append(nil)
		var read Request
		if err := read.Decode(body); err != nil || read.Offer != MaxWatts || read.FullWithin != 1500*time.Millisecond {
			t.Errorf("read %+v, %v", read, err)
		}
		// To such a cluster the option is one more that it skips.
		unknown := bytes.Replace(body, []byte{byte(optionSlow), 4}, []byte{31, 4}, 1)
		if err := read.Decode(unknown); err != nil || read.Offer != 0 || read.Slow() {
			t.Errorf("without the option, read %+v, %v", read, err)
		}
		sent.FullWithin = Prompt
		if added := len(body) - len(sent.Append(nil)); added != SlowBytes {
			t.Errorf("it adds %d bytes", added)
		}
	}
}

func TestASensorsLagAndRestoringAreRead(t *testing.T) {
	sent := Request{Status: Status{SensorLag: 120 * time.Millisecond, Program: "a/1"}, Telemetry: Telemetry{Given: true, Test: 5, Restoring: 400}}
	var read Request
	if err := read.Decode(sent.Append(nil)); err != nil || read.Status != sent.Status || read.Telemetry != sent.Telemetry {
		t.Errorf("read %+v, %v", read, err)
	}
}
