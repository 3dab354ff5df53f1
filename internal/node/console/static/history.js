// The reserve, the offer and the frequency, for any period of the last 90 days.
import { action } from "./action.js";
import { get, Problem } from "./api.js";
import { calendar, hertz, thresholds } from "./axes.js";
import { field } from "./dialog.js";
import { corner, el, fill, panel } from "./dom.js";
import { date } from "./feed.js";
import { duration, fixed, powerScale } from "./format.js";
import { covering, plot } from "./plot.js";
import { fromInput, minute, toInput, zone } from "./time.js";
import { seconds } from "./watch.js";

const HOUR = 3600;
const DAY = 24 * HOUR;
const YEAR_9999 = Date.UTC(9999, 0) / 1000;
const PERIODS = [["Hour", HOUR], ["Day", DAY], ["Week", 7 * DAY], ["30 days", 30 * DAY], ["90 days", 90 * DAY]];

const iso = (time) => new Date(1000 * time).toISOString();

// steps turns records that each last for a step into a stepped plot's columns,
// with a gap wherever one is missing.
function steps(records, step, ...picks) {
  const rows = records.flatMap((record, i) => {
    const [from, values] = [seconds(record.from), picks.map((pick) => pick(record))];
    const joined = seconds(records[i + 1]?.from) === from + step;
    return joined ? [[from, ...values]] : [[from, ...values], [from + step, ...values], [from + step + 0.001, ...picks.map(() => null)]];
  });
  return [null, ...picks].map((_, i) => rows.map((row) => row[i]));
}

// periodIn reads an address: either so many last seconds, or two times.
function periodIn(query) {
  const [from, to] = ["from", "to"].map((name) => seconds(query.get(name)));
  if (query.has("from") || query.has("to")) {
    if (!(0 <= from && from < to && to < YEAR_9999)) throw new Problem("The address needs two times, from and to, of which the first is the earlier. Choose History above to start again.");
    return { fixedPeriod: [from, to] };
  }
  const last = Number(query.get("last") ?? DAY);
  if (!(last >= 1 && last <= 366 * DAY)) throw new Problem(`“${query.get("last")}” in the address is not a number of seconds, up to a year. Choose History above to start again.`);
  return { last };
}

export function historyPage({ watch, follow, argument }) {
  const query = new URLSearchParams(argument);
  const region = query.get("region") ?? "";
  const { last, fixedPeriod } = periodIn(query);
  const period = () => fixedPeriod ?? [watch.now - last, watch.now];
  const history = follow(() => get(`v1/history?${new URLSearchParams({ region, from: iso(period()[0]), to: iso(period()[1]) })}`), 30);
  const address = (changes) => `#/history?${new URLSearchParams(changes)}`;
  function go(from, to) {
    const next = { region, from: iso(from), to: iso(to) };
    if (from >= to) throw new Error("From must be before To.");
    location.hash = address(next);
  }

  const [from, to] = period().map((time) => el("input", { type: "datetime-local", value: toInput(time), required: "" }));
  const [regions, outcome] = [el("nav.buttons"), el("p.alarm", { role: "alert" })];
  const choose = el("div.buttons.period",
    el("nav.buttons", PERIODS.map(([label, length]) => el("a", { href: address({ region, last: length }), "aria-current": length === last && "page" }, label))),
    field("From", from), field("To", to), action("Show", outcome, () => go(fromInput(from.value), fromInput(to.value))), outcome, regions);

  let power = powerScale(0);
  const shared = { x: calendar(period), sync: "history", onSelect: (from, to) => to - from >= 1 && go(from, to) };
  const stepped = (lines) => lines.map((line) => ({ ...line, stepped: true }));
  const watts = (title, lines) => plot({ ...shared, title, lines: stepped(lines), y: { text: (v) => `${fixed(v, power.digits)} ${power.unit}`, range: covering(0, 1) } });
  const contract = { label: "contract", tone: "faint", dashed: true };
  const plots = {
    Reserve: watts("Reserve", [contract, { label: "least armed", tone: "bar" }, { label: "mean armed", tone: "bright", filled: true }]),
    Offer: watts("Offer", [contract, { label: "mean offer", tone: "bright", filled: true }]),
    Frequency: plot({ ...shared, title: "Frequency", lines: stepped([{ label: "lowest", tone: "active" }, { label: "highest", tone: "bar" }, { label: "mean", tone: "bright" }]), y: hertz }),
  };
  const panels = Object.entries(plots).map(([title, { nodes }]) => panel("", title, "", nodes));
  const unknown = el("p.note.stale", { id: "gaps" });
  panels[0].append(unknown);

  function update() {
    fill(regions, [["", "Fleet"], ...(watch.capacity.value?.regions.map(({ name }) => [name, name]) ?? [])].map(([name, label]) =>
      el("a", { href: address({ ...Object.fromEntries(query), region: name }), "aria-current": name === region && "page" }, label)));
    if (!history.value) {
      return panels.forEach((node) => fill(corner(node), history.error ? el("span.stale", `Not known. ${history.error.message}`) : "Asking…"));
    }
    const { step_s, reserve, frequency, gaps = [] } = history.value;
    const spans = gaps.map((gap) => ({ from: seconds(gap.from), to: seconds(gap.to), tone: "stale" }));
    fill(unknown, gaps.length > 0 && `The reserve is not known for ${duration(gaps.reduce((sum, gap) => sum + gap.unknown_s, 0))} of the shaded time, most recently in the step that ends at ${minute(gaps.at(-1).to)}. That time is in no figure.`);
    power = powerScale(Math.max(0, ...reserve.map((r) => r.share_mean_w || r.offered_mean_w)));
    const figures = (...names) => steps(reserve, step_s, ...names.map((name) => (r) => power.of(r[name])));
    plots.Reserve.draw(figures("share_mean_w", "armed_lowest_w", "armed_mean_w"), { spans });
    plots.Offer.draw(figures("share_mean_w", "offered_mean_w"), { spans });
    plots.Frequency.draw(steps(frequency, step_s, (f) => f.lowest_hz, (f) => f.highest_hz, (f) => f.mean_hz), { levels: thresholds() });
    [[power.unit, reserve], [power.unit, reserve], ["Hz", frequency]].forEach(([unit, records], i) =>
      date(panels[i], history, records.length ? `${unit}, by ${zone()} time, in steps of ${duration(step_s)}; drag to look closer` : "nothing is recorded in this period"));
  }
  return { node: el("div.history", el("section.panel", choose), panels), update };
}
