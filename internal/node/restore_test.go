package node_test

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"io"
	"io/fs"
	"testing"

	"prearm/internal/cluster/multiraft"
	"prearm/internal/cluster/raftstore"
	"prearm/internal/node"
	"prearm/internal/node/backup"
	"prearm/internal/node/nodedir"
)

// spoil overwrites most of the snapshot in a group's backup, and mends its frame's checksum.
func (b bench) spoil(group []byte) {
	snapshot, err := multiraft.SnapshotIn(bytes.NewReader(group))
	b.must(err)
	end := 4 + int(binary.BigEndian.Uint32(group))
	copy(group[end-len(snapshot)+1:end], bytes.Repeat([]byte{0xff}, len(snapshot)))
	copy(group, raftstore.WithChecksum(bytes.Clone(group[:end])))
}

func TestASoundBackupThatCannotBeDecodedDoesNotRestore(t *testing.T) {
	takeBackup(t, func(b bench, _ []*node.Node, file []byte) {
		authority := b.authority("/first")
		signer, err := nodedir.LoadIdentity(b.Disk, nodedir.IdentityPath("/first", "a"))
		b.must(err)
		sound, err := openBytes(file, authority)
		b.must(err)
		for _, group := range []string{"fleet", "shard-1"} {
			var other bytes.Buffer
			_, err := backup.Write(&other, signer, &backup.Seal{Begun: 1}, func(plain io.Writer) error {
				out := zip.NewWriter(plain)
				for _, member := range sound.Members.File {
					var data bytes.Buffer
					b.must(sound.Read(member.Name, func(r io.Reader) error { _, err := data.ReadFrom(r); return err }))
					if member.Name == group {
						b.spoil(data.Bytes())
					}
					w, err := backup.AddMember(out, member.Name)
					b.must(err)
					_, err = data.WriteTo(w)
					b.must(err)
				}
				return out.Close()
			})
			b.must(err)
			opened, err := openBytes(other.Bytes(), authority)
			b.must(err)
			says(b.T, opened.Restore(b.Disk, authority, opened.Sites(), "/third"), group+": the backup is undamaged, but this program cannot decode it")
			if left, _ := b.Disk.List("/third"); len(left) > 0 {
				b.Errorf("it left %v", left)
			}
		}
	})
}

func TestABackupRestoresHoweverLargeItsFleetConfig(t *testing.T) {
	takeBackup(t, func(b bench, _ []*node.Node, file []byte) {
		authority := b.authority("/first")
		sound, err := openBytes(file, authority)
		b.must(err)
		var large bytes.Buffer
		_, err = backup.Write(&large, b.identity("/first", "a"), &backup.Seal{Begun: sound.Begun}, func(plain io.Writer) error {
			out := zip.NewWriter(plain)
			for _, member := range sound.Members.File {
				data, err := fs.ReadFile(sound.Members, member.Name)
				b.must(err)
				if member.Name == backup.ManifestName {
					data = append(bytes.Repeat([]byte(" "), 17<<20), data...)
				}
				w, err := backup.AddMember(out, member.Name)
				b.must(err)
				_, err = w.Write(data)
				b.must(err)
			}
			return out.Close()
		})
		b.must(err)
		opened, err := openBytes(large.Bytes(), authority)
		b.must(err)
		b.must(opened.Restore(b.Disk, authority, opened.Sites(), "/third"))
	})
}
