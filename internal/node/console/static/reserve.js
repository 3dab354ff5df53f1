// The panels that answer "is the contract covered now?"
import { rises } from "./axes.js";
import { el, figures, fill, panel, table } from "./dom.js";
import { date, show } from "./feed.js";
import { count, duration, percent, plural, powerScale, productName, productNames, UNKNOWN } from "./format.js";

// Below this part of its share, a reserve is short enough to cost money.
const ENOUGH = 0.97;
// A gauge runs to this part of the share: the ceiling, and the most that a region borrows.
const FULL_SCALE = 1.3;

// A reserve's figures leave out the shards that were not heard. If none was,
// they are sums of nothing, and must not be shown as zeros.
export const unheard = (reserve) => reserve.unknown_shards > 0 && reserve.devices.enrolled === 0;

// What could fill no share is not on offer.
export const onOffer = (reserve) => reserve && reserve.offered_w - (reserve.unsellable_w ?? 0);

// To stand a region down takes its share away, and cancels no sale.
export const sold = (reserve) => reserve && reserve.share_w + (reserve.stood_down_w ?? 0);

// judge gives a reserve a word and a tone. A floor is sure, so a reserve can be
// covered, though never short, while some of it is unheard.
function judge(reserve) {
  const { armed_w, armed_earlier_w = 0, lent_w, unknown_shards } = reserve;
  const owed = sold(reserve);
  if (owed === 0) return { word: "None owed", tone: "quiet" };
  if (armed_w >= owed) return { word: "Covered", tone: "" };
  if (unknown_shards > 0) return { word: "Not known", tone: "stale" };
  if (armed_earlier_w > 0 && armed_w + armed_earlier_w >= ENOUGH * owed) return { word: "Changing", tone: "warning" };
  if (armed_w >= ENOUGH * owed) return { word: "Just short", tone: "warning" };
  return { word: "Short", tone: armed_w + lent_w >= ENOUGH * owed ? "warning" : "alarm" };
}

// verdict judges the fleet, whose loans are to itself and so cover nothing.
export function verdict(capacity) {
  if (capacity.old) return { word: capacity.value || capacity.error ? "Not known" : "Asking", tone: "stale" };
  return judge({ ...capacity.value.fleet, lent_w: 0 });
}

// gauge draws the floor solid and the ceiling behind it, against a mark at the share.
function gauge(reserve, tone, fullScale = FULL_SCALE) {
  const width = (w) => `${Math.min(100, (100 * w) / (sold(reserve) || reserve.offered_w || 1) / fullScale).toFixed(1)}%`;
  return el(`div.gauge.${tone}`, { "aria-hidden": "true" },
    reserve.unknown_shards > 0 && el("i.unheard", { style: { width: width(sold(reserve)) } }),
    el("i.ceiling", { style: { width: width(reserve.ceiling_w) } }),
    el("i.floor", { style: { width: width(reserve.armed_w) } }),
    el("i.share", { style: { width: width(sold(reserve)) } }));
}

// heard writes one of a reserve's sums: as it is, as a lower bound, or as unknown.
function heard(reserve, text) {
  if (reserve.unknown_shards === 0) return text;
  return el("span.stale", unheard(reserve) ? UNKNOWN : `≥ ${text}`);
}

function lastKnown({ last_known, unknown_shards }, power) {
  if (unknown_shards === 0) return null;
  const last = last_known ? `; ${power.full(last_known.armed_w)} was armed there ${duration(last_known.age_s)} ago` : "";
  return el("span.stale", `${plural(unknown_shards, "shard")} not heard${last}`);
}

