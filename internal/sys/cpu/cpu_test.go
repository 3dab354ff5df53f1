package cpu

import (
	"runtime"
	"testing"
	"time"
)

func TestSpareCoresAreThoseThatOthersLeave(t *testing.T) {
	before := sample{cores: 4, total: 400 * time.Second, available: 100 * time.Second}
	for name, c := range map[string]struct {
		after sample
		want  float64
		known bool
	}{
		"nobody else ran":            {sample{4, 404 * time.Second, 104 * time.Second, 0}, 4, true},
		"others took three quarters": {sample{4, 404 * time.Second, 101 * time.Second, 0}, 1, true},
		"the counters disagree":      {sample{4, 404 * time.Second, 105 * time.Second, 0}, 4, true},
		"the process was moved":      {sample{2, 404 * time.Second, 101 * time.Second, 0}, 0, false},
		"the kernel counts nothing":  {before, 0, false},
		"the kernel did not say":     {sample{}, 0, false},
	} {
		if got, known := spareCores(before, c.after); got != c.want || known != c.known {
			t.Errorf("%s: got %v, %v", name, got, known)
		}
	}
}

func TestAMeterAssumesEveryCoreUntilItHasMeasured(t *testing.T) {
	if got := new(Meter).SpareCores(); got != float64(runtime.NumCPU()) {
		t.Errorf("got %v of %d cores", got, runtime.NumCPU())
	}
}

func TestASampleCoversTheCoresOfThisProcess(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is measured")
	}
	if s := takeSample(); s.cores < 1 || s.cores > runtime.NumCPU() || s.available <= 0 {
		t.Errorf("got %+v with %d cores", s, runtime.NumCPU())
	}
}

func TestIdleCoresAreThoseThatRanNothing(t *testing.T) {
	before, after := sample{cores: 4}, sample{cores: 4, total: 4 * time.Second, available: 4 * time.Second, idle: time.Second}
	if got, unknown := idleCores(before, after), idleCores(sample{}, after); got != 1 || unknown != 0 {
		t.Errorf("got %v, and %v with no earlier sample", got, unknown)
	}
}
