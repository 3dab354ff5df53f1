package agent

import (
	"log/slog"
	"testing"

	"github.com/google/go-cmp/cmp"

	"prearm/internal/checkin"
)

func TestNewDoorsOutlastARestartButNotANewCredential(t *testing.T) {
	at := func(host string) checkin.Doors {
		return checkin.Doors{UDP: []string{host + ":1"}, HTTPS: []string{host + ":2"}}
	}
	dir, log, moved := folder(t.TempDir()), slog.New(slog.DiscardHandler), at("moved")
	openAddressBook(dir, at("first"), log).note(&moved)
	for credential, want := range map[string]checkin.Doors{"first": moved, "edited": at("edited")} {
		if got := *openAddressBook(dir, at(credential), log).doors.Load(); !cmp.Equal(got, want) {
			t.Errorf("with the %s credential: %v", credential, got)
		}
	}
}
