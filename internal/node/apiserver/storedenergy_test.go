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

	"prearm/api/topology"
	"prearm/internal/core/extract"
	"prearm/internal/core/fleet"
	"prearm/internal/core/roster"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

type onePart struct {
	Fleet
	part []byte
}

func (f onePart) Part(context.Context, uint64) ([]byte, error) { return f.part, nil }

func TestAMonthsEnergyHasTheStatementsFromBeforeAnUpgrade(t *testing.T) {
	const records = `event,revision,device,name,region,status,energy_j,fallback_energy_j
1,1,0001000000000001,"Mill, upper",north,delivered,24000.5,0
1,1,0001000000000002,idle,north,no_share,0,0
1,1,0001000000000003,dark,north,missing,,
`
	var part bytes.Buffer
	if err := gzipped(func(w io.Writer) error { _, err := io.WriteString(w, records); return err })(&part); err != nil {
		t.Fatal(err)
	}
	s := New(Config{Fleet: onePart{part: part.Bytes()}, FleetConfig: func() *fleet.Config { return &fleet.Config{} }})
	energy := func(checksumOf string) (string, error) {
		var out strings.Builder
		file := settlement.StoredFile{Parts: []uint64{1}, SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(checksumOf)))}
		r := &settlement.Revision{Stored: &settlement.Stored{Files: map[string]settlement.StoredFile{"records.csv": file}}}
		r.Event = settlement.Event{Start: 1.8e12, End: 1.8e12}
		err := s.writeEnergy(t.Context(), []*settlement.Revision{r}, csv.NewWriter(&out))
		return out.String(), err
	}
	if got, err := energy(records); err != nil || got != "device,name,region,energy_j\n0001000000000001,\"Mill, upper\",north,24000.5\n" {
		t.Errorf("the file is %q, and the error %v", got, err)
	}
	if _, err := energy("other records"); err == nil {
		t.Error("damaged records were added up")
	}
}

func TestAMonthsEnergyReadsNoFileOfAStatementThatTheFirstReleaseExported(t *testing.T) {
	s := New(Config{FleetConfig: func() *fleet.Config { return &fleet.Config{} }})
	var out strings.Builder
	err := s.writeEnergy(t.Context(), []*settlement.Revision{{Number: 1, Stored: &settlement.Stored{}}}, csv.NewWriter(&out))
	if err != nil || out.String() != "device,name,region,energy_j\n" {
		t.Errorf("the file is %q, and the error %v", &out, err)
	}
}

const mill checkin.DeviceID = 0x0001000000000001

// forgetfulShards have forgotten the mill's name.
type forgetfulShards struct{ Shards }

func (forgetfulShards) LastKnown(shard.ID) (shard.Summary, bool) { return shard.Summary{}, false }

func (forgetfulShards) Extract(_ context.Context, _ shard.ID, q extract.Query) ([]byte, error) {
	return extract.NewWriter(q, extract.Extract{Members: []roster.Member{{Applicant: roster.Applicant{ID: mill}}}}).Bytes(), nil
}

func TestAForgottenNameIsNotServedFromAStatementFromBeforeAnUpgrade(t *testing.T) {
	const records = "device,name,region,energy_j\n0001000000000001,mill,north,24000\n"
	var part bytes.Buffer
	if err := gzipped(func(w io.Writer) error { _, err := io.WriteString(w, records); return err })(&part); err != nil {
		t.Fatal(err)
	}
	s := New(Config{Fleet: onePart{part: part.Bytes()}, Shards: forgetfulShards{}, FleetConfig: func() *fleet.Config {
		return &fleet.Config{Topology: topology.Topology{Regions: []topology.Region{{Name: "north", Shards: []shard.ID{mill.Shard()}}}}}
	}})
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
