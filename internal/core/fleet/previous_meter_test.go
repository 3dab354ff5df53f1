package fleet

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"testing"

	"prearm/internal/core/settlement"
	"prearm/internal/core/timeline"
	"prearm/protocol/unit"
)

func TestADipThatTheOldFormatHadKeptAsideIsInherited(t *testing.T) {
	const zero unit.UTC = 1_800_000_000_000
	var dip settlement.Trace
	for at := zero; at <= zero+20_000; at += 1000 {
		dip = append(dip, settlement.Sample{At: at, Frequency: 49_600})
	}
	var old previousMeter
	old.Unfinished.Run, old.Unfinished.Samples = timeline.RunID{Boot: 1}, dip
	var snapshot bytes.Buffer
	var s State
	zip := gzip.NewWriter(&snapshot)
	err := errors.Join(old.AddLive(old.Unfinished.Run, dip[:10], nil, zero), json.NewEncoder(zip).Encode(map[string]any{"Meter": &old}), zip.Close())
	if err = errors.Join(err, s.Inherit(snapshot.Bytes())); err != nil || len(s.Meter.Events) != 1 || s.Meter.Events[0].End != zero+20_000 {
		t.Errorf("got %v, and the events %+v", err, s.Meter.Events)
	}
}
