package command

import (
	"io"
	"testing"

	"github.com/spf13/cobra"
)

func TestAFlagsNumberIsReadInBaseTen(t *testing.T) {
	const refused = 99
	for text, want := range map[string]int{"010": 10, "08": 8, "0": 0, "000": 0, "-012": -12, "+7": 7, "0x10": refused, "0b1": refused, "": refused} {
		root, below, got := Root("root", ""), &cobra.Command{Use: "below", Run: func(*cobra.Command, []string) {}}, 0
		below.Flags().IntVar(&got, "event", refused, "")
		root.AddCommand(below)
		status := Execute(t.Context(), root, []string{"below", "--event=" + text}, io.Discard, io.Discard)
		if got != want || (status == ExitFailed) != (want == refused) {
			t.Errorf("%q is read as %d, with the status %d", text, got, status)
		}
	}
}
