// The roster, and one device's plan, lease and records.
import { get } from "./api.js";
import { FULL, hertz, TRIGGER } from "./axes.js";
import { el, figures, fill, panel, table } from "./dom.js";
import { date, show } from "./feed.js";
import { count, dateTime, duration, fixed } from "./format.js";
import { covering, plot } from "./plot.js";
import { seconds } from "./watch.js";

const TONES = { new: "quiet", armed: "", standby: "quiet", responding: "active", fallback: "warning", suspended: "warning", revoked: "alarm" };
const STRAYS = { several_events: "fits several events", no_event: "fits no event", merged: "sums several activations", late: "came after the close",
  late_or_paid: "came after the close, or was paid before a loss" };

const kind = (device) => device.kind.replace("_", " ").replace("ev", "EV");
const kW = (watts) => fixed(watts / 1000, 2);
const threshold = (curve) => TRIGGER - curve.level / 100;
const ago = (watch, time) => (time ? `${duration(Math.max(0, watch.now - seconds(time)))} ago` : "never");

function describe(curve) {
  if (curve.w === 0) return "no share";
  return curve.shape === "line" ? `${kW(curve.w)} kW on the droop line` : `${kW(curve.w)} kW below ${fixed(threshold(curve), 2)} Hz`;
}

export function devicesPage({ watch, follow, argument }) {
  const query = new URLSearchParams(argument);
  const roster = follow(() => get(`v1/devices?${query}`), 5);
  const name = el("input", { id: "name", type: "search", placeholder: "A device’s whole name", "aria-label": "Name", value: query.get("name") });
  const [regions, body] = [el("nav.buttons"), el("div.scroll")];
  const node = panel("", "Devices", "", el("form.buttons", { onsubmit: find }, name, el("button", "Find"), regions), body);

  function find(event) {
    event.preventDefault();
    location.hash = `#/devices?${new URLSearchParams({ name: name.value.trim() })}`;
  }

  const row = (d) => [
    el("a", { href: `#/devices/${d.id}` }, d.name), d.region, kind(d), el(`span.${TONES[d.state]}`, d.state),
    d.held ? describe(d.held.curve) : "none", kW(d.rating_w), kW(d.offer_w), kW(d.armed_w), duration(d.lease_left_s), ago(watch, d.heard),
  ];
  const draw = ({ devices, next }) => (devices.length === 0 ? el("p.quiet", "No such device.") : [
    table(["Name", "<Region", "<Kind", "<State", "<Plan", "Rating, kW", "Offer, kW", "Armed, kW", "Lease left", "Heard"], devices.map(row)),
    next && el("p", el("a", { href: `#/devices?${new URLSearchParams({ ...Object.fromEntries(query), after: next })}` }, "Next page")),
  ]);

  function update() {
    date(node, roster);
    fill(regions, watch.capacity.value?.regions.map(({ name }) =>
      el("a", { href: `#/devices?region=${encodeURIComponent(name)}`, "aria-current": name === query.get("region") && "page" }, name)));
    show(body, roster, draw);
  }
  return { node, update };
}

export function devicePage({ watch, follow, argument: id }) {
  const device = follow(() => get(`v1/devices/${id}`, 5), 1);
  const activations = follow(() => get(`v1/devices/${id}/activations`), 10);
  const [heading, plans, records] = [el("div.stack"), el("div.stack"), el("div.scroll", { id: "records" })];
  const curves = plot({
    title: "The device's plan and fallback",
    lines: [{ label: "fallback", tone: "bar", dashed: true }, { label: "plan held", tone: "bright", filled: true }],
    x: { text: hertz.text, reversed: true, range: () => [FULL - 0.05, 49.9] },
    y: { text: (kw) => `${fixed(kw, 2)} kW`, range: (min, max) => covering(0, (device.value?.rating_w ?? 1000) / 1000)(min, max) },
  });
  const live = [panel(".wide", "Device", "", heading), panel("", "Plan and lease", "", plans), panel("", "What it would deliver", "", curves.nodes)];
  const history = panel(".wide", "Saved reports", "", records);

  function update() {
    live.forEach((node, i) => date(node, device, ["", "", "kW, by Hz"][i]));
    show(heading, device, (d) => deviceSummary(d, watch));
    show(plans, device, planSummary);
    if (device.value) curves.draw(curveColumns(device.value));
    date(history, activations);
    show(records, activations, activationTable);
  }
  return { node: el("div.device", live, history), update };
}

function deviceSummary(d, watch) {
  return el("div.title",
    el("h1", d.name, el("small", ` ${kind(d)} in ${d.region}`)),
    figures([
      ["State", d.state, "", TONES[d.state]], ["Rating", kW(d.rating_w), "kW"], ["Offer", kW(d.offer_w), "kW"],
      ["Floor", kW(d.armed_w), "kW"], ["Ceiling", kW(d.ceiling_w), "kW"], ["Heard", ago(watch, d.heard)],
    ]));
}

function planSummary(d) {
  const row = (name, plan) => [name, describe(plan.curve), plan.version, duration(plan.lease_s), duration(plan.sustain_s)];
  const left = d.held ? `${((100 * d.lease_left_s) / d.held.lease_s).toFixed(1)}%` : "0";
  return [
    figures([d.lease_left_s > 0
      ? ["The plan held is surely valid for", duration(d.lease_left_s)]
      : ["Lease", "none that is sure", "", "warning"]]),
    el("div.gauge", { "aria-hidden": "true" }, el("i.floor", { style: { width: left } })),
    el("div", { id: "plans" }, table(["", "<Curve", "Version", "Lease", "Sustain"], [
      d.held && row("Held", d.held), d.sent && row("Last sent", d.sent), ["Fallback", describe(d.fallback), "–", "–", "–"],
    ].filter(Boolean))),
    el("p.note", "Id ", el("code", d.id), `, enrolled ${dateTime(d.enrolled)}`,
      d.revoked && `, revoked ${dateTime(d.revoked)}`),
  ];
}

function curveColumns(d) {
  const hz = Array.from({ length: 451 }, (_, i) => FULL - 0.05 + i / 1000);
  const part = (curve, f) => (curve.shape === "line"
    ? Math.max(0, Math.min(1, (TRIGGER - f) / (TRIGGER - FULL)))
    : Number(f < threshold(curve)));
  const line = (curve) => hz.map((f) => (curve ? (curve.w * part(curve, f)) / 1000 : null));
  return [hz, line(d.fallback), line(d.lease_left_s > 0 && d.held?.curve)];
}

function activationTable(activations) {
  if (activations.length === 0) return el("p.quiet", "None.");
  return table(["Report", "<Event", "<Crossing, UTC", "<Under", "Baseline, kW", "To full power", "Lasted", "Energy, Wh", "Way back, Wh"],
    activations.toReversed().map((a) => [
      count(a.number),
      a.stray ? el("span.warning", STRAYS[a.stray]) : el("a", { href: `#/events/${a.event}` }, `Event ${a.event}`),
      a.crossing ? dateTime(a.crossing) : el("span.stale", "not known"),
      `${a.plan_version ? `plan ${a.plan_version}` : "fallback"}: ${describe(a.curve)}`,
      kW(a.baseline_w), a.curve.w ? `${fixed(a.to_full_s, 2)} s` : "–", `${fixed(a.duration_s, 1)} s`, fixed(a.energy_j / 3600, 1),
      a.notes ? fixed(a.notes.way_back_j / 3600, 1) : "–",
    ]));
}
