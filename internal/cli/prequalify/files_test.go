package prequalify

import (
	"strings"
	"testing"
	"time"

	"prearm/internal/core/nordic"
	"prearm/protocol/unit"
)

func TestAFileHasTheOperatorsNameAndColumns(t *testing.T) {
	r := Result{
		Log:    nordic.Log{Test: nordic.DynamicProgramme()[0], Capacity: unit.Megawatt, Response: []unit.Watts{0, 250_000}},
		Region: "north", Start: time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC), Baseline: 100_000,
	}
	const want = "DateTime,InsAcPow,GridFreq,ApplFreqSig,CalcBaseline,Cap_FcrdUp,ContStatus_FcrdUp,Activated_FcrdUp\r\n" +
		"20300102T030405.000,-0.100000,49.900,49.900,-0.100000,1.000000,1,0.000000\r\n" +
		"20300102T030405.100,0.150000,49.900,49.900,-0.100000,1.000000,1,0.250000\r\n"
	if got := string(r.CSV()); got != want {
		t.Errorf("the file is:\n%s", got)
	}
	if got := r.FileName("FI"); got != "north_FcrdUp_ramp_FI_UTC_20300102T0304-20300102T0321_100ms_20300102.csv" {
		t.Errorf("it is named %s", got)
	}
}

func TestASineTestsHeadingsEndInItsPeriod(t *testing.T) {
	r := Result{Log: nordic.Log{Test: nordic.DynamicProgramme()[1]}}
	if got := string(r.CSV()); !strings.HasPrefix(got, "DateTime10,InsAcPow10,GridFreq10,ApplFreqSig10,") {
		t.Errorf("the file is:\n%s", got)
	}
}
