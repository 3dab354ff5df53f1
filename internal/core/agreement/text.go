package agreement

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"slices"

	"prearm/internal/core/fleet"
)

// A Hash is the SHA-256 of a config's JSON, in hex.
type Hash string

// A Text is a config as it is signed.
type Text struct {
	JSON   []byte
	Hash   Hash
	Config *fleet.Config
}

// HashOf returns the hash of a config's JSON.
func HashOf(text []byte) Hash {
	sum := sha256.Sum256(text)
	return Hash(hex.EncodeToString(sum[:]))
}

// Write encodes a config.
func Write(c *fleet.Config) *Text {
	text, _ := json.Marshal(c) // it came from JSON
	return &Text{JSON: text, Hash: HashOf(text), Config: c}
}

// Read decodes a config.
func Read(text []byte) (*Text, error) {
	t := &Text{JSON: text, Hash: HashOf(text), Config: new(fleet.Config)}
	return t, json.Unmarshal(text, t.Config)
}

// Keep remembers a text in place of the oldest, so that it is decoded once, however many peers offer it.
func (r *Record[S]) Keep(t *Text) {
	r.texts = append(slices.DeleteFunc(r.texts, func(old *Text) bool { return old.Hash == t.Hash }), t)
	r.texts = slices.Delete(r.texts, 0, max(len(r.texts)-kept, 0))
}

// Kept returns a text that is remembered, or nil.
func (r *Record[S]) Kept(hash Hash) *Text {
	if i := slices.IndexFunc(r.texts, func(t *Text) bool { return t.Hash == hash }); i >= 0 {
		return r.texts[i]
	}
	return nil
}

// A Patch turns one text into another.
type Patch struct {
	From, To Hash
	Edits    []Edit `json:",omitempty"`
}

// An Edit keeps the next bytes of a text, and replaces some that follow.
type Edit struct {
	Keep, Drop int
	Add        []byte
}

// Diff returns a patch with at most one edit for each of the config's fields.
func Diff(from, to *Text) *Patch {
	p, old := &Patch{From: from.Hash, To: to.Hash}, fields(from.JSON)
	var keep int
	for _, f := range fields(to.JSON) {
		// A field that has gone is replaced along with the next.
		through := slices.IndexFunc(old, func(o field) bool { return o.name == f.name }) + 1
		var was []byte
		for _, o := range old[:through] {
			was = append(was, o.text...)
		}
		old = old[through:]
		head, tail := common(was, f.text)
		if keep += head; !bytes.Equal(was, f.text) {
			p.Edits = append(p.Edits, Edit{Keep: keep, Drop: len(was) - head - tail, Add: f.text[head : len(f.text)-tail]})
			keep = tail
		}
	}
	return p
}

type field struct {
	name json.Token
	text []byte
}

// fields cuts a JSON object after each of its values.
func fields(object []byte) (all []field) {
	decoder := json.NewDecoder(bytes.NewReader(object))
	_, err := decoder.Token()
	var value json.RawMessage
	for start := int64(0); err == nil && decoder.More(); start = decoder.InputOffset() {
		name, _ := decoder.Token()
		err = decoder.Decode(&value)
		all = append(all, field{name, object[start:decoder.InputOffset()]})
	}
	return append(all, field{text: object[decoder.InputOffset():]})
}

// common returns how many bytes two texts share at their start, and then at their end.
func common(a, b []byte) (head, tail int) {
	shorter := min(len(a), len(b))
	for head < shorter && a[head] == b[head] {
		head++
	}
	for head+tail < shorter && a[len(a)-1-tail] == b[len(b)-1-tail] {
		tail++
	}
	return head, tail
}

var errMisfit = errors.New("the patch fits no fleet config that this node has")

// Apply returns the patched text. from may be nil, which is an error.
func (p *Patch) Apply(from *Text) (*Text, error) {
	if from == nil {
		return nil, errMisfit
	}
	rest, text := from.JSON, make([]byte, 0, len(from.JSON))
	for _, e := range p.Edits {
		if e.Keep < 0 || e.Drop < 0 || e.Drop > len(rest)-e.Keep {
			return nil, errMisfit
		}
		text, rest = append(append(text, rest[:e.Keep]...), e.Add...), rest[e.Keep+e.Drop:]
	}
	patched, err := Read(append(text, rest...))
	if patched.Hash != p.To {
		return nil, errMisfit
	}
	return patched, err
}
