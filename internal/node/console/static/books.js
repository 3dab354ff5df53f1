// What gets paid for, and who changed what.
import { get } from "./api.js";
import { el, panel, table } from "./dom.js";
import { date, show } from "./feed.js";
import { percent, powerScale } from "./format.js";
import { monthPanel } from "./month.js";
import { dateTime, minute } from "./time.js";
import { seconds } from "./watch.js";

const HALF_HOUR = 1800;
const AUDIT_SHOWN = 500;

export function booksPage({ watch, follow, argument }) {
  const parts = [
    ["Availability, last day", () => get("v1/availability"), (periods) => availability(periods.filter((p) => p.share_w || p.armed_mean_w || p.revision), watch.now)],
    ["Latest changes", extendAudit, audit],
  ].map(([title, ask, draw]) => {
    const [feed, body] = [follow(ask, 10), el("div.scroll.stack")];
    const node = panel("", title, "", body);
    return { node, update: () => (date(node, feed), show(body, feed, draw)) };
  });
  parts.unshift(monthPanel({ watch, follow, argument }));
  return {
    node: el("div.books", parts.map((part) => part.node)),
    update: () => parts.forEach((part) => part.update()),
  };
}

function availability(periods, now) {
  if (periods.length === 0) return el("p.quiet", "None recorded yet.");
  const power = powerScale(Math.max(...periods.flatMap((period) => [period.share_w, period.armed_mean_w])));
  const row = ({ from, share_w, share_source, armed_mean_w, armed_lowest_w, revision, cause, earlier_revisions = [] }) => {
    const floor = seconds(from) + HALF_HOUR > now
      ? ["running", "–", "–"].map((text) => el("span.quiet", text))
      : [power.text(armed_mean_w), power.text(armed_lowest_w), el(`span.${armed_mean_w < share_w ? "warning" : ""}`, share_w ? percent(armed_mean_w, share_w) : "–")];
    const sold = share_w ? power.text(share_w) : "–";
    const before = earlier_revisions.map((earlier) => `${power.text(earlier.armed_mean_w)} in ${earlier.revision}`).join(", ");
    const revised = cause ? el("span.warning", `${revision}, ${cause}`, earlier_revisions.length > 0 && `: the mean was ${before}`) : String(revision ?? "–");
    return [minute(from), share_source === "assumed" ? el("span.stale", `${sold}, assumed`) : sold, ...floor, revised];
  };
  return [
    table(["Half hour from", `Contract, ${power.unit}`, "Mean armed", "Least armed", "Mean, of contract", "Revision"], periods.toReversed().map(row)),
    el("p.note", "Time for which the armed power was not recorded counts as zero. A figure falls only in a new revision."),
  ];
}

async function extendAudit(entries = []) {
  return entries.concat(await get(`v1/audit?after=${entries.at(-1)?.number ?? 0}&newest=${AUDIT_SHOWN}`)).slice(-AUDIT_SHOWN);
}

function audit(entries) {
  if (entries.length === 0) return el("p.quiet", "No changes yet.");
  return table(["Time", "<Who", "<What"], entries.toReversed().map((entry) =>
    [dateTime(entry.time), entry.actor, el("td.words.wrapped", entry.action)]));
}
