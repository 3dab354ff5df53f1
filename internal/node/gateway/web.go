package gateway

import (
	"io"
	"net/http"

	"prearm/protocol/seal"
)

// ServeHTTP takes a sealed check-in as the body of a POST, for homes whose UDP
// is blocked. Like a datagram that is dropped, a refusal does not say why.
func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodPost {
		w.Header().Set("Allow", http.MethodPost)
		http.Error(w, "POST a sealed check-in", http.StatusMethodNotAllowed)
		return
	}
	reply, outcome := make(chan []byte, 1), Malformed
	if sealed, err := io.ReadAll(http.MaxBytesReader(w, r.Body, seal.MaxDatagram)); err == nil {
		post := []arrival{{request: request{returnPath: returnPath{web: reply}}, sealed: sealed}}
		g.newWorker().take(post, g.cfg.Clock.Now())
		outcome = post[0].outcome
	} else {
		g.counts.add(Malformed, 1)
	}

	var sealed []byte
	if outcome == underway || len(reply) > 0 {
		select {
		case sealed = <-reply:
		case <-r.Context().Done():
		case <-g.ctx.Done():
		}
	}
	switch {
	case outcome == Malformed:
		http.Error(w, "not a sealed check-in; see docs/protocol.md", http.StatusBadRequest)
	case sealed == nil:
		http.Error(w, "no reply; send it again, to another node", http.StatusServiceUnavailable)
	default:
		w.Header().Set("Content-Type", `application/cose; cose-type="cose-encrypt0"`)
		_, _ = w.Write(sealed) // if the reply is lost, the device resends its request
	}
}
