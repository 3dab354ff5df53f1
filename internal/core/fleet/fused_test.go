package fleet

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"prearm/internal/sys/depth"
)

// Go may compute x*y+z with one rounding, and does on arm64. Replicas on two kinds of processor would then diverge.
// Use integers, or round the product with float64().
func TestNothingThatIsAppliedFusesFloats(t *testing.T) {
	depth.SkipUnlessLong(t)
	build := exec.CommandContext(t.Context(), "go", "build", "-gcflags=prearm/...=-S", ".", "../shard")
	build.Env = append(os.Environ(), "GOARCH=arm64", "CGO_ENABLED=0")
	listing, err := build.CombinedOutput()
	if err != nil || !regexp.MustCompile(`\tFDIVD\t`).Match(listing) {
		t.Fatalf("there is no listing: %v: %.1000s", err, listing)
	}
	// Only a leader runs these, and the log has what it decided.
	advisory := regexp.MustCompile(`/core/(storm|balance)/`)
	for _, found := range regexp.MustCompile(`\((\S+)\)\tFN?M(?:ADD|SUB)[DS]\t`).FindAllSubmatch(listing, -1) {
		if !advisory.Match(found[1]) {
			t.Errorf("%s fuses a multiplication and an addition", found[1])
		}
	}
}
