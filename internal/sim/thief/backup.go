package thief

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"filippo.io/age"

	"prearm/internal/node/bootstrap"
	"prearm/protocol/seal"
)

// MisuseBackup searches a backup for secrets, tries another key on it, and edits it. It returns an
// error unless nothing is found, and only the unchanged file opens, with the real authority's key.
func MisuseBackup(ctx context.Context, target *Target, file []byte, secret seal.Secret, authority bootstrap.Authority) error {
	open := func(file []byte, authority bootstrap.Authority) error {
		_, err := bootstrap.OpenBackup(bytes.NewReader(file), int64(len(file)), authority)
		return err
	}
	homes, homesErr := target.devices(ctx)
	otherKey, keyErr := age.GenerateHybridIdentity()
	if err := errors.Join(homesErr, keyErr, open(file, authority)); err != nil {
		return err
	}

	home := homes[0]
	for _, plain := range [][]byte{secret.Value[:], home.PublicKey[:], []byte(home.Name), []byte(home.Region), []byte(target.Gateways[0].String())} {
		if bytes.Contains(file, plain) {
			return fmt.Errorf("the backup shows %q", plain)
		}
	}
	guess := authority
	guess.BackupKey = otherKey.String()
	if open(file, guess) == nil {
		return errors.New("another key opens the backup")
	}
	for eighth := 1; eighth < 8; eighth++ {
		at := len(file) * eighth / 8
		edited := bytes.Clone(file)
		edited[at] ^= 1
		if open(edited, authority) == nil || open(file[:at], authority) == nil {
			return fmt.Errorf("a backup that was changed or cut at byte %d of %d restores", at, len(file))
		}
	}
	return nil
}
