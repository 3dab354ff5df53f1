package agent

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"prearm/api"
	"prearm/internal/sys/durable"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/plan"
)

// MakeKey returns the device's key that is in a file, and first makes it if there is none.
func MakeKey(path string) (handshake.DeviceKey, error) {
	key := handshake.NewDeviceKey()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return loadKey(path)
	} else if err != nil {
		return key, err
	}
	_, err = fmt.Fprintf(file, "%x\n", key[:])
	return key, errors.Join(err, file.Sync(), file.Close(), durable.SyncDir(durable.OS, filepath.Dir(path)))
}

// withRemedy adds the remedy for a file that a command makes, and that cannot be read.
func withRemedy(what, command string, err error) error {
	if errors.Is(err, os.ErrPermission) {
		return fmt.Errorf("%s: %w; let the agent's user read it", what, err)
	}
	return fmt.Errorf("%s: %w; %s makes one", what, err, command)
}

func loadKey(path string) (key handshake.DeviceKey, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return key, withRemedy("key", "prearm-agent keygen", err)
	}
	if err := key.UnmarshalText(bytes.TrimSpace(text)); err != nil {
		return key, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

// loadKey returns the key that the credential was made for.
func (c Config) loadKey(credential api.Credential) (handshake.DeviceKey, error) {
	path := c.Key
	if path == "" {
		path = filepath.Join(filepath.Dir(c.Credential), "device.key")
	}
	key, err := loadKey(path)
	if err == nil && key.Public() != credential.PublicKey {
		err = fmt.Errorf("%s is not for the key in %s: enrol the public half that prearm-agent keygen prints", c.Credential, path)
	}
	return key, err
}

// A keysRecord is the directory and the traffic key that the agent has fetched. It is ignored if the
// credential has changed since, so that a new credential always takes effect.
type keysRecord struct {
	// Authority is that of the cluster whose state is in the same folder. Earlier releases leave it out.
	Authority  checkin.PublicKey `json:",omitzero"`
	Credential []byte            // its digest
	Directory  []byte
	Key        handshake.TrafficKey
	// Revocation holds under any credential that has the same id and key.
	Revocation *handshake.Revocation `json:",omitempty"`
}

// keysSize is what the file is padded to. It has room for the largest directory.
const keysSize = directory.MaxSize * 3 / 2

// mayBeOf reports whether the record names a credential's cluster, or none. Three of its fields can, and any one is
// enough, since the others may be damaged.
func (r keysRecord) mayBeOf(own api.Credential) bool {
	_, err := directory.Open(own.Authority, r.Directory)
	namesNone := r.Authority == (checkin.PublicKey{}) && r.Directory == nil
	return namesNone || r.Authority == own.Authority || err == nil || r.fetchedUnder(own)
}

// fetchedUnder reports whether the record was made under a credential, by this agent or by the first release's,
// which read only some of it.
func (r keysRecord) fetchedUnder(credential api.Credential) bool {
	first := credential
	first.FallbackLimit, first.Fallback.Levels = 0, api.Levels{}
	first.Envelope.Side, first.Envelope.Timed, first.Envelope.SlowRestore, first.Envelope.Continuous = plan.Low, 0, false, 0
	return bytes.Equal(r.Credential, digest(credential)) || bytes.Equal(r.Credential, digest(first))
}

func digest(credential api.Credential) []byte {
	text, err := json.Marshal(credential)
	if err != nil {
		panic(err) // it came from JSON
	}
	sum := sha256.Sum256(text)
	return sum[:]
}

// keys returns nothing if the file is missing or damaged, which costs a handshake.
func (f folder) keys() (record keysRecord) {
	text, err := os.ReadFile(f.path(keysFile))
	if err != nil || json.Unmarshal(text, &record) != nil {
		return keysRecord{}
	}
	return record
}

// writeKeys works on a full disk, since a home that forgets where the nodes have gone may never find them.
func (f folder) writeKeys(record keysRecord) error {
	text, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return f.rewrite(keysFile, fmt.Appendf(nil, "%-*s", keysSize, text))
}

func (f folder) loadKept(credential api.Credential) handshake.Kept {
	record := f.keys()
	if record.Revocation != nil && record.Revocation.Valid(credential.Authority, credential.ID, credential.PublicKey) {
		return handshake.Kept{Revocation: record.Revocation}
	}
	listed, err := directory.Open(credential.Authority, record.Directory)
	if err != nil || !record.fetchedUnder(credential) {
		return handshake.Kept{}
	}
	return handshake.Kept{Directory: listed, Key: record.Key}
}

func (f folder) saveKept(credential api.Credential, kept handshake.Kept) error {
	record := keysRecord{Authority: credential.Authority, Credential: digest(credential), Key: kept.Key, Revocation: kept.Revocation}
	if kept.Directory != nil {
		record.Directory = kept.Directory.Signed
	}
	return f.writeKeys(record)
}
