package refmeter

import (
	"prearm/api"
	"prearm/internal/agent/flash"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// This file encodes the part of the backlog that is kept on disk.

// encode writes as much as a flash ring holds, oldest first: some 25 minutes of dips. With no dips it writes only the clock that was last taken.
func encode(taken runID, stretches []stretch) []byte {
	const longestSample = 2 * 10
	if len(stretches) == 0 && taken.boot == 0 {
		return nil
	}
	b := appendRun(nil, taken)
	for _, s := range stretches {
		head := wire.List(appendRun(nil, s.run()), s.trips, appendTrip)
		var body []byte
		var last sample
		for _, sample := range s.samples {
			if len(b)+len(head)+len(body)+2*longestSample > flash.MaxValue {
				break
			}
			body = wire.Int(wire.Uint(body, sample.at-last.at), sample.f-last.f)
			last = sample
		}
		if len(body) == 0 {
			break
		}
		b = wire.Bytes(append(b, head...), body)
	}
	return b
}

func appendRun(b []byte, r runID) []byte { return wire.Int(wire.Uint(b, r.boot), r.steppedMillis) }

func readRun(r *wire.Reader) runID { return runID{r.Uint(), r.Within(1 << 43)} }

func appendTrip(b []byte, t api.Trip) []byte {
	b = wire.Uint(wire.Bytes(b, []byte(t.Clock)), t.Millis)
	return wire.Uint(wire.Uint(b, unit.FromTime(t.Sent)), t.Took)
}

func readTrip(r *wire.Reader) api.Trip {
	reading := api.Reading{Clock: string(r.Bytes()), Millis: int64(r.UpTo(1 << 43))}
	return api.Trip{Reading: reading, Sent: unit.UTC(r.UpTo(1 << 43)).Time(), Took: int64(r.UpTo(1000))}
}

func decode(b []byte) (taken runID, stretches []stretch, err error) {
	r := wire.NewReader(b)
	if r.More() {
		taken = readRun(&r)
	}
	for r.More() {
		last := sample{run: readRun(&r)}
		s := stretch{trips: wire.ReadList(&r, readTrip)}
		body := wire.NewReader(r.Bytes())
		for body.More() {
			last.at += unit.UTC(body.UpTo(1 << 43))
			last.f += unit.Millihertz(body.Within(70_000))
			s.samples = append(s.samples, last)
		}
		if body.End() != nil || len(s.samples) == 0 {
			r.Fail()
		}
		stretches = append(stretches, s)
	}
	return taken, stretches, r.End()
}
