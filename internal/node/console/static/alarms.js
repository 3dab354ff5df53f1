// The alarm bar that every page has, the overview's list, and the page of alarms.
import { action } from "./action.js";
import { get, operates, put } from "./api.js";
import { el, fill, panel, table } from "./dom.js";
import { date, show } from "./feed.js";
import { count, duration, plural } from "./format.js";
import { dateTime, timeOfDay } from "./time.js";
import { troubles } from "./troubles.js";
import { seconds } from "./watch.js";
import { reworded } from "./wording.js";

const TONES = { critical: "alarm", warning: "warning", notice: "quiet" };
const HISTORY_SHOWN = 500;

const since = (alarm, now) => alarm.began && `since ${now - seconds(alarm.began) < 86400 ? timeOfDay(alarm.began) : dateTime(alarm.began)}`;
const precedence = (alarm) => (alarm.code === "contract_short" ? Infinity : seconds(alarm.began));
const acknowledged = (alarm) => `${alarm.acknowledged_by} at ${timeOfDay(alarm.acknowledged)}`;

// acknowledgement says who has seen an alarm, or is a button for whoever may say that they have.
function acknowledgement(alarm, { watch, user }, outcome) {
  if (!alarm.began) return null;
  if (alarm.acknowledged_by) return el("span", `acknowledged by ${acknowledged(alarm)}`);
  if (!alarm.id) return el("span", "not yet recorded");
  if (!operates(user)) return el("span", "not acknowledged");
  return action("Acknowledge", outcome, async () => {
    await put(`v1/alarms/${alarm.id}/acknowledgement?severity=${alarm.severity}`);
    watch.alarms.refresh();
  }, { "data-alarm": alarm.id, "data-code": alarm.code, "data-severity": alarm.severity });
}

// alarmBar shows the worst alarm that nobody has acknowledged, in full colour; or else the worst, muted.
// Among equals it takes the oldest, which is the likeliest cause of the others. A short contract is never the cause.
export function alarmBar(node, context) {
  const { alarms } = context.watch;
  const [body, outcome] = [el("div"), el("p")];
  node.append(body, outcome);

  function update() {
    const standing = troubles(context.watch).filter((alarm) => alarm.severity !== "notice");
    const unseen = standing.filter((alarm) => !alarm.acknowledged_by);
    const candidates = unseen.length ? unseen : standing;
    const [first] = candidates.filter((alarm) => alarm.severity === candidates[0].severity).sort((a, b) => precedence(a) - precedence(b));
    const unknown = alarms.old && Boolean(alarms.value || alarms.error);
    node.hidden = !first && !unknown;
    node.className = unknown ? "unknown" : `${first?.severity} ${unseen.length ? "unseen" : "seen"}`.replace("warning", "caution");
    if (unknown) return fill(body, el("b", "Alarms are not known"), el("span", alarms.value && `The last word of them is ${duration(alarms.age)} old.`));
    fill(body, first && [
      el("b", first.severity === "critical" ? "Critical" : "Warning"),
      el("span.message", reworded(first.message)), el("span", since(first, context.watch.now)),
      acknowledgement(first, context, outcome),
      el("a", { href: "#/alarms" }, standing.length > 1 ? `${count(standing.length - 1)} more` : "What to do"),
    ]);
  }
  return { update };
}

export function attentionPanel(watch) {
  const { alarms } = watch;
  const body = el("div.scroll", { id: "warnings", tabindex: 0 });
  const node = panel(".warnings", "Needs attention", "", body);

  function update() {
    const all = troubles(watch);
    date(node, alarms, all.length ? el("a", { href: "#/alarms" }, plural(all.length, "alarm")) : "");
    // Many regions with one trouble have one remedy, which is said once.
    const kinds = [...new Set(all.map((alarm) => alarm.code))].map((code) => all.filter((alarm) => alarm.code === code));
    const calm = alarms.old ? el("p.stale", "Not known.") : el("p.quiet", "Nothing.");
    fill(body, all.length === 0 ? calm : el("ul", kinds.map(([first, ...rest]) =>
      el(`li.${TONES[first.severity]}`,
        el("p", reworded(first.message), rest.length > 0 && ` And ${rest.length} more like it.`),
        el("p.remedy", first.remedy)))));
  }
  return { node, update };
}

export function alarmsPage(context) {
  const { watch, follow } = context;
  const history = follow(() => get(`v1/alarms/history?limit=${HISTORY_SHOWN}`), 5);
  const [standing, past] = [el("div.scroll", { id: "standing" }), el("div.scroll", { id: "past" })];
  const outcome = el("p.alarm", { role: "alert" });
  const panels = [panel(".warnings", "Standing now", "", outcome, standing), panel("", "History", "", past,
    el("p.note", "The cluster is looked at every 4 s, so a briefer alarm that nobody was shown may be missing."))];

  const item = (alarm) => el(`li.${TONES[alarm.severity]}`,
    el("p", reworded(alarm.message)), el("p.remedy", alarm.remedy),
    el("p.note.buttons", el("span", [alarm.severity, since(alarm, watch.now)].filter(Boolean).join(", ")), el("code", alarm.code), acknowledgement(alarm, context, outcome)));
  const row = (alarm) => [
    dateTime(alarm.began),
    alarm.ended ? duration(seconds(alarm.ended) - seconds(alarm.began)) : el("b", "open"),
    el(`span.${TONES[alarm.severity]}`, alarm.severity),
    el("td.words.wrapped", reworded(alarm.message)),
    alarm.acknowledged_by ? acknowledged(alarm) : el("span.quiet", "–"),
  ];

  function update() {
    date(panels[0], watch.alarms);
    const all = troubles(watch);
    show(standing, watch.alarms, () => (all.length ? el("ul", all.map(item)) : el("p.quiet", "Nothing.")));
    date(panels[1], history, `the latest ${HISTORY_SHOWN}`);
    show(past, history, (recorded) => (recorded.length
      ? table(["Began", "Lasted", "<Severity", "<What", "<Acknowledged"], recorded.toSorted((a, b) => seconds(b.began) - seconds(a.began)).map(row))
      : el("p.quiet", "None yet.")));
  }
  return { node: el("div.alarms", panels), update };
}
