package agent

import (
	_ "embed"
	"fmt"
	"html"
	"net/url"
	"strings"
	"time"

	"prearm/api"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// This file writes the owner's page. It uses no template, since those call methods by name, and the linker
// must then keep every method of the program. That is 2.6 MB of a small box's flash: see journal/agent-footprint.md.

//go:embed page.css
var pageStyle string

// markup is HTML that this file has written. Only a constant becomes one without a conversion.
type markup string

// A sheet is a page that is being written.
type sheet struct{ strings.Builder }

// add writes a line, with a text in place of each %s. Every text is escaped.
func (s *sheet) add(line markup, texts ...string) {
	rest := string(line)
	for _, text := range texts {
		before, after, _ := strings.Cut(rest, "%s")
		s.WriteString(before + html.EscapeString(text))
		rest = after
	}
	s.WriteString(rest + "\n")
}

func (s *sheet) fact(term, value string) { s.add("<dt>%s</dt><dd>%s</dd>", term, value) }

func (s *sheet) notes(notes []string) {
	if len(notes) == 0 {
		return
	}
	s.add("<ul>")
	for _, note := range notes {
		s.add("<li>%s</li>", note)
	}
	s.add("</ul>")
}

func either[T any](first bool, a, b T) T {
	if first {
		return a
	}
	return b
}

// orBlank gives a figure that may be left out.
func orBlank[T int | float64](figure *T) string {
	if figure == nil {
		return ""
	}
	return fmt.Sprint(*figure)
}

func kilowatts(w unit.Watts) string { return fmt.Sprintf("%.2f kW", float64(w)/float64(unit.Kilowatt)) }

func wholeSeconds(s api.Seconds) time.Duration { return s.Duration().Round(time.Second) }

// html returns the page at a path.
func (v *view) html(path string) string {
	var s sheet
	var title strings.Builder
	for i := range v.Devices {
		title.WriteString(v.Devices[i].Name + " · ")
	}
	s.add(`<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>%sprearm</title>`, title.String())
	s.WriteString("<style>\n" + pageStyle + "</style>\n")
	if path == "/limits" {
		s.limitsPage(v)
	} else {
		s.frontPage(v)
	}
	s.add("</main>\n</html>")
	return s.String()
}

func (s *sheet) frontPage(v *view) {
	s.add(`<meta http-equiv="refresh" content="5">` + "\n<main>")
	for i := range v.Devices {
		s.device(&v.Devices[i])
	}
	if x := v.Export; x != nil {
		s.add("<section><h2>The whole site</h2><dl>")
		if s.fact("Export limit", kilowatts(x.Limit)); x.Metered || x.Others != 0 {
			s.fact(either(x.Metered, "Of that, your solar panels use", "Of that, kept for solar panels, since no meter shows what they use"), kilowatts(x.Others))
		}
		s.add("</dl></section>")
	}
	if x := v.Import; x != nil {
		s.add("<section><h2>What the whole site draws</h2><dl>")
		s.fact("Import limit", kilowatts(x.Limit))
		s.fact(either(x.Metered, "Of that, the rest of your home uses", "Of that, kept for the rest of your home, since no meter shows what it uses"), kilowatts(x.Others))
		s.add("</dl></section>")
	}
	if len(v.Devices) > 1 {
		s.add(`<form method="post" action="/opt-out"><button>Opt everything out</button></form>`)
	}
}

func (s *sheet) limitsPage(v *view) {
	if s.add("<main>"); v.Refusal != nil {
		s.add(`<ul role="alert"><li>Nothing was changed: %s</li></ul>`, v.Refusal.Error())
	}
	for i := range v.Devices {
		if d := &v.Devices[i]; !d.Second {
			s.add("<header><p>%s</p><h1>Your limits</h1></header>", d.Name)
			s.add(`<form method="post" action="/limits?device=%s">`, url.QueryEscape(d.Name))
			s.limitFields(d)
			s.add(`<button>Save</button><a href="/">Cancel</a></form>`)
		}
	}
}

func (s *sheet) limitFields(d *Status) {
	switch l := d.Limits; d.Kind {
	case checkin.Battery:
		s.add(`<label>Charge to keep for you, in percent <input name="reserve_percent" type="number" min="0" max="100" required value="%s"></label>`, orBlank(&l.ReservePercent))
		s.add(`<label>Power to lend, in percent <input name="lend_percent" type="number" min="0" max="100" placeholder="100" value="%s"></label>`, orBlank(l.LendPercent))
		if d.Continuous != nil {
			s.add(`<label>Follow the grid all day, which pays more and wears the battery more <select name="continuous">`+
				`<option value="false">No</option><option value="true"%s>Yes</option></select></label>`, either(l.Continuous, " selected", ""))
		}
	case checkin.WaterHeater:
		s.add(`<label>Never pause below, in °C <input name="min_celsius" inputmode="decimal" value="%s"></label>`, orBlank(l.MinCelsius))
	default:
		s.add(`<label>The car leaves at <input name="departure" type="time" value="%s"></label>`, either(l.Departure == "", "", fmt.Sprintf("%05s", l.Departure)))
		s.add(`<label>By then it needs, in kWh <input name="need_kwh" inputmode="decimal" value="%s"></label>`, either(l.NeedKWh == 0, "", orBlank(&l.NeedKWh)))
	}
}

func (s *sheet) device(d *Status) {
	s.add(`<section><header class="%s"><p>%s%s</p>`, string(d.Mode), d.Name, either(d.Side == plan.High, ", when the grid has too much power", ""))
	title, text := d.headline()
	s.add("<h1>%s</h1>\n<p>%s</p></header>", title, text)
	s.notes(d.Notes)
	s.readings(d)
	if d.Continuous != nil {
		s.continuous(d.Continuous)
	}
	if d.Sharing != nil && (d.Sharing.Baseline != nil || len(d.Sharing.Notes) > 0) {
		s.ownUse(d.Sharing)
	}
	s.limits(d.Limits)
	if out, name := d.Mode == OptedOut, url.QueryEscape(d.Name); d.Mode != Revoked {
		s.add(`<form method="post" action="/opt-%s?device=%s">`, either(out, "in", "out"), name)
		s.add(`<button>Opt %s</button><a href="/limits?device=%s">Change limits</a></form>`, either(out, "back in", "out"), name)
	}
	s.responses(d)
	s.add("</section>")
}

// headline says what the device is doing.
func (d *Status) headline() (title, text string) {
	until, high := d.Until.Format(time.TimeOnly), d.Side == plan.High
	switch d.Mode {
	case Responding:
		doing := either(high, "Taking an extra "+kilowatts(d.Delivering)+" from the grid", "Giving the grid "+kilowatts(d.Delivering))
		return "Responding", doing + ". You have the equipment back by " + until + " at the latest."
	case Armed:
		return "Armed", fmt.Sprintf("Ready to %s up to %s if the grid %ss to %v Hz. This plan ends at %s unless it is renewed.",
			either(high, "take", "give"), kilowatts(d.Share), d.Side.Event(), d.Threshold, until)
	case Standby:
		return "On standby", "Nothing is asked of this device. That plan ends at " + until + " unless it is renewed."
	case Fallback:
		does := fmt.Sprintf("%s at most %s, and only from %v Hz %s", either(high, "takes", "gives"), kilowatts(d.Share), d.Threshold, either(high, "up", "down"))
		return "On fallback", "It has no current plan. Until it does, it " + either(d.Share != 0, does, "gives nothing") + "."
	case Revoked:
		return "No longer in the fleet", "The aggregator has ended this device's service. The equipment is left alone for good."
	default:
		shared := d.Sharing != nil && d.Sharing.Baseline != nil
		return "Opted out", either(shared, "The battery does only what you wish", "The equipment is left alone") + " until you opt back in."
	}
}

func (s *sheet) readings(d *Status) {
	s.add("<h2>Now</h2><dl>")
	s.fact("Grid frequency", either(d.Hz != 0, fmt.Sprintf("%.3f Hz", d.Hz), "unknown"))
	s.fact("Drawing from the grid", kilowatts(d.Draw))
	if d.ChargePercent != nil {
		s.fact("Charge", orBlank(d.ChargePercent)+"%")
	}
	if d.Celsius != nil {
		s.fact("Water", orBlank(d.Celsius)+" °C")
	}
	s.fact("On offer", kilowatts(d.Offer))
	s.fact("Last heard from the aggregator", either(d.Heard.IsZero(), "not since starting", d.Heard.Format("2 Jan 15:04:05")))
	s.fact("Reports waiting to be sent", orBlank(&d.Unsaved))
	s.add("</dl>")
}

func (s *sheet) continuous(c *Continuous) {
	s.add("<h2>Following the grid all day</h2><dl>")
	switch s.fact("Product", fmt.Sprint(c.Product)); {
	case c.Note != "":
		s.fact("It takes no part, since", c.Note)
	case c.Share != 0:
		s.fact("It gives or takes up to", kilowatts(c.Share))
		s.fact("That now adds to its draw", kilowatts(c.Draw))
		s.fact("This plan ends, unless it is renewed, at", c.Until.Format(time.TimeOnly))
	default:
		s.fact("Nothing is asked. It could hold", kilowatts(c.Reach))
	}
	s.add("</dl>")
}

func (s *sheet) ownUse(own *Sharing) {
	s.add("<h2>Your own use of the battery</h2>")
	s.notes(own.Notes)
	if s.add("<dl>"); own.Wish != nil {
		s.fact(either(own.Source == "self_consumption", "Self-consumption", "Your schedule")+" would draw", kilowatts(*own.Wish))
	}
	if own.Baseline != nil {
		s.fact("With what is sold, it is set to draw", kilowatts(*own.Baseline))
	}
	if own.Still {
		s.fact("Changes wait", "until the grid is calm")
	}
	if !own.Expires.IsZero() {
		s.fact("The schedule ends", own.Expires.Local().Format("2 Jan 15:04"))
	}
	s.add("</dl>")
}

func (s *sheet) limits(l Limits) {
	switch s.add("<h2>Your limits, which beat any plan</h2><dl>"); {
	case l.ReservePercent != 0:
		s.fact("Charge kept for you", orBlank(&l.ReservePercent)+"%")
	case l.MinCelsius != nil:
		s.fact("Never paused below", orBlank(l.MinCelsius)+" °C")
	case l.Departure != "":
		s.fact("Charged by "+l.Departure, orBlank(&l.NeedKWh)+" kWh")
	case l.LendPercent == nil:
		s.fact("Set", "none")
	}
	if l.LendPercent != nil {
		s.fact("Power lent", orBlank(l.LendPercent)+"%")
	}
	s.add("</dl>")
}

func (s *sheet) responses(d *Status) {
	if s.add("<h2>Past responses</h2>"); len(d.Responses) == 0 {
		s.add("<p>None so far.</p>")
		return
	}
	s.add("<table><tr><th>Began<th>%s<th>Lasted<th>Most<th>Energy", either(d.Side == plan.High, "Highest", "Lowest"))
	for i, r := range d.Responses {
		began, unread := r.Start.Local().Format("2 Jan 2006, 15:04"), wholeSeconds(r.Unread)
		if r.Unfinished {
			s.add(`<tr><td>%s<td colspan="4">%s`, began, either(i == 0 && d.Mode == Responding, "going on now", "the agent was cut off, so the rest is not known"))
			continue
		}
		s.add("<tr><td>%s<td>%s&nbsp;Hz<td>%s<td>%s&nbsp;W<td>%s&nbsp;Wh%s", began, fmt.Sprintf("%.2f", r.LowestHz), wholeSeconds(r.Length).String(),
			fmt.Sprint(int64(r.Peak)), fmt.Sprintf("%.1f", r.WattHours), either(unread != 0, ", and "+unread.String()+" not measured", ""))
	}
	s.add("</table>\n<p>Each includes the wait, after frequency had recovered, until your turn to be handed back. Your operator lists that apart, as the way back.</p>")
}
