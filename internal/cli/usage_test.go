package cli

import (
	"strings"
	"testing"

	"prearm/internal/sys/command"
)

func TestAMistakeIsAnsweredWithItsRemedy(t *testing.T) {
	t.Setenv("PREARM_PROFILE", "")
	for line, want := range map[string]string{
		"stauts":                "Did you mean this?\n\tstatus",
		"sim rn":                `sim has no command "rn": give one of run, check,`,
		"cluster drian a":       `cluster has no command "drian": give one of add, drain,`,
		"init":                  "an argument is missing\nusage: prearm init CLUSTER.yaml --out DIR",
		"init cluster.yaml":     "\"out\" not set\nusage: prearm init CLUSTER.yaml --out DIR",
		"settle 1 2":            "\"2\" is one too many\nusage: prearm settle [EVENT]",
		"status --chek":         "unknown flag: --chek; see prearm status --help",
		"status":                "give --profile or set PREARM_PROFILE",
		"cluster add f --out o": `"api", "gateway", "mesh" not set`,
		"device enrol x.csv":    "usage: prearm device enroll DEVICES.csv --out FILE",
		"sim host storm.yaml":   "usage: prearm sim host SCENARIO --profile FILE",
	} {
		var out, chatter strings.Builder
		status := command.Execute(t.Context(), rootCommand(), strings.Fields(line), &out, &chatter)
		if status != command.ExitFailed || out.Len() > 0 || !strings.Contains(chatter.String(), want) {
			t.Errorf("prearm %s: want status 2 and %q, got %d:\n%s%s", line, want, status, &out, &chatter)
		}
	}
}
