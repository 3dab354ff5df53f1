package mesh

import (
	"bytes"
	"testing"

	"prearm/protocol/wire"
)

func FuzzFrames(f *testing.F) {
	long := appendFrame(nil, message{kind: kindPart, call: 7, body: make([]byte, maxPart)})
	f.Add(appendFrame(long, message{kind: kindRequest, call: 7, method: "echo", body: []byte("end")}))
	f.Add(appendFrame(nil, message{kind: kindPing, body: stamp{1, 7, 2, 3, meterClock{}}.encode()}))
	f.Add([]byte{byte(kindReply), 13: 0xff})
	f.Fuzz(func(t *testing.T, stream []byte) {
		d := newDecoder(bytes.NewReader(stream), func(message) {})
		for total := 0; ; {
			m, err := d.next()
			if err != nil {
				return
			}
			total += len(m.body)
			if total+d.held > len(stream) || d.held < 0 {
				t.Fatalf("%d bytes gave %d, with %d held", len(stream), total, d.held)
			}
			c := conn{long: []transfer{{message: m}}}
			var again []byte
			for more := true; more; {
				var frames []byte
				frames, more = c.take(nil)
				again = append(again, frames...)
			}
			got, err := newDecoder(bytes.NewReader(again), func(message) {}).next()
			if err != nil || got.kind != m.kind || got.call != m.call || got.method != m.method || !bytes.Equal(got.body, m.body) {
				t.Fatalf("%+v came back as %+v, %v", m, got, err)
			}
		}
	})
}

func decodeStamp(b []byte) (stamp, error) {
	r := wire.NewReader(b)
	s := readStamp(&r)
	return s, r.End()
}

func FuzzStamp(f *testing.F) {
	f.Add(stamp{1, 7, -2, 3, meterClock{offset: 4, seen: 5}}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := decodeStamp(b); err == nil {
			if again, err := decodeStamp(s.encode()); err != nil || again != s {
				t.Fatalf("%+v came back as %+v, %v", s, again, err)
			}
		}
	})
}
