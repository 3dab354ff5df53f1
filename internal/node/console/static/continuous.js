// A continuous product, such as FCR-N: what each region holds of it, and how well its line has been followed.
import { get, glance } from "./api.js";
import { el, panel, table } from "./dom.js";
import { date, show } from "./feed.js";
import { count, fixed, percent, powerScale, UNKNOWN } from "./format.js";
import { minute } from "./time.js";

// How far back the scores go, in seconds.
const SCORED = 3 * 3600;
// The part of a sale that must be armed, and the most by which power may stray from the line.
const [HELD, TOLERANCE] = [0.97, 0.03];

export function continuousPage({ watch, follow }) {
  const reserve = follow(() => glance("v1/continuous"), 2);
  const scores = follow(() => get(`v1/continuous/scores?from=${encodeURIComponent(new Date(1000 * (watch.now - SCORED)).toISOString())}`), 30);
  const [regions, quarters] = [el("div.scroll", { id: "continuous" }), el("div.scroll.stack", { id: "quarters" })];
  const panels = [panel("", "Continuous reserve", "", regions), panel("", "Quarter-hours", "", quarters)];

  function update() {
    date(panels[0], reserve, reserve.value?.product && `${reserve.value.product}, in each direction`);
    show(regions, reserve, regionTable);
    date(panels[1], scores, "against the reference meter");
    show(quarters, scores, scoreTable);
  }
  return { node: el("div.split", panels), update };
}

function regionTable({ regions }) {
  const power = powerScale(Math.max(0, ...regions.flatMap((region) => [region.sold_w, region.reach_w])));
  const row = ({ name, sold_w, armed_w, reach_w, homes, unheard }) => {
    const heard = (cell) => (unheard ? el("span.stale", UNKNOWN) : cell);
    const part = el(`span.${armed_w < HELD * sold_w ? "warning" : ""}`, sold_w ? percent(armed_w, sold_w) : "–");
    return [name, power.text(sold_w), ...[power.text(armed_w), part, power.text(reach_w), count(homes)].map(heard)];
  };
  return table(["Region", `Sold, ${power.unit}`, "Armed", "Of the sale", "Could hold", "Homes"], regions.map(row));
}

function scoreTable(scores) {
  if (scores.length === 0) return el("p.quiet", "Nothing was sold in the last three hours.");
  const row = ({ from, group, sold_s, held_s, gap_s, error }) => [
    minute(from), group ?? "all", percent(held_s, sold_s), count(gap_s),
    error == null ? el("span.stale", UNKNOWN) : el(`span.${error > TOLERANCE ? "warning" : ""}`, `${fixed(100 * error, 1)}%`),
  ];
  return [
    table(["From", "<Group", "Time held", "Gaps, s", "Error"], scores.toReversed().map(row)),
    el("p.note", "The error is the mean distance from the line, as a part of the sale. The last half minute is a gap until homes have checked in."),
  ];
}
