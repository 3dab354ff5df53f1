package fleet

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"

	"prearm/internal/unit"
)

// A Role is what a token may do. Each may do all that the one before may.
type Role uint8

// The roles.
const (
	// Read sees the reserve, devices and statements.
	Read Role = iota + 1
	// Operate also changes the contract, enrols devices and settles.
	Operate
	// Administer also changes tokens, keys and nodes.
	Administer
)

var roleNames = []string{"none", "read", "operate", "administer"}

func (r Role) String() string {
	if r > Administer {
		r = 0
	}
	return roleNames[r]
}

// ParseRole returns the role with the given name.
func ParseRole(name string) (Role, error) {
	if i := slices.Index(roleNames, name); i > 0 {
		return Role(i), nil
	}
	return 0, fmt.Errorf("unknown role %q: use read, operate or administer", name)
}

// A Token is a credential for the API. Its secret is random and long, so a
// plain hash hides it.
type Token struct {
	Name    string
	Role    Role
	Hash    []byte
	Created unit.UTC
}

// NewToken returns the token that the given secret presents.
func NewToken(name string, role Role, secret string, now unit.UTC) Token {
	hash := sha256.Sum256([]byte(secret))
	return Token{Name: name, Role: role, Hash: hash[:], Created: now}
}

// Token returns the token that a secret presents, if there is one.
func (c *Charter) Token(secret string) (Token, bool) {
	hash := sha256.Sum256([]byte(secret))
	for _, token := range c.Tokens {
		if subtle.ConstantTimeCompare(token.Hash, hash[:]) == 1 {
			return token, true
		}
	}
	return Token{}, false
}
