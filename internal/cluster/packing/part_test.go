package packing

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestMessagesWithAPartEndWithItAndUnpackWhole(t *testing.T) {
	some := func(t *rapid.T, label string) []byte {
		return bytes.Repeat(rapid.SliceOf(rapid.Byte()).Draw(t, label), rapid.IntRange(0, 1000).Draw(t, "times"))
	}
	scratch := new([]byte)
	rapid.Check(t, func(t *rapid.T) {
		common := append([]byte{2}, some(t, "common")...)
		part, message := NewPart(common), slices.Concat([]byte{1}, some(t, "before"), common, some(t, "after"))
		packed := part.Pack(message, common)
		if !bytes.HasSuffix(packed, part) || !bytes.Equal(PartOf(packed), part) {
			t.Fatal("it does not end with its part")
		}
		if got, err := UnpackInto(scratch, packed); err != nil || !bytes.Equal(got, message) {
			t.Fatalf("%d bytes came back as %d, with error %v", len(message), len(got), err)
		}
	})
}

func TestAMessageThatLacksThePartIsPackedWithoutIt(t *testing.T) {
	common, message := bytes.Repeat([]byte{1}, 2*onePacket), bytes.Repeat([]byte{2}, 3*onePacket)
	if !bytes.Equal(NewPart(common).Pack(message, common), Pack(message)) {
		t.Error("it was packed otherwise")
	}
}

func TestADamagedMessageWithAPartIsRefused(t *testing.T) {
	common := bytes.Repeat([]byte{2}, 2*onePacket)
	whole := NewPart(common).Pack(append([]byte{1}, common...), common)
	farPlace := slices.Clone(whole)
	farPlace[len(joined)]++
	damaged := [][]byte{farPlace, append(slices.Clip(whole), 0)}
	for size := 1; size < len(whole); size++ {
		damaged = append(damaged, whole[:size])
	}
	for _, bad := range damaged {
		if _, err := Unpack(bad); err == nil {
			t.Errorf("unpacked %x", bad)
		}
	}
}
