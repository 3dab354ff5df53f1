package agent

import (
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"prearm/protocol/checkin"
	"prearm/protocol/field"
	"prearm/protocol/plan"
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
		return field.Errorf("page.listen", "page.listen %q is open to the network: set page.password, or use 127.0.0.1:port", c.Listen)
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

type page struct {
	running  context.Context // ends once the agents take no more events
	password string
	// choosing is a lock on the owner's choices in memory, and on newest. saving is one on their files. A choice
	// acts before it waits for that, since a disk may hang (promise 7).
	choosing, saving chan struct{}
	// newest has the write of each choice as it was last made.
	newest map[choice]func() error
}

// A choice is a device's opt-out, or its limits.
type choice struct {
	of   *agent
	file string
}

// save writes a choice as it stands by its turn, so that memory and disk end up agreeing.
func (p *page) save(c choice) error {
	p.saving <- struct{}{}
	defer func() { <-p.saving }()
	p.choosing <- struct{}{}
	write := p.newest[c]
	<-p.choosing
	return write()
}

func newPage(running context.Context, password string, agents ...*agent) http.Handler {
	p := &page{running: running, password: password, choosing: make(chan struct{}, 1), saving: make(chan struct{}, 1), newest: map[choice]func() error{}}
	mux := http.NewServeMux()
	for pattern, serve := range map[string]func(http.ResponseWriter, *http.Request, []*agent){
		"GET /{$}":         p.show,
		"GET /status.json": p.show,
		"GET /limits":      p.show,
		"POST /limits":     p.setLimits,
		"POST /opt-out":    p.choose,
		"POST /opt-in":     p.choose,
		"GET /schedule":    p.schedule,
		"PUT /schedule":    p.schedule,
		"DELETE /schedule": p.schedule,
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			name := r.URL.Query().Get("device")
			if meant := slices.DeleteFunc(slices.Clone(agents), func(a *agent) bool { return name != "" && a.credential.Name != name }); len(meant) > 0 {
				serve(w, r, meant)
			} else {
				http.Error(w, "no device here has that name", http.StatusNotFound)
			}
		})
	}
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

// SiteStatus is what the owner of several devices is shown.
type SiteStatus struct {
	Devices []Status      `json:"devices"`
	Export  *ExportStatus `json:"export,omitempty"`
	Import  *ExportStatus `json:"import,omitempty"`
}

// A view is what a page is made from.
type view struct {
	SiteStatus
	// Refusal is why the owner's last change was not made.
	Refusal error
}

func (p *page) show(w http.ResponseWriter, r *http.Request, agents []*agent) {
	p.render(w, r, agents, nil)
}

func (p *page) render(w http.ResponseWriter, r *http.Request, agents []*agent, refusal error) {
	v := view{Refusal: refusal}
	for _, a := range agents {
		status, err := a.ask(r.Context(), func(unit.Instant) {})
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		switch v.Devices = append(v.Devices, status); {
		case a.tap == nil:
		case a.side() == plan.High:
			v.Import = a.tap.status()
		default:
			v.Export = a.tap.status()
		}
	}
	if refusal != nil {
		w.WriteHeader(http.StatusUnprocessableEntity)
	}
	if name := r.URL.Path; refusal != nil || r.Method != http.MethodPost && name != "/status.json" {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		_, _ = io.WriteString(w, v.html(name)) // fails only if the browser has gone
		return
	}
	var answer any = v.SiteStatus
	if len(agents) == 1 {
		answer = struct {
			Status
			Export *ExportStatus `json:"export,omitempty"`
			Import *ExportStatus `json:"import,omitempty"`
		}{v.Devices[0], v.Export, v.Import}
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(answer)
}

func fromBrowser(r *http.Request) bool { return strings.Contains(r.Header.Get("Accept"), "text/html") }

// answerChange answers a change that was made, or has failed on its way.
func (p *page) answerChange(w http.ResponseWriter, r *http.Request, agents []*agent, failed, unsaved error) {
	switch {
	case failed != nil:
		http.Error(w, failed.Error(), http.StatusInternalServerError)
	case unsaved != nil:
		http.Error(w, "done, but only until the agent restarts: "+unsaved.Error(), http.StatusInternalServerError)
	case fromBrowser(r):
		http.Redirect(w, r, "/", http.StatusSeeOther)
	default:
		p.show(w, r, agents)
	}
}

func (p *page) choose(w http.ResponseWriter, r *http.Request, agents []*agent) {
	// A choice that has come stands, though its sender hangs up or the agent is stopping.
	out := r.URL.Path == "/opt-out"
	var failed, unsaved error
	p.choosing <- struct{}{}
	for _, a := range agents {
		_, err := a.ask(p.running, a.opt(out))
		failed = cmp.Or(failed, err)
		p.newest[choice{a, optOutFile}] = func() error { return a.saveOptOut(out) }
	}
	<-p.choosing
	for _, a := range agents {
		unsaved = errors.Join(unsaved, p.save(choice{a, optOutFile}))
	}
	p.answerChange(w, r, agents, failed, unsaved)
}

func (p *page) setLimits(w http.ResponseWriter, r *http.Request, agents []*agent) {
	r.Body = http.MaxBytesReader(w, r.Body, 1<<10)
	if r.ParseForm() != nil || len(r.PostForm) == 0 || slices.ContainsFunc(agents[1:], func(a *agent) bool { return a.credential.Name != agents[0].credential.Name }) {
		http.Error(w, "post the limits as a form, and if there are several devices, name one with ?device=NAME", http.StatusBadRequest)
		return
	}
	var after Status
	var failed, refusal, unsaved error
	p.choosing <- struct{}{}
	for _, a := range agents { // two, for a battery that is in two fleets
		if failed == nil {
			after, failed = a.ask(p.running, func(now unit.Instant) { refusal = a.changeLimits(now, r.PostForm) })
		}
	}
	limits, changed := choice{agents[0], limitsFile}, failed == nil && refusal == nil
	if changed {
		p.newest[limits] = func() error { return agents[0].saveLimits(after.Limits) }
	}
	<-p.choosing
	if changed {
		unsaved = p.save(limits)
	}
	switch {
	case refusal == nil:
		p.answerChange(w, r, agents, failed, unsaved)
	case fromBrowser(r):
		p.render(w, r, agents, refusal)
	default:
		http.Error(w, refusal.Error(), http.StatusUnprocessableEntity)
	}
}

func (a *agent) changeLimits(now unit.Instant, form url.Values) error {
	limits, err := a.limits.with(form)
	if kind := a.credential.Kind; err == nil {
		err = limits.checkFor(kind == checkin.Battery, a.thermometer, kind == checkin.EVCharger)
	}
	if err == nil {
		a.limits, a.limitsFault = limits, nil
		a.updateEquipment(now)
	}
	return err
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
