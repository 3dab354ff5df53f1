package reserve

import (
	"prearm/api"
	"prearm/internal/core/health"
	"prearm/protocol/unit"
)

// warnOfCaptives counts the homes that have not come back from a stolen node. One that is switched off looks
// just like one whose line a thief holds, and who can renew its plan for ever.
func warnOfCaptives(w *health.Warnings, regions []api.Region, readings []Reading) {
	for _, region := range regions {
		var homes int
		var room unit.Watts
		for i := range readings {
			if r := &readings[i]; r.Heard && r.Region == region.Name {
				homes, room = homes+r.NotBack, room+r.Hidden
			}
		}
		const find = "If it lasts, find them with prearm device list --state fallback, and check their lines or revoke them."
		switch {
		case homes == 0:
		case room > 0:
			w.Add("homes_not_back", api.Notice, region.Name, "Nothing: room comes back as each is heard, or once the envelope's lease has passed. "+find,
				"%d of the homes in %s may still hold a stolen node's plan. No share rises into the %.3f MW that is kept for such plans.", homes, region.Name, room.MW())
		default:
			w.Add("homes_not_back", api.Notice, region.Name, find,
				"%d of the homes in %s have not come back since a node was stolen. They are no longer counted, but a thief on a home's own line could still command it.", homes, region.Name)
		}
	}
}
