package fleet

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/unit"
)

const (
	// RotationInterval is how long one secret is the newest.
	RotationInterval = 24 * time.Hour
	// RetirementDelay is how long older secrets stay good after that. Homes renew
	// their keys in a minute or so; the rest is for those that are cut off, so that
	// they need no handshake when they come back with reports.
	RetirementDelay = 12 * time.Hour
	// leastRotationInterval keeps a clock that jumps about from rotating faster than homes renew.
	leastRotationInterval = 10 * time.Minute
	// lostSecretTimeout is how long a leader asks its peers for the newest secret
	// before it makes another.
	lostSecretTimeout = 2 * time.Second
	// maxSecrets bounds the secrets that are good at once; the oldest is dropped. So even if
	// restarts keep resetting the RetirementDelay, no secret outlives four rotations.
	maxSecrets = 4

	// serialsPerLoss is more changes of the nodes than one accepted loss can be expected to take back.
	serialsPerLoss = 100
	// MaxSkip bounds [Keys.Skip], so that no stolen node can use it to drive serials past that of a theft.
	MaxSkip = 5 * serialsPerLoss
)

// Keys is the public side of what protects the devices' traffic. The secrets
// themselves pass from node to node, and are in no log, snapshot or backup.
type Keys struct {
	// Authority is the public key that signs the Directory. Homes trust no other list of nodes.
	Authority checkin.PublicKey
	Directory []byte
	// LastTheft is a copy of the Directory's, so that reading it needs no check of a signature.
	LastTheft uint64 `json:",omitempty"`
	// Skip is how many serials after the Directory's are not to be used. An accepted
	// loss may have taken back directories that had them, and that homes still hold.
	Skip uint64 `json:",omitempty"`

	// Secrets are those that are good now, oldest first. Nodes destroy any other.
	Secrets []SecretName
	// Epoch is that of the last secret made.
	Epoch checkin.Epoch
	// Wanted says that the leader is to make a new secret.
	Wanted bool
	// Revision rises with every change to the Keys.
	Revision uint64
}

// A SecretName lets a node check a secret that a peer gives it.
type SecretName struct {
	Epoch       checkin.Epoch
	Fingerprint []byte
	Made        unit.UTC
}

// Rekey asks for a new secret.
type Rekey struct {
	// Discard destroys the old ones at once, so that every home must make a
	// handshake before its next check-in. It is for when one has been stolen.
	Discard bool
}

// Rotate is the leader's step, which is taken only if the keys are still at the
// Revision that it was worked out from. With a Fingerprint it names a new
// secret, and without one it retires all but the newest.
type Rotate struct {
	Revision    uint64
	Fingerprint []byte
}

// RotationDue reports whether the leader is to make a secret. known is how long
// it has known of the newest, on its monotonic clock, and held says whether it has its value.
// A wrong calendar can only bring a rotation forward, which does no harm.
func (k *Keys) RotationDue(now unit.UTC, known time.Duration, held bool) bool {
	if k.Wanted || len(k.Secrets) == 0 {
		return true
	}
	if !held {
		return known >= lostSecretTimeout
	}
	age := now.Sub(k.Secrets[len(k.Secrets)-1].Made).Abs()
	return max(age, known) >= RotationInterval && known >= leastRotationInterval
}

// RetirementDue reports whether the older secrets are to be destroyed. Doing that
// early would send homes into a handshake, so only the monotonic clock counts.
func (k *Keys) RetirementDue(known time.Duration) bool {
	return len(k.Secrets) > 1 && known >= RetirementDelay
}

// OpenDirectory returns the directory, which was checked before it was taken.
func (k *Keys) OpenDirectory() (*directory.Directory, error) {
	return directory.Open(k.Authority, k.Directory)
}

// changeKeys returns the keys of the next fleet config, for the caller to edit.
func (s *State) changeKeys() *Keys {
	s.Config = s.Config.next()
	s.Config.Keys.Revision++
	return &s.Config.Keys
}

