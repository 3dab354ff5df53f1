// What the fleet owes and delivers while an event runs.
import { el, figures, fill, panel } from "./dom.js";
import { date } from "./feed.js";
import { count, fixed, percent, powerScale, UNKNOWN } from "./format.js";
import { sold, verdict } from "./reserve.js";

// running returns the response if there is one, and it is fresh.
export const running = ({ response }) => (!response.old && response.value.event ? response.value : undefined);

const scale = ({ capacity }, response) => powerScale(sold(capacity.value?.fleet) || response.owed_w);
const delivered = ({ estimate }, power) => (estimate ? `≈ ${power.text(estimate.delivered_w)}` : UNKNOWN);

// basis says what an estimate rests on, and how old that is.
function basis({ estimate }, feed) {
  if (!estimate) return "No home has yet said what it delivers.";
  return `An estimate, ${fixed(estimate.age_s + feed.age, 1)} s old, scaled up from the readings of ${count(estimate.sampled_devices)} of the armed homes.`;
}

// responseLink is the line in the top bar of every page.
export function responseLink(watch) {
  const response = running(watch);
  if (!response) return null;
  const power = scale(watch, response);
  return el("a.active", { id: "running", href: `#/events/${response.event}` }, `Event ${response.event}: ${delivered(response, power)} of ${power.full(response.owed_w)}`);
}

// responsePanel takes the place of the contract's panel, and so repeats its verdict.
export function responsePanel(watch) {
  const body = el("div.stack");
  const node = panel(".verdict.delivery", "Response", "", body);

  function update() {
    const response = running(watch);
    node.hidden = !response;
    if (!response) return;
    const { estimate, owed_w } = response;
    const [power, fleet, { word, tone }] = [scale(watch, response), watch.capacity.value?.fleet, verdict(watch.capacity)];
    const width = (w) => `${Math.min(100, (100 * w) / (sold(fleet) || 1) / 1.1).toFixed(1)}%`;
    date(node, watch.response, `event ${response.event}`);
    fill(body,
      el("div.headline",
        el("strong.active", "Delivering"),
        el(`span.${estimate ? "active" : "stale"}`, { id: "delivered" }, delivered(response, power), el("small", ` ${power.unit}`))),
      el("div.gauge.active", { "aria-hidden": "true" },
        el("i.floor", { style: { width: width(estimate?.delivered_w ?? 0) } }), el("i.share", { style: { width: width(owed_w) } })),
      el("p.note", basis(response, watch.response)),
      figures([
        ["Owed now", el("span", { id: "owed" }, power.text(owed_w)), power.unit],
        estimate && owed_w > 0 && ["Delivered, of that", `≈ ${percent(estimate.delivered_w, owed_w)}`],
        estimate && ["Homes responding", `≈ ${count(estimate.responding_devices)}`],
        ["Reserve", el("span", { id: "reserve" }, word), fleet && !fleet.unknown_shards && power.full(fleet.armed_w), tone],
      ]));
  }
  return { node, update };
}
