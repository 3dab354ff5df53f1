package cli

import (
	"maps"
	"testing"
)

func TestAnyGroupCanBeGivenARole(t *testing.T) {
	for list, want := range map[string]map[string]string{
		"control-room=operate,staff=read":                {"control-room": "operate", "staff": "read"},
		"cn=control,ou=groups,dc=com=operate,staff=read": {"cn=control,ou=groups,dc=com": "operate", "staff": "read"},
		`"sales, north=read"`:                            {"sales, north": "read"},
		"control-room=operat,staff=read":                 {},
		"staff":                                          {},
	} {
		got := map[string]string{}
		if err := addRoles(got, list); !maps.Equal(got, want) || (err == nil) != (len(want) > 0) {
			t.Errorf("%s gives %v, %v", list, got, err)
		}
	}
}