export function verdictPanel({ capacity, cluster }, givesWay) {
  const body = el("div.stack");
  const node = panel(".verdict", "Contract", "", body);

  function draw({ fleet }) {
    const { word, tone } = verdict(capacity);
    const power = powerScale(sold(fleet) || fleet.offered_w);
    const { enrolled, armed, fallback } = fleet.devices;
    return [
      el(`div.headline.${sold(fleet) > 0 ? "" : "idle"}`,
        el(`strong.${tone}`, { id: "verdict" }, word),
        el(`span.${tone}`, { id: "armed" }, heard(fleet, power.text(fleet.armed_w)), el("small", ` ${power.unit} armed`))),
      gauge(fleet, tone, 1.1),
      el("p.note", lastKnown(fleet, power) ?? (sold(fleet) > 0 && `${percent(fleet.armed_w, sold(fleet))} of the contract is surely armed`),
        fleet.armed_earlier_w > 0 && ` (${power.full(fleet.armed_earlier_w)} more is still on earlier terms)`,
        fleet.stood_down_w > 0 && el("span.warning", `; ${power.full(fleet.stood_down_w)} of it is stood down`)),
      figures([
        ["Contract", power.text(sold(fleet)), power.unit],
        ["Ceiling", heard(fleet, power.text(fleet.ceiling_w)), power.unit],
        ["On offer", heard(fleet, power.text(onOffer(fleet))), power.unit],
        ["Devices armed", heard(fleet, count(armed)), fleet.unknown_shards ? "" : `of ${count(enrolled)}`],
        ["On fallback", heard(fleet, count(fallback)), "", fallbackTone(fleet)],
      ]),
    ];
  }

  function update() {
    node.hidden = Boolean(givesWay());
    const { regions, change } = capacity.value ?? {};
    // Without the fleet group's leader, this node may have missed a change of contract.
    const unconfirmed = cluster.value && !cluster.value.groups[0]?.leader;
    const terms = change
      ? el("span.warning", `changing: waiting for ${plural(change.waiting_for_shards.length, "shard")} to shrink`)
      : regions && productNames(regions.map((region) => region.product));
    date(node, capacity, unconfirmed ? el("span.stale", terms, ", contract not confirmed") : terms);
    show(body, capacity, draw);
  }
  return { node, update };
}

// A few homes are always offline; one in twenty is a pattern.
const fallbackTone = ({ devices }) => (devices.fallback > devices.enrolled / 20 ? "warning" : "");

export function regionsPanel({ capacity }) {
  const body = el("div.scroll");
  const loans = el("p.note");
  const node = panel(".regions", "Regions", "", body, loans);

  function row(region, power) {
    // A silent region's plans are still valid for a lease, so its figures alone would look healthy.
    const silent = region.silent_shards > 0;
    const tone = silent ? "alarm" : judge(region).tone;
    const { enrolled, armed, fallback, pending, responding } = region.devices;
    const devices = (n, tone = "") => el(`td.${n ? tone : "quiet"}`, heard(region, count(n)));
    return [
      [el("a", { href: `#/devices?region=${encodeURIComponent(region.name)}` }, region.name), silent && el("small.alarm", " silent"), region.stood_down && el("small.warning", " stood down"),
        productName(region.product) !== productName(capacity.value.product) && el("small", ` ${productName(region.product)}`)],
      gauge(region, tone),
      sold(region) > 0 ? el(`td.lead.${tone}`, heard(region, percent(region.armed_w, sold(region)))) : el("td.quiet", "none owed"),
      power.text(sold(region)),
      heard(region, power.text(region.armed_w)),
      heard(region, power.text(region.ceiling_w)),
      loanCell(region, power),
      devices(enrolled), devices(armed), devices(fallback, fallbackTone(region)), devices(pending), devices(responding, "active"),
    ];
  }

  function update() {
    const power = powerScale(Math.max(...(capacity.value?.regions.map(sold) ?? [0])));
    date(node, capacity, `power in ${power.unit}`);
    show(body, capacity, ({ regions }) => table(
      ["", "<Armed power and ceiling against the share", "Covered", "Share", "Armed", "Ceiling", "Loans", "Devices", "With a part", "Fallback", "New plan", `Told of a ${rises() ? "rise" : "dip"}`],
      regions.map((region) => row(region, power))));
    fill(loans, capacity.value && describeLoans(capacity.value, power));
  }
  return { node, update };
}

function loanCell({ borrowed_w, lent_w, unknown_shards, loans_unknown, loans_at_most }, power) {
  if (loans_unknown || loans_at_most) return el("td.stale", UNKNOWN);
  const net = borrowed_w - lent_w;
  if (net === 0) return unknown_shards ? el("td.stale", UNKNOWN) : el("td.quiet", "–");
  return el(`td.${unknown_shards ? "stale" : "warning"}`, `${net > 0 ? "+" : "−"}${power.text(Math.abs(net))}`);
}

function describeLoans({ loans, fleet }, power) {
  const unknown = loans.find((loan) => loan.unknown);
  if (unknown) return `The loans are unknown until ${unknown.borrower} says how much it took before its share shrank.`;
  if (fleet.loans_unknown) return "The loans are unknown until the plans have been relearned.";
  const lenders = [...new Set(loans.map((loan) => loan.lender))];
  if (lenders.length === 0) return fleet.unknown_shards ? "No loan is known of." : "No loans: no region covers for another.";
  const covered = lenders.map((lender) => {
    const cover = loans.filter((loan) => loan.lender === lender);
    const by = cover.length > 2 ? plural(cover.length, "region") : cover.map((loan) => loan.borrower).join(" and ");
    return `${power.full(cover.reduce((sum, loan) => sum + loan.w, 0))} of ${lender}, by ${by}`;
  });
  return `Covered on loan: ${covered.join("; ")}.`;
}
