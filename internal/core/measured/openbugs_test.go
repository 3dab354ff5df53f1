package measured

import (
	"strings"
	"testing"

	"prearm/internal/sys/known"
)

// These are in table 19 of the Nordic test programme.
func TestTheNordicFileHasEveryColumn(t *testing.T) {
	if known.Bug(t, "P3607", "the file lacks") {
		return
	}
	var file strings.Builder
	if err := NewNordicFile(&file).Write(0, nil); err != nil {
		t.Fatal(err)
	}
	for _, column := range []string{"RegStr_Fcrn", "Pmin", "Pmax", "ResSize_Fcrn", "NEM_MW_Fcrn", "NEM_Fcrn", "AEM_Fcrn"} {
		if !strings.Contains(file.String(), column) {
			t.Errorf("the file lacks %s", column)
		}
	}
}
