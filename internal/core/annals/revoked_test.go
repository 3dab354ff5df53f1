package annals

import (
	"encoding/json"
	"testing"

	"prearm/internal/core/directive"
	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
)

func TestAShardAnswersNoHomeWhoseRevocationItMayLack(t *testing.T) {
	const revocations, innocent = maxRevoked + 10, 9999
	var written, all Revocations
	for n := range uint64(revocations) {
		written = written.With(Fact{Shard: 1, Order: directive.Order{Place: directive.Place{Epoch: 1, Number: n + 1}, Revoke: []roster.Revoked{{Device: checkin.DeviceID(n + 1)}}}})
	}
	text, _ := json.Marshal(written)
	if err := json.Unmarshal(text, &all); err != nil || len(all[1]) != maxRevoked {
		t.Fatalf("%d are listed (%v)", len(all[1]), err)
	}
	for last := range uint64(revocations) {
		shuts := all[1].Shuts(directive.Place{Epoch: 1, Number: last})
		for device := checkin.DeviceID(last + 1); device <= revocations; device++ {
			if !shuts(device) {
				t.Fatalf("after order %d, it answers device %d", last, device)
			}
		}
		if shuts(innocent) != (last <= 10) {
			t.Errorf("after order %d, that it shuts out another home is %v", last, shuts(innocent))
		}
	}
	if all[1].Shuts(directive.Place{Epoch: 1, Number: revocations}) != nil || all[1].Shuts(directive.Place{Epoch: 2}) != nil || all[2].Shuts(directive.Place{}) != nil {
		t.Error("a shard that lacks nothing has its check-ins looked through")
	}
}
