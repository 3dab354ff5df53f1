// What each region sold, held and delivered in one of the market's months.
import { get } from "./api.js";
import { el, fill, panel, table } from "./dom.js";
import { date, show } from "./feed.js";
import { fixed, plural, powerScale, UNKNOWN } from "./format.js";
import { revenueTable } from "./money.js";
import { dateTime, toInput } from "./time.js";

/** @param {string} month such as 2027-01 @param {number} months */
function shifted(month, months) {
  const first = new Date(month);
  return new Date(first.setUTCMonth(first.getUTCMonth() + months)).toISOString().slice(0, 7);
}

/** The sum of a figure, or NaN if any region's is not known. @param {any[]} regions @param {string} name */
const sum = (regions, name) => regions.reduce((total, region) => total + (region[name] ?? NaN), 0);

export function monthPanel({ watch, follow, argument }) {
  const current = toInput(watch.now).slice(0, 7);
  const month = argument ?? current;
  const books = follow(() => get(`v1/months/${month}?bare=true`), 60);
  const [links, body] = [el("nav.buttons"), el("div.scroll.stack", { id: "month" })];
  const node = panel(".wide", "The month", "", links, body);
  fill(links, [-1, 0, 1].map((months) => shifted(month, months)).filter((other) => other <= current)
    .map((other) => el("a", { href: `#/books?${other}`, "aria-current": other === month && "page" }, other)));

  function update() {
    date(node, books, books.value && `by ${books.value.time_zone} time`);
    show(body, books, monthTable);
  }
  return { node, update };
}

function monthTable({ regions, events, revenue, revenue_totals, missed_dips, missed_dips_unknown }) {
  const scale = powerScale(sum(regions, "held_wh"));
  function cell(own, figure, write) {
    const [text, known] = [write(sum(own, figure)), sum(own.map((region) => region.known ?? {}), figure)];
    return el(`span.${text === UNKNOWN ? "stale" : ""}`, text === UNKNOWN && known ? `${write(known)} + ${UNKNOWN}` : text);
  }
  const row = (name, own) => [
    name, [...new Set(own.flatMap((region) => region.products))].join(", "),
    ...["sold_wh", "held_wh", "payable_wh"].map((figure) => cell(own, figure, (wh) => scale.text(wh))), cell(own, "delivered_mj", (mj) => fixed(mj / 3.6e9, 1)),
  ];
  const open = events?.filter((event) => !event.closed) ?? [];
  return [
    missed_dips && el("p.stale", `Homes reported ${plural(missed_dips.length, "dip")} that the meter missed or hid, first at ${dateTime(missed_dips[0].first_crossing)}. No pay factor allows for that, so too much may be payable. See prearm strays.`),
    missed_dips_unknown && el("p.note", "Not all reports could be read in time, so homes may have reported a dip that is no event. See prearm strays."),
    open.length > 0 && el("p.note", "These figures may change, with ", el("a", { href: "#/events" }, plural(open.length, "statement")), " not yet closed."),
    table(["Region", "<Products", `Sold, ${scale.unit}h`, "Held", "Payable", "Delivered, kWh"],
      [row("all", regions), ...regions.map((own) => row(el("span.quiet", own.region), [own]))]),
    revenue && revenueTable([...revenue_totals, ...revenue]),
  ];
}
