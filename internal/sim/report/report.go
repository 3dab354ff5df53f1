// Package report describes a simulator run in one self-contained HTML file. It judges nothing: every
// number in it is the checker's.
package report

import (
	"embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"io"
	"io/fs"
	"regexp"

	"prearm/internal/node/console"
	"prearm/internal/sim/check"
	"prearm/internal/sim/history"
)

//go:embed report.html report.css report.js
var files embed.FS

var layout = template.Must(template.New("report.html").Funcs(template.FuncMap{
	"count":   count,
	"percent": percent,
}).ParseFS(files, "report.html"))

// Write writes the report of a run that has been judged.
func Write(w io.Writer, run history.Run, summary *check.Summary) error {
	var inline inliner
	shared := console.Files()
	page := struct {
		story
		Plots       map[string]plot
		Style       template.CSS
		Font        template.URL
		UPlot, Draw template.JS
	}{
		story: story{Summary: summary, Run: run},
		Plots: plots(run, summary),
		Style: template.CSS(inline.read(shared, "vendor/uplot/uPlot.min.css", "base.css") + inline.read(files, "report.css")),
		Font: template.URL("data:font/woff2;base64," +
			base64.StdEncoding.EncodeToString([]byte(inline.read(shared, "vendor/inter/inter-latin-wght-normal.woff2")))),
		UPlot: template.JS("/*\n" + inline.read(shared, "vendor/uplot/LICENSE") + "*/\n" + inline.read(shared, "vendor/uplot/uPlot.iife.min.js")),
		Draw:  template.JS(imports.ReplaceAllString(inline.read(shared, "dom.js", "format.js", "plot.js")+inline.read(files, "report.js"), "")),
	}
	if inline.err != nil {
		return inline.err
	}
	if err := layout.Execute(w, page); err != nil {
		return fmt.Errorf("write the report: %w", err)
	}
	return nil
}

// imports matches JavaScript's import lines, which are removed when the modules are joined into one script.
var imports = regexp.MustCompile(`(?m)^import .*\n`)

// An inliner joins files, and keeps the first error.
type inliner struct{ err error }

func (in *inliner) read(from fs.FS, names ...string) string {
	var joined []byte
	for _, name := range names {
		content, err := fs.ReadFile(from, name)
		if in.err == nil {
			in.err = err
		}
		joined = append(joined, content...)
	}
	return string(joined)
}
