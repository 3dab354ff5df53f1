package fleet

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"regexp"
	"slices"
	"time"

	"prearm/protocol/unit"
)

// A Role is what a caller may do. Whatever a token can do can be undone, so a
// stolen one costs only time (promise 9). The rest needs the Authority.
type Role uint8

// The roles. Their numbers are stored, so [ladder] has their order.
const (
	// Meter only posts the reference meter's readings.
	Meter Role = iota + 1
	// Read sees the reserve, devices and statements, and changes nothing.
	Read
	// Operate also posts readings, changes the contract, enrols devices and settles.
	Operate
	// Administer also changes tokens and keys, and takes backups.
	Administer
	// Authority is the role of whoever holds the off-line authority. No token has it.
	Authority
	// Customers reads, and enrols, tags, moves, removes and returns devices.
	Customers
)

// Each role on the ladder may do all that those before it may, but only from Operate on what Meter does.
var ladder = []Role{0, Meter, Read, Customers, Operate, Administer, Authority}

var roleNames = []string{"none", "meter", "read", "operate", "administer", "authority", "customers"}

func (r Role) String() string {
	if int(r) >= len(roleNames) {
		r = 0
	}
	return roleNames[r]
}

// Allows reports whether r may do what asks for the role need.
func (r Role) Allows(need Role) bool {
	if need == Meter && r != Meter {
		need = Operate
	}
	return slices.Index(ladder, r) >= slices.Index(ladder, need)
}

// ParseRole returns the token's role that has the given name.
func ParseRole(name string) (Role, error) {
	if i := slices.Index(roleNames, name); i > 0 && Role(i) != Authority {
		return Role(i), nil
	}
	return 0, fmt.Errorf("unknown role %q: use meter, read, customers, operate or administer", name)
}

const (
	// TokenLife is how long a token lasts unless its maker says otherwise.
	TokenLife = 90 * 24 * time.Hour
	// MaxTokenLife is the longest that its maker may ask for.
	MaxTokenLife = 366 * 24 * time.Hour
	// ExpiryNotice is the most notice that is given of a token's end.
	ExpiryNotice = 14 * 24 * time.Hour

	// maxTokens bounds the fleet config, and the work of checking a request.
	maxTokens = 256
)

// A Token is a credential for the API. Only the SHA-256 of its secret is kept. The
// secret is random and long, so it needs no salt or slow hash.
//
// Expiry is judged afresh at each use, and deletes nothing. So a clock that
// jumps ahead refuses tokens only until it is put right.
type Token struct {
	Name             string
	Role             Role
	Hash             []byte
	Created, Expires unit.UTC
	// Unconfirmed says that its revocation may have been forgotten: see [Confirmation].
	Unconfirmed bool `json:",omitempty"`
}

// The audit log's names for the cluster itself, and for the holder of the authority.
const (
	ClusterActor   = "prearm"
	AuthorityActor = "authority"
)

