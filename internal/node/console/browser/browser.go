// Package browser drives a real Chromium, for tests of pages.
package browser

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
)

// stepTimeout bounds every step. It is long enough for a slow machine that is
// running other tests, and no test measures speed with it.
const stepTimeout = 90 * time.Second

// A Tab is one page. Any step that goes wrong ends the test.
type Tab struct {
	t         testing.TB
	ctx       context.Context
	downloads string
}

// Open starts a browser the size of a wall display, or skips the test if there
// is none. The test fails if a page throws or breaks its security policy.
func Open(t testing.TB) *Tab {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(find(t)), chromedp.IgnoreCertErrors)
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	tab := &Tab{t: t, downloads: t.TempDir()}
	allocator, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	var listening sync.WaitGroup
	t.Cleanup(listening.Wait)
	tab.ctx, stop = chromedp.NewContext(allocator)
	t.Cleanup(stop)
	// The first call starts the browser, which lives as long as that call's context.
	if err := chromedp.Do(tab.ctx, chromedp.EmulateViewport(1920, 1080)); err != nil {
		t.Fatalf("start Chromium: %v", err)
	}
	_, err := chromedp.CallBrowser(tab.ctx, cdpbrowser.SetDownloadBehavior,
		cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: tab.downloads})
	tab.must("allow downloads", err)

	messages := chromedp.Console(tab.ctx)
	listening.Go(func() {
		for message, err := range messages {
			if err == nil && isBug(message) {
				t.Errorf("the page says: %s", message.Text)
			}
		}
	})
	return tab
}

func find(t testing.TB) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skip("this test needs Chromium: apt-get install chromium")
	return ""
}

// isBug leaves out failed requests, which the tests cause on purpose.
func isBug(m chromedp.ConsoleMessage) bool {
	return m.Type == chromedp.ConsoleException || m.Type == chromedp.ConsoleError && m.Source != "network"
}

func (tab *Tab) must(what string, err error) {
	tab.t.Helper()
	if err != nil {
		text, _ := run(tab, chromedp.Evaluate[string]("document.body.innerText"))
		tab.t.Fatalf("%s: %v\nThe page reads:\n%s", what, err, text)
	}
}

func run[T any](tab *Tab, action chromedp.Action[T]) (T, error) {
	ctx, cancel := context.WithTimeout(tab.ctx, stepTimeout)
	defer cancel()
	return chromedp.Run(ctx, action)
}

// Visit loads a page.
func (tab *Tab) Visit(url string) {
	tab.t.Helper()
	_, err := run(tab, chromedp.Navigate(url))
	tab.must("visit "+url, err)
}

// Resize gives the page a screen of another size.
func (tab *Tab) Resize(width, height int64) {
	tab.t.Helper()
	tab.must("resize", chromedp.Do(tab.ctx, chromedp.EmulateViewport(width, height)))
}

// Await waits until the selector picks something visible whose text matches
// the pattern, and returns that text.
func (tab *Tab) Await(selector, pattern string) string {
	tab.t.Helper()
	const look = `(selector, pattern) => {
		const found = [...document.querySelectorAll(selector)].find((e) => e.checkVisibility() && new RegExp(pattern).test(e.innerText));
		return found && [found.innerText];
	}`
	return tab.poll("wait for "+selector+" to match "+pattern, look, selector, pattern)
}

// Click waits until the selector picks something that can be clicked, and clicks it.
func (tab *Tab) Click(selector string) {
	tab.t.Helper()
	const click = `(selector) => {
		const e = document.querySelector(selector);
		return e?.checkVisibility() && !e.disabled && !e.ariaBusy && (e.click(), [""]);
	}`
	tab.poll("click "+selector, click, selector)
}

// DoubleClick presses the mouse twice in the middle of what the selector picks, and calls between in between.
func (tab *Tab) DoubleClick(selector string, between func()) {
	tab.t.Helper()
	x, y := tab.place(selector, 0.5)
	tab.must("click "+selector, chromedp.Do(tab.ctx, chromedp.MouseClickXY(x, y)))
	between()
	tab.must("click again", chromedp.Do(tab.ctx, chromedp.MouseClickXY(x, y, chromedp.ClickCount(2))))
}

// Hover moves the mouse to the given part of the way across what the selector picks.
func (tab *Tab) Hover(selector string, across float64) {
	tab.t.Helper()
	x, y := tab.place(selector, across)
	tab.must("hover over "+selector, chromedp.Do(tab.ctx, chromedp.MouseEvent("mouseMoved", x, y)))
}

func (tab *Tab) place(selector string, across float64) (x, y float64) {
	tab.t.Helper()
	tab.Await(selector, "")
	var box struct{ X, Y, Width, Height float64 }
	tab.must("find "+selector, json.Unmarshal([]byte(tab.Eval(fmt.Sprintf("JSON.stringify(document.querySelector(%q).getBoundingClientRect())", selector))), &box))
	return box.X + across*box.Width, box.Y + box.Height/2
}

// poll calls a function in the page until it returns a list of one string. An
// error is not the end, since the page may be reloading.
func (tab *Tab) poll(what, function string, args ...string) string {
	tab.t.Helper()
	list, err := json.Marshal(args)
	tab.must(what, err)
	call := chromedp.Evaluate[[]string](fmt.Sprintf("(%s)(...%s) || []", function, list))
	var found []string
	tab.eventually(what, func() bool {
		found, _ = run(tab, call)
		return len(found) > 0
	})
	return found[0]
}

func (tab *Tab) eventually(what string, done func() bool) {
	tab.t.Helper()
	deadline := time.Now().Add(stepTimeout)
	for tick := time.Tick(100 * time.Millisecond); !done(); <-tick {
		if time.Now().After(deadline) {
			tab.must(what, context.DeadlineExceeded)
		}
	}
}

// Type replaces the text of a field.
func (tab *Tab) Type(selector, text string) {
	tab.t.Helper()
	tab.poll("select "+selector, `(selector) => {
		const e = document.querySelector(selector);
		return e?.checkVisibility() && (e.focus(), e.select(), [""]);
	}`, selector)
	_, err := run(tab, chromedp.KeyEvent(text))
	tab.must("type in "+selector, err)
}

// Eval returns the value of an expression, as a string.
func (tab *Tab) Eval(expression string) string {
	tab.t.Helper()
	value, err := run(tab, chromedp.Evaluate[string]("String("+expression+")"))
	tab.must(expression, err)
	return value
}

// Downloaded waits for a file of this name to be saved, and returns it.
func (tab *Tab) Downloaded(name string) []byte {
	tab.t.Helper()
	var content []byte
	// Chromium writes under another name, and renames the file when it is whole.
	tab.eventually("download "+name, func() bool {
		content, _ = os.ReadFile(filepath.Join(tab.downloads, name))
		return len(content) > 0
	})
	return content
}

// Photograph saves the page as name.png in the folder that PREARM_SCREENSHOTS
// names, if it is set. That is how the pictures in the docs are made.
func (tab *Tab) Photograph(name string) {
	tab.t.Helper()
	dir := os.Getenv("PREARM_SCREENSHOTS")
	if dir == "" {
		return
	}
	picture, err := run(tab, chromedp.FullScreenshot(100))
	tab.must("photograph "+name, err)
	tab.must("save "+name, os.WriteFile(filepath.Join(dir, name+".png"), picture, 0o644))
}
