package measured

import (
	"strings"
	"testing"

	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func TestTheNordicFileHasExportAsPositiveAndLeavesGapsEmpty(t *testing.T) {
	from := moment(0).Time
	sold := contract.ContinuousSales{{Period: contract.Period{From: from + 1000, To: from + 3000}, Share: unit.Megawatt}}
	north, coast := Rows(from, []unit.Millihertz{50_000, 49_950, 0, 50_020}, sold), Rows(from, []unit.Millihertz{50_000, 49_950, 0, 50_020}, sold)
	north[1].Second, coast[1].Second = Second{-300_000, 100_000, 900_000, 900_000}, Second{-100_000, 0, 100_000, 100_000}
	north[2].Second, coast[3].Unknown = Second{-5, 5, 500_000, 1_000_000}, true
	both := Join(Join(nil, north), coast)
	var file strings.Builder
	if err := NewNordicFile(&file).Write(from, both); err != nil || both[0].Sold != 0 || both[2].Sold != 2*unit.Megawatt || both[3].Sold != 0 {
		t.Fatal(err, both)
	}
	want := `DateTime,InsAcPow,GridFreq,CalcBaseline,Cap_Fcrn,ContStatus_Fcrn,Activated_Fcrn
20270115T080000.000,0.000000,50.000,0.000000,0.000000,0,0.000000
20270115T080001.000,0.400000,49.950,-0.100000,1.000000,1,0.500000
20270115T080002.000,,,,1.000000,1,
20270115T080003.000,,50.020,,,,
`
	if file.String() != strings.ReplaceAll(want, "\n", "\r\n") {
		t.Errorf("the file is\n%s", &file)
	}
}