var validTokenName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.@-]{0,62}$`)

// CheckTokenName refuses a name that could be misread in the audit log.
func CheckTokenName(name string) error {
	if !validTokenName.MatchString(name) || name == ClusterActor || name == AuthorityActor {
		return fmt.Errorf("token name %q: use 1 to 63 letters, digits and . _ @ -, and not %q or %q", name, ClusterActor, AuthorityActor)
	}
	return nil
}

// NewToken returns a token with the given secret. It lasts for TokenLife.
func NewToken(name string, role Role, secret string, now unit.UTC) Token {
	return Token{Name: name, Role: role, Hash: HashSecret(secret), Created: now, Expires: now.Add(TokenLife)}
}

// HashSecret returns what a Token keeps of its secret.
func HashSecret(secret string) []byte {
	hash := sha256.Sum256([]byte(secret))
	return hash[:]
}

// EndsSoon reports whether the token is in the last quarter of its life and
// within ExpiryNotice of its end, or has expired.
func (t Token) EndsSoon(now unit.UTC) bool {
	return t.Expires.Sub(now) < min(ExpiryNotice, t.Expires.Sub(t.Created)/4)
}

// Authorize returns the token with the given hash, if it is valid now and has
// the role that is needed. With a need of zero, any role will do.
func (c *Config) Authorize(hash []byte, need Role, now unit.UTC) (Token, *Refusal) {
	tokens := c.Tokens
	if len(c.Sessions) > 0 {
		tokens = slices.Concat(tokens, c.Sessions)
	}
	i := slices.IndexFunc(tokens, func(t Token) bool { return subtle.ConstantTimeCompare(t.Hash, hash) == 1 })
	if i < 0 {
		return Token{}, refuse(Unauthenticated, "unknown or revoked token: an administrator can make one with prearm token create")
	}
	switch token := tokens[i]; {
	case token.Unconfirmed:
		return Token{}, refuse(Unauthenticated, "token %q is from before a restore or an accepted loss, and may have been revoked: "+
			"if it was not, run prearm token confirm with --authority", token.Name)
	case now >= token.Expires && i >= len(c.Tokens):
		return Token{}, refuse(Unauthenticated, "the session of %s expired at %v: sign in again", token.Name, token.Expires)
	case now >= token.Expires:
		return Token{}, refuse(Unauthenticated, "token %q expired at %v, and the cluster's time is %v: if that is right, "+
			"make another with prearm token create, which also works with --authority", token.Name, token.Expires, now)
	case need == Authority:
		return Token{}, refuse(Forbidden, "no token may do this, as it cannot be undone: give the cluster's authority file with --authority")
	case !token.Role.Allows(need):
		return Token{}, refuse(Forbidden, "token %q has the role %v: use one that has the role %v", token.Name, token.Role, need)
	default:
		return token, nil
	}
}

func (s *State) grant(token Token) (string, *Refusal) {
	if err := CheckTokenName(token.Name); err != nil {
		return "", refuse(Invalid, "%v", err)
	}
	if slices.Equal(token.Hash, HashSecret("")) {
		return "", refuse(Invalid, "a token needs a secret")
	}
	token.Expires = min(token.Expires, s.Time.Add(MaxTokenLife))
	tokens := s.Config.Tokens
	if slices.ContainsFunc(tokens, func(t Token) bool { return t.Name == token.Name }) {
		return "", refuse(Conflict, "there is already a token named %q: revoke it, or choose another name", token.Name)
	}
	if len(tokens) >= maxTokens {
		return "", refuse(Conflict, "there are already %d tokens: revoke some", len(tokens))
	}
	if token.Role == 0 || token.Role == Authority || !slices.Contains(ladder, token.Role) {
		return "", refuse(Invalid, "no token can have the role %v", token.Role)
	}
	s.Config = s.Config.next()
	s.Config.Tokens = append(slices.Clip(tokens), token)
	return fmt.Sprintf("made token %q, with the role %v until %v", token.Name, token.Role, token.Expires), nil
}

func (s *State) withdraw(name string) (string, *Refusal) {
	named := func(t Token) bool { return t.Name == name }
	left, sessions := slices.DeleteFunc(slices.Clone(s.Config.Tokens), named), slices.DeleteFunc(slices.Clone(s.Config.Sessions), named)
	if len(left) == len(s.Config.Tokens) && len(sessions) == len(s.Config.Sessions) {
		return "", refuse(Unknown, "there is no token named %q: see prearm token list", name)
	}
	if !slices.ContainsFunc(left, func(t Token) bool { return t.Role == Administer }) {
		return "", refuse(Conflict, "%q is the last token that may administer: make another first", name)
	}
	s.Config = s.Config.next()
	s.Config.Tokens, s.Config.Sessions = left, sessions
	return fmt.Sprintf("revoked token %q", name), nil
}

// resetTokens is one step, so that a thief cannot make a new token between two revocations.
func (s *State) resetTokens(only Token) string {
	revoked := len(s.Config.Tokens) + len(s.Config.Sessions)
	s.Config = s.Config.next()
	s.Config.Tokens, s.Config.Sessions = []Token{only}, nil
	s.Allowances = Allowances{} // the thief may have spent them
	return fmt.Sprintf("revoked all %d tokens, and made token %q, with the role %v until %v", revoked, only.Name, only.Role, only.Expires)
}
