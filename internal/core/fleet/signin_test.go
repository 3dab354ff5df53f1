package fleet

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"
)

// providerFor returns a provider whose group "staff" has a role.
func providerFor(role Role) *Provider {
	return &Provider{Issuer: "https://id.example.com", ClientID: "prearm", GroupsClaim: "groups", Roles: map[string]Role{"staff": role}}
}

func TestSessionsAreBoundedAndEndWithTheTokensOrTheProvider(t *testing.T) {
	s := State{Config: &Config{Tokens: []Token{NewToken(FirstToken, Administer, "admin", 1)}}}
	apply := func(c Command) *Refusal {
		c.Time = s.Time.Add(signInPeriod / maxSignIns)
		entry, _ := json.Marshal(c)
		return s.Apply(entry)
	}
	do := func(c Command) {
		if refusal := apply(c); refusal != nil {
			t.Fatal(refusal)
		}
	}
	provider := providerFor(Operate)
	signIn := func(person, secret string) Command {
		return Command{Change: &SignIn{Issuer: provider.Issuer, Name: SessionName(person), Groups: []string{"staff"}, Hash: HashSecret(secret)}}
	}
	works := func(secret string) bool {
		_, refusal := s.Config.Authorize(HashSecret(secret), Operate, s.Time)
		return refusal == nil
	}

	for _, byToken := range []Command{{Change: provider}, signIn("thief", "x")} {
		byToken.Bearer = HashSecret("admin")
		if refusal := apply(byToken); refusal == nil || refusal.Ground != Forbidden {
			t.Errorf("a token's %+v got %v", byToken, refusal)
		}
	}
	if apply(Command{Change: &Provider{Issuer: "http://id.example.com", ClientID: "a", GroupsClaim: "b", Roles: provider.Roles}}) == nil {
		t.Error("a provider with no TLS was taken")
	}
	for _, end := range []Command{{Change: provider}, {Change: &ResetTokens{Token: s.Config.Tokens[0]}}} {
		do(Command{Change: provider})
		do(signIn("bob", "bob"))
		for i := range 2 * maxSessions {
			do(signIn("ann", fmt.Sprint(i)))
		}
		if len(s.Config.Sessions) != maxSessions || !works("bob") || !works(fmt.Sprint(2*maxSessions-1)) || works("0") {
			t.Errorf("after ann has signed in again and again, the sessions are %+v", s.Config.Sessions)
		}
		if do(end); works("bob") {
			t.Errorf("a session outlived %+v", end)
		}
	}
}

func TestOnePersonCannotKeepTheFleetConfigChanging(t *testing.T) {
	g := founded(t)
	provider := providerFor(Read)
	signIn := func(person string) Command {
		return Command{Change: &SignIn{Issuer: provider.Issuer, Name: SessionName(person), Groups: []string{"staff"}, Hash: HashSecret(person)}}
	}
	g.must(Command{Change: provider})
	for range maxSignIns {
		g.must(signIn("jörg@example.com"))
	}
	g.refuses(signIn("jörg@example.com"), "wait a minute")
	g.must(signIn("järg@example.com")) // who is another person
}

// Line 330.
func TestASessionOutlastsFourLaterSignIns(t *testing.T) {
	g, provider := founded(t), providerFor(Read)
	g.must(Command{Change: provider})
	for tab := range 5 {
		in := &SignIn{Issuer: provider.Issuer, Name: SessionName("ann"), Groups: []string{"staff"}, Hash: HashSecret(fmt.Sprint(tab))}
		g.doAt(time.Duration(tab+1)*time.Minute, Command{Change: in})
		if _, refusal := g.Config.Authorize(HashSecret("0"), Read, g.Time); refusal != nil {
			t.Fatalf("after %d sign-ins the first session has ended: %v", tab+1, refusal)
		}
	}
}
