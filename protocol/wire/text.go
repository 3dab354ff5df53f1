package wire

import "encoding/base64"

// Text returns a message in base 64, for a value that is kept in JSON.
func Text(message []byte) []byte { return base64.StdEncoding.AppendEncode(nil, message) }

// ReadText has read take the whole of the message that [Text] was given.
func ReadText(text []byte, read func(*Reader)) error {
	message, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	r := NewReader(message)
	read(&r)
	return r.End()
}
