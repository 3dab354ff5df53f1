// Package frames reads equipment's WebSocket messages, none of which may end the connection.
package frames

import (
	"context"
	"io"

	"github.com/coder/websocket"
)

// Next returns the next message, cut to most bytes. It fails only if the connection does.
func Next(ctx context.Context, socket *websocket.Conn, most int64) ([]byte, error) {
	socket.SetReadLimit(-1)
	_, message, err := socket.Reader(ctx)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(message, most))
	if err == nil && int64(len(text)) == most {
		_, err = io.Copy(io.Discard, message)
	}
	return text, err
}
