// One device's plan, lease and records, and what an operator can do to it.
import { action } from "./action.js";
import { get, operates, post, put, remove } from "./api.js";
import { beyond, DEEPEST, frequencies, hertz, owedAt, rises, usualLevels } from "./axes.js";
import { dialog, field } from "./dialog.js";
import { el, figures, fill, panel, table } from "./dom.js";
import { date, show } from "./feed.js";
import { count, duration, fixed } from "./format.js";
import { earningsPanel } from "./money.js";
import { covering, plot } from "./plot.js";
import { dateTime } from "./time.js";
import { seconds } from "./watch.js";

export const TONES = { new: "quiet", armed: "", standby: "quiet", responding: "active", fallback: "warning", suspended: "warning", removed: "quiet", revoked: "alarm" };
const STRAYS = { several_events: "fits several events", no_event: "fits no event", merged: "sums several activations", late: "came after the close",
  late_or_paid: "came after the close, or was paid before a loss" };

const nameOf = (device) => device.name || "forgotten";
export const deviceLink = (device) => el("a", { href: `#/devices/${device.id}` }, nameOf(device));
export const kind = (device) => device.kind.replace("_", " ").replace("ev", "EV");
export const kW = (watts) => fixed(watts / 1000, 2);
const levelsOf = (curve) => curve?.levels ?? usualLevels();
export const ago = (watch, time) => (time ? `${duration(Math.max(0, watch.now - seconds(time)))} ago` : "never");

function threshold(curve) {
  const { trigger_hz, full_hz = trigger_hz } = levelsOf(curve);
  return trigger_hz - ((trigger_hz - full_hz) * curve.level) / DEEPEST;
}

export function describe(curve) {
  if (curve.w === 0) return "no share";
  return curve.shape === "line" ? `${kW(curve.w)} kW on a line from ${fixed(threshold(curve), 2)} Hz` : `${kW(curve.w)} kW ${rises() ? "above" : "below"} ${fixed(threshold(curve), 2)} Hz`;
}

export function devicePage({ watch, user, follow, argument: id }) {
  const device = follow(() => get(`v1/devices/${id}`, 5), 1);
  const activations = follow(() => get(`v1/devices/${id}/activations`), 10);
  const [heading, plans, records] = [el("div.stack"), el("div.stack"), el("div.scroll", { id: "records" })];
  const curves = plot({
    title: "The device's plan and fallback",
    lines: [{ label: "fallback", tone: "bar", dashed: true }, { label: "plan held", tone: "bright", filled: true }],
    x: { text: hertz.text, reversed: true },
    y: { text: (kw) => `${fixed(kw, 2)} kW`, range: (min, max) => covering(0, (device.value?.rating_w ?? 1000) / 1000)(min, max) },
  });
  const orders = deviceOrders(device);
  const live = [panel(".wide", "Device", "", heading, orders.node), panel("", "Plan and lease", "", plans), panel("", "What it would deliver", "", curves.nodes)];
  const history = panel(".wide", "Saved reports", "", records);
  const earnings = earningsPanel(watch, follow, id);

  function update() {
    live.forEach((node, i) => date(node, device, ["", "", "kW, by Hz"][i]));
    show(heading, device, (d) => deviceSummary(d, watch));
    orders.update(user);
    show(plans, device, planSummary);
    if (device.value) curves.draw(curveColumns(device.value));
    date(history, activations);
    show(records, activations, activationTable);
    earnings.update();
  }
  return { node: el("div.device", live, history, earnings.node), update };
}

