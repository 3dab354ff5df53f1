// What sales have earned, and a device's part of it. Amounts are shown as the API wrote them, and never added up here.
import { get } from "./api.js";
import { el, panel, table } from "./dom.js";
import { date, show } from "./feed.js";
import { fixed } from "./format.js";
import { toInput } from "./time.js";

const CAVEATS = { open: "a statement is open, or tallies may still come", estimated: "estimated", undecided: "some hours are undecided", unpriced: "no price", forgotten: "some time was forgotten" };

const caveats = (row) => el("span.warning", (row.caveats ?? []).map((name) => CAVEATS[name]).join(", "));

export function revenueTable(rows) {
  return el("div", { id: "revenue" }, table(["Region", "<Product", "<Currency", "Revenue", "Cut", "Homes", "<Caveats"],
    rows.map((r) => [r.region ? el("span.quiet", r.region) : "all", r.product ?? "all", ...[r.currency, r.revenue, r.cut, r.homes].map((text) => text ?? "–"), caveats(r)])));
}

export function earningsPanel(watch, follow, id) {
  const month = el("input", { id: "earnings-month", type: "month", value: toInput(watch.now).slice(0, 7), "aria-label": "Month", onchange: () => earnings.refresh() });
  const earnings = follow(() => get(`v1/devices/${id}/earnings/${encodeURIComponent(month.value || toInput(watch.now).slice(0, 7))}`), 60);
  const body = el("div.scroll", { id: "earnings" });
  const node = panel(".wide", "Earnings", "", el("div.buttons", month), body);

  function update() {
    date(node, earnings, earnings.value && `after the cut, by ${earnings.value.time_zone} time`);
    show(body, earnings, earningsTable);
  }
  return { node, update };
}

function earningsTable({ days, totals, undivided }) {
  return [
    undivided && el("p.note", "Some of its region’s revenue is in no home’s earnings, since the offers of that time are not recorded, or are still coming in."),
    days.length === 0 ? el("p.quiet", "None.") : table(["Day", "<Region", "<Product", "Offered, kWh", "<Currency", "Earned", "<Caveats"],
      [...totals, ...days.toReversed()].map((e) => [e.day ?? "all", e.region ?? "all", e.product ?? "all", fixed(e.offered_wh / 1000, 1), e.currency ?? "–", e.amount ?? "–", caveats(e)])),
  ];
}
