package main

import (
	"bytes"
	"errors"
	"io/fs"
	"math"
	"os"
	"testing"

	"prearm/internal/sim/scenario"
)

func TestTheCommittedFiguresAreThoseOfTheMeasurements(t *testing.T) {
	fitted, err := fit(os.Getenv(scenario.DataEnv))
	if errors.Is(err, fs.ErrNotExist) {
		t.Skipf("set %s to the folder that holds the measurements: %v", scenario.DataEnv, err)
	}
	committed, readErr := os.ReadFile("../figures.json")
	if err := errors.Join(err, readErr); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(fitted, committed) {
		t.Error("they differ: run go generate ./internal/sim/home")
	}
}

func TestQuantilesKeepTheMeanOfAFewValues(t *testing.T) {
	if q := quantiles([]float64{9, 1, 2}); math.Abs(q[0]-1) > 1e-9 || math.Abs(q[19]-9) > 1e-9 || math.Abs(mean(q[:])-4) > 1e-9 {
		t.Errorf("got %v", q)
	}
}
