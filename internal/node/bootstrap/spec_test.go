package bootstrap

import (
	"testing"
	"time"
)

func FuzzClusterFile(f *testing.F) {
	f.Add([]byte(sampleSpec))
	f.Fuzz(func(t *testing.T, text []byte) {
		s, err := parseSpec(text)
		if err != nil {
			return
		}
		if c, err := s.config("token", time.Now()); err == nil && !c.Topology.AtRest() {
			t.Errorf("seats would move at once in %+v", c.Topology)
		}
	})
}

const sampleSpec = `nodes:
  - {name: a, mesh: "a:1", gateway: "a:2", api: "a:3"}
  - {name: b, mesh: "b:1", gateway: "b:2", api: "b:3"}
  - {name: c, mesh: "c:1", gateway: "c:2", api: "c:3"}
  - {name: d, mesh: "d:1", gateway: "d:2", api: "d:3"}
  - {name: e, mesh: "e:1", gateway: "e:2", api: "e:3"}
regions: [{name: north, devices: 10, mw: 1}]
contract: {product: droop, lease: 1m, fallback_percent: 0}`
