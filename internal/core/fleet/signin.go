package fleet

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A person who signs in through the operator's OpenID Connect provider is given a session: a token like any
// other, but short-lived. From then on no request needs the provider, and reading needs no quorum.

const (
	// SessionLife is a long shift. A change to someone's groups takes effect within it.
	SessionLife = 12 * time.Hour
	// Beyond maxSessions, the person who has most loses their oldest.
	maxSessions = 256
	// One person may begin only maxSignIns in a signInPeriod. Each changes the fleet config,
	// and a stream of those would make every change of the contract start again.
	maxSignIns, signInPeriod = 4, time.Minute

	maxGroups = 64
)

// A Provider is an OpenID Connect provider, at which the console is a client. The zero Provider is none.
type Provider struct {
	Issuer, ClientID string
	// Scopes are asked for besides openid. GroupsClaim is the ID token's claim that lists a person's groups.
	Scopes      []string
	GroupsClaim string
	// Roles gives the members of each group a role.
	Roles map[string]Role
}

// RoleOf returns the highest role that any of the groups has, or zero.
func (p *Provider) RoleOf(groups []string) (role Role) {
	for _, group := range groups {
		role = max(role, p.Roles[group])
	}
	return role
}

// validIssuer needs TLS, except on the node's own machine.
var validIssuer = regexp.MustCompile(`^(https://[^/\s]+|http://127\.0\.0\.1:\d+)(/\S*)?$`)

func (p *Provider) check() *Refusal {
	if !validIssuer.MatchString(p.Issuer) {
		return refuse(Invalid, "the issuer %q: give the provider's address, starting with https://", p.Issuer)
	}
	if p.ClientID == "" || p.GroupsClaim == "" || len(p.Roles) == 0 || len(p.Roles) > maxGroups {
		return refuse(Invalid, "give a client's id, the claim that lists groups, and roles for 1 to %d groups", maxGroups)
	}
	for _, role := range p.Roles {
		if role < Read || role > Administer {
			return refuse(Invalid, "a person's role is read, operate or administer")
		}
	}
	return nil
}

func (p *Provider) describeRoles() string {
	var roles []string
	for _, group := range slices.Sorted(maps.Keys(p.Roles)) {
		roles = append(roles, fmt.Sprintf("%v for %q", p.Roles[group], group))
	}
	return strings.Join(roles, ", ")
}

// setProvider ends every session, since each was given its role under the old rules.
func (s *State) setProvider(p *Provider) (string, *Refusal) {
	action := "turned sign-in off, and ended every session"
	if p.Issuer == "" {
		p = nil
	} else if refusal := p.check(); refusal != nil {
		return "", refusal
	} else {
		action = fmt.Sprintf("let people sign in at %s, as client %q, with the roles %s; and ended every session", p.Issuer, p.ClientID, p.describeRoles())
	}
	s.Config = s.Config.next()
	s.Config.Provider = p
	s.Config.Sessions = nil
	return action, nil
}

var unfitForName = regexp.MustCompile(`[^A-Za-z0-9_.@+-]`)

// SessionName returns the audit log's name for a person. No token's name has a colon, so none can pass for it.
// One that has to be changed or cut ends in a hash, so that no two people share it.
func SessionName(person string) string {
	const longest = 128
	name := unfitForName.ReplaceAllString(person, "_")
	if name = name[:min(len(name), longest)]; name != person {
		name += fmt.Sprintf("~%.8x", sha256.Sum256([]byte(person)))
	}
	return "oidc:" + name
}

// A SignIn begins a session. The leader has had it vouched for by the Provider, with the given groups.
type SignIn struct {
	Issuer, Name string
	Groups       []string
	Hash         []byte
}

// signIn works out the role at its place in the log, so that a sign-in cannot outrun a change of the rules.
func (s *State) signIn(in *SignIn) (string, *Refusal) {
	provider := s.Config.Provider
	if provider == nil || provider.Issuer != in.Issuer {
		return "", refuse(Conflict, "the provider has just been changed: sign in again")
	}
	session := Token{Name: in.Name, Role: provider.RoleOf(in.Groups), Hash: in.Hash, Created: s.Time, Expires: s.Time.Add(SessionLife)}
	if session.Role == 0 {
		return "", refuse(Forbidden, "%s is in no group that has a role here: ask to be put in one", in.Name)
	}
	sessions := slices.DeleteFunc(slices.Clone(s.Config.Sessions), func(old Token) bool { return old.Expires <= s.Time })
	held, recent, most := map[string]int{session.Name: 1}, 0, 1
	for _, old := range sessions {
		held[old.Name]++
		most = max(most, held[old.Name])
		if old.Name == session.Name && s.Time.Sub(old.Created).Abs() < signInPeriod {
			recent++
		}
	}
	if recent >= maxSignIns {
		return "", refuse(Busy, "%s has just signed in %d times: wait a minute", in.Name, maxSignIns)
	}
	if sessions = append(sessions, session); len(sessions) > maxSessions {
		oldest := slices.IndexFunc(sessions, func(old Token) bool { return held[old.Name] == most })
		sessions = slices.Delete(sessions, oldest, oldest+1)
	}
	s.Config = s.Config.next()
	s.Config.Sessions = sessions
	return fmt.Sprintf("signed in, with the role %v until %v", session.Role, session.Expires), nil
}
