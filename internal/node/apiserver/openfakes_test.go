package apiserver

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/csv"
	"fmt"
	"io"
	"strings"
	"testing"

	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
)

// forgetfulShards have forgotten every device's name.
type forgetfulShards struct{ Shards }

func (forgetfulShards) Enrolments(_ context.Context, _ shard.ID, ids []checkin.DeviceID) ([]shard.Member, error) {
	return each(ids, func(id checkin.DeviceID) shard.Member { return shard.Member{Applicant: shard.Applicant{ID: id}} }), nil
}

func TestAForgottenNameIsNotServedFromAStatementFromBeforeAnUpgrade(t *testing.T) {
	if known.Bug(t, "O408", "still has the forgotten name") {
		return
	}
	const records = "device,name,region,energy_j\n0001000000000001,mill,north,24000\n"
	var part bytes.Buffer
	if err := gzipped(func(w io.Writer) error { _, err := io.WriteString(w, records); return err })(&part); err != nil {
		t.Fatal(err)
	}
	s := New(Config{Fleet: onePart{part: part.Bytes()}, Shards: forgetfulShards{}, FleetConfig: func() *fleet.Config { return &fleet.Config{} }})
	file := settlement.StoredFile{Parts: []uint64{1}, SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(records)))}
	r := &settlement.Revision{Event: settlement.Event{Start: 1.8e12, End: 1.8e12}, Stored: &settlement.Stored{Files: map[string]settlement.StoredFile{"records.csv": file}}}
	var out strings.Builder
	if err := s.writeEnergy(t.Context(), []*settlement.Revision{r}, csv.NewWriter(&out)); err != nil {
		t.Fatal(err)
	}
	if strings.Contains(out.String(), "mill") {
		t.Errorf("the month's energy still has the forgotten name:\n%s", &out)
	}
}
