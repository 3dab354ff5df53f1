package agent

import (
	"context"
	"crypto/subtle"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"html/template"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"

	"prearm/protocol/unit"
)

// PageConfig says where the owner's page is served.
type PageConfig struct {
	// Listen is 127.0.0.1:4980 if left out.
	Listen string `yaml:"listen"`
	// Password is asked for, with any user name. It is required beyond loopback.
	Password string `yaml:"password"`
}

const defaultListen = "127.0.0.1:4980"

func (c PageConfig) check() error {
	if c.Listen != "" && c.Password == "" && !loopback(c.Listen) {
		return fmt.Errorf("page.listen %q is open to the network: set page.password, or use 127.0.0.1:port", c.Listen)
	}
	return nil
}

func loopback(hostPort string) bool {
	host, _, err := net.SplitHostPort(hostPort)
	if err != nil {
		host = hostPort
	}
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}

//go:embed page.html
var pageText string

var pageTemplate = sync.OnceValue(func() *template.Template {
	kw := func(w unit.Watts) string { return fmt.Sprintf("%.2f kW", float64(w)/float64(unit.Kilowatt)) }
	return template.Must(template.New("page").Funcs(template.FuncMap{"kw": kw}).Parse(pageText))
})

type page struct {
	agent    *agent
	running  context.Context // ends once the agent takes no more events
	password string
	// choosing is a lock. It is held while the opt-out is changed, so that memory and disk end up agreeing.
	choosing chan struct{}
}

func newPage(running context.Context, a *agent, password string) http.Handler {
	p := &page{agent: a, running: running, password: password, choosing: make(chan struct{}, 1)}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", p.show)
	mux.HandleFunc("GET /status.json", p.show)
	mux.HandleFunc("POST /opt-out", func(w http.ResponseWriter, r *http.Request) { p.choose(w, r, true) })
	mux.HandleFunc("POST /opt-in", func(w http.ResponseWriter, r *http.Request) { p.choose(w, r, false) })
	return p.guard(http.NewCrossOriginProtection().Handler(mux))
}

func (p *page) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, given, _ := r.BasicAuth()
		switch {
		case p.password == "" && !loopback(r.Host): // DNS rebinding: another site's name, pointed at this box
			http.Error(w, "without a password this page answers only to localhost", http.StatusForbidden)
		case p.password != "" && subtle.ConstantTimeCompare([]byte(given), []byte(p.password)) != 1:
			w.Header().Set("WWW-Authenticate", `Basic realm="prearm"`)
			http.Error(w, "give the page's password", http.StatusUnauthorized)
		default:
			w.Header().Set("Cache-Control", "no-store")
			w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; form-action 'self'; frame-ancestors 'none'")
			next.ServeHTTP(w, r)
		}
	})
}

func (p *page) show(w http.ResponseWriter, r *http.Request) {
	status, err := p.agent.ask(r.Context(), func(unit.Instant) {})
	switch {
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case r.URL.Path == "/":
		_ = pageTemplate().Execute(w, status) // fails only if the browser has gone
	default:
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(status)
	}
}

func (p *page) choose(w http.ResponseWriter, r *http.Request, out bool) {
	// A choice that has come stands, though its sender hangs up or the agent is stopping.
	// An opt-out must not wait behind a write to a disk that has hung.
	if out {
		_, _ = p.agent.ask(p.running, p.agent.opt(true))
	}
	p.choosing <- struct{}{}
	_, err := p.agent.ask(p.running, p.agent.opt(out))
	if unsaved := p.agent.saveOptOut(out); unsaved != nil && err == nil {
		err = fmt.Errorf("done, but only until the agent restarts: %w", unsaved)
	}
	<-p.choosing
	switch {
	case err != nil:
		http.Error(w, err.Error(), http.StatusInternalServerError)
	case strings.Contains(r.Header.Get("Accept"), "text/html"):
		http.Redirect(w, r, "/", http.StatusSeeOther)
	default:
		p.show(w, r)
	}
}

func (a *agent) opt(out bool) func(unit.Instant) {
	return func(now unit.Instant) {
		a.optedOut = out
		a.updateEquipment(now)
	}
}

// ask makes a change on the device's goroutine, and returns the status after it.
func (a *agent) ask(ctx context.Context, change func(unit.Instant)) (Status, error) {
	answer := make(chan Status, 1)
	if !a.post(ctx, func(now unit.Instant) { change(now); answer <- a.status(now) }) {
		return Status{}, errors.New("the agent is stopping")
	}
	return <-answer, nil
}