func (s *State) rekey(r Rekey) string {
	keys := s.changeKeys()
	keys.Wanted = true
	if r.Discard {
		keys.Secrets = nil
		return "destroyed the secrets behind every device's traffic key"
	}
	return "asked for a new secret behind the devices' traffic keys"
}

func (s *State) rotate(r Rotate) (string, *Refusal) {
	if r.Revision != s.Config.Keys.Revision {
		return "", refuse(Conflict, "the keys changed meanwhile")
	}
	keys := s.changeKeys()
	if r.Fingerprint == nil {
		keys.Secrets = keys.Secrets[max(len(keys.Secrets)-1, 0):]
		return fmt.Sprintf("destroyed the secrets from before epoch %d", keys.Epoch), nil
	}
	keys.Epoch++
	keys.Wanted = false
	keys.Secrets = append(slices.Clip(keys.Secrets), SecretName{Epoch: keys.Epoch, Fingerprint: r.Fingerprint, Made: s.Time})
	keys.Secrets = keys.Secrets[max(len(keys.Secrets)-maxSecrets, 0):]
	if r.Revision == 0 {
		return "", nil // it is part of the founding
	}
	return fmt.Sprintf("made the secret of epoch %d", keys.Epoch), nil
}

// onlyAdds reports whether a home that keeps the held directory trusts nothing that the next has dropped.
func onlyAdds(held, next *directory.Directory) bool {
	dropped := func(n directory.Node) bool { return !slices.Contains(next.Nodes, n) }
	return next.LastTheft == held.LastTheft && len(next.Nodes) > len(held.Nodes) && !slices.ContainsFunc(held.Nodes, dropped)
}

// publish takes a newer directory. Unless that only adds nodes, it also asks for a new secret, which
// brings every home to a handshake, and so to the directory. If the directory tells of a
// theft, the same step destroys the old secrets and tells the shards.
func (s *State) publish(x *Publish) (string, *Refusal) {
	signed, follows := x.Directory, x.Follows
	next, err := directory.Open(s.Config.Keys.Authority, signed)
	if err != nil {
		return "", refuse(Invalid, "%v: sign it with this cluster's authority.json", err)
	}
	if slices.Equal(signed, s.Config.Keys.Directory) {
		return "", nil
	}
	held, err := s.Config.Keys.OpenDirectory()
	switch {
	case err != nil:
	case next.Serial <= held.Serial:
		return "", refuse(Conflict, "directory %d is no newer than the cluster's %d: sign another", next.Serial, held.Serial)
	case next.Serial <= held.Serial+min(s.Config.Keys.Skip, MaxSkip):
		return "", refuse(Conflict, "homes may hold another directory %d, from before the accepted loss: sign another", next.Serial)
	case follows != 0 && follows != held.Serial:
		return "", refuse(Conflict, "directory %d would undo directory %d, which was signed meanwhile: sign another", next.Serial, held.Serial)
	}
	keys := s.changeKeys()
	keys.Directory = signed
	if err != nil || keys.Skip > 0 || !onlyAdds(held, next) { // after a loss, homes may hold a directory that is forgotten
		keys.Wanted = true
	}
	keys.Skip = 0
	gateways := make([]string, len(next.Nodes))
	for i, n := range next.Nodes {
		gateways[i] = fmt.Sprintf("node %d at %s", n.ID, n.UDP)
	}
	action := fmt.Sprintf("published directory %d: %s", next.Serial, strings.Join(gateways, ", "))
	if next.LastTheft > keys.LastTheft {
		keys.LastTheft = next.LastTheft
		keys.Secrets = nil
		s.Config.Rollout.Revision++
		action += "; a node was stolen, so every secret is destroyed"
	}
	if x.Recalls {
		s.missOtherRestore()
		action += "; homes were called back from another restore, whose nodes count as the stolen ones"
	}
	return action, nil
}
