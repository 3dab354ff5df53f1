package cli

import (
	"testing"
	"time"
)

func TestABarShowsWhatIsDoneAndTheTimeLeft(t *testing.T) {
	const want = "enrolled [======                  ] 600000 of 2400000, 30s left "
	if got := drawBar("enrolled", 600_000, 2_400_000, 10*time.Second); got != want {
		t.Errorf("the bar is %q", got)
	}
}
