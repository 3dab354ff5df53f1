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