function deviceOrders(device) {
  const [tags, outcome] = [el("span.buttons.tags"), el("p.alarm", { role: "alert" })];
  const path = () => `v1/devices/${device.value.id}`;
  const suspend = action("Suspend", outcome, () => put(`${path()}/suspension`).then(() => device.refresh()), { id: "suspend" });
  const resume = action("Resume", outcome, () => remove(`${path()}/suspension`).then(() => device.refresh()), { id: "resume" });
  const edit = (id, label, prompt, now, read) => el("button", {
    id,
    onclick() {
      const shown = device.value;
      const input = el("input", { id: "value", value: now(shown) });
      dialog(`${label} ${nameOf(shown)}`, field(prompt, input),
        { label, run: () => post("v1/devices/edits", { devices: [shown.id], ...read(input.value.trim(), shown) }).then(() => device.refresh()) });
    },
  }, `${label}…`);
  const tag = edit("tag", "Tag", "Its tags, with spaces between them", (d) => d.tags?.join(" "),
    (text, d) => ({ tags: text.split(/\s+/).filter(Boolean), tags_were: d.tags ?? [] }));
  const rerate = edit("rerate", "Rerate", "The most that it may be asked for, in watts", (d) => d.rating_w, (text) => {
    if (!/^\d+$/.test(text)) throw new Error("Give whole watts.");
    return { rating_w: Number(text) };
  });
  // What cannot be undone needs the off-line authority, which must never reach a page that a node serves.
  const forGood = (label, verb, effect) => el("button", {
    id: verb,
    onclick: () => dialog(`${label} ${nameOf(device.value)}`, [
      el("p", effect, " That cannot be undone, so no token may do it. Have the holder of the authority run"),
      el("p", el("code", { id: "command" }, `prearm device ${verb} ${device.value.id}`)),
    ], !suspend.hidden && { label: "Suspend it meanwhile", run: () => put(`${path()}/suspension`).then(() => device.refresh()) }),
  }, `${label}…`);
  const revoke = forGood("Revoke", "revoke", "A revoked home is shut out, and its plan runs out within a lease.");
  const forget = forGood("Forget", "forget", "A forgotten home’s name and tags are erased. No statement’s amounts change.");

  function update(user) {
    const d = device.value;
    const may = d && operates(user);
    suspend.hidden = !may || ["suspended", "removed", "revoked"].includes(d.state);
    resume.hidden = !may || d.state !== "suspended";
    tag.hidden = rerate.hidden = revoke.hidden = !may || d.state === "revoked";
    forget.hidden = !may || !d.name || d.state !== "revoked";
    fill(tags, d?.tags?.map((tag) => el("a", { href: `#/devices?${new URLSearchParams({ search: tag })}` }, tag)),
      d?.breaches && el("span.warning", `Broke a bound in the last hour: ${d.breaches.join(", ").replaceAll("_", " ")}`),
      d?.reports_unproved && el("span.warning", "Its last reports were not proved to be its own, so they are not saved"));
  }
  return { node: [el("div.buttons", tags, tag, rerate, suspend, resume, revoke, forget), outcome], update };
}

function deviceSummary(d, watch) {
  return el("div.title",
    el("h1", nameOf(d), el("small", ` ${kind(d)} in ${d.region}`, d.moving_to && `, moving to ${d.moving_to}`)),
    figures([
      ["State", d.state, "", TONES[d.state]], d.why && ["Offers nothing", el("span", { id: "why" }, d.why)],
      ["Rating", el("span", { id: "rating" }, kW(d.rating_w)), "kW"], ["Offer", kW(d.offer_w), "kW"],
      ["Armed", kW(d.armed_w), "kW"], ["Ceiling", kW(d.ceiling_w), "kW"], ["Heard", ago(watch, d.heard)],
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
    d.continuous && continuousSummary(d.continuous),
    el("p.note", "Id ", el("code", d.id), `, enrolled ${dateTime(d.enrolled)}`,
      d.revoked && `, revoked ${dateTime(d.revoked)}`, d.program && [", runs ", el("code", d.program)]),
  ];
}

function continuousSummary({ product, held_w, sent_w, lease_left_s, armed_w, reach_w }) {
  const sure = lease_left_s > 0 ? duration(lease_left_s) : "–";
  return el("div", { id: "continuous-plan" },
    table(["<kW each way", "Held", "Last sent", "Armed", "Could hold", "Sure for"], [[product, ...[held_w, sent_w, armed_w, reach_w].map(kW), sure]]));
}

function curveColumns(d) {
  const hz = frequencies([levelsOf(d.held?.curve)]);
  const part = (curve, f) => (curve.shape === "line" ? owedAt(levelsOf(curve), f) : Number(beyond(f, threshold(curve))));
  const line = (curve) => hz.map((f) => (curve ? (curve.w * part(curve, f)) / 1000 : null));
  return [hz, line(d.fallback), line(d.lease_left_s > 0 && d.held?.curve)];
}

function activationTable(activations) {
  if (activations.length === 0) return el("p.quiet", "None.");
  return table(["Report", "<Event", "<Crossing", "<Under", "Baseline, kW", "To full power", "Lasted", "Energy, Wh", "Way back, Wh"],
    activations.toReversed().map((a) => [
      count(a.number),
      a.stray ? el("span.warning", STRAYS[a.stray]) : el("a", { href: `#/events/${a.event}` }, `Event ${a.event}`),
      a.crossing ? dateTime(a.crossing) : el("span.stale", "not known"),
      `${a.plan_version ? `plan ${a.plan_version}` : "fallback"}: ${describe(a.curve)}`,
      kW(a.baseline_w), a.curve.w ? `${fixed(a.to_full_s, 2)} s` : "–", `${fixed(a.duration_s, 1)} s`, fixed(a.energy_j / 3600, 1),
      a.notes ? fixed(a.notes.way_back_j / 3600, 1) : "–",
    ]));
}
