// The roster: search, filters and pages, and why homes offer nothing.
import { get } from "./api.js";
import { ago, deviceLink, describe, kind, kW, TONES } from "./device.js";
import { el, fill, panel, table } from "./dom.js";
import { date, show } from "./feed.js";
import { count, duration, plural, powerScale } from "./format.js";

const PAGE = 100;
// Typing must pause for this many milliseconds before it is searched for.
const TYPING_PAUSE = 250;

export function rosterPage({ watch, follow, argument }) {
  const query = new URLSearchParams(argument);
  // earlier holds the cursor of each page before this one.
  let earlier = [];
  const roster = follow(async () => ({ asked: `${query}`, ...(await get(`v1/devices?limit=${PAGE}&${query}`)) }), 10);

  // The page stays as it is when its query changes, so that typing is not interrupted.
  function change(changes, trail = []) {
    for (const [name, value] of Object.entries({ after: null, ...changes })) {
      if (value) query.set(name, value);
      else query.delete(name);
    }
    earlier = trail;
    history.replaceState(null, "", `#/devices?${query}`);
    body.scrollTop = 0;
    roster.refresh();
    update(); // which takes away the buttons that go by the last answer
  }

  let typing;
  const search = el("input", {
    id: "search", type: "search", maxlength: 128, placeholder: "Part of a name, id, tag or program", "aria-label": "Search", value: query.get("search"),
    oninput() {
      clearTimeout(typing);
      typing = setTimeout(() => search.isConnected && change({ search: search.value.trim() }), TYPING_PAUSE);
    },
  });
  const [regions, facets, body, pages] = [el("div.chips"), el("div.stack", { id: "facets" }), el("div.scroll", { id: "roster" }), el("div.buttons", { id: "pages" })];
  const list = panel("", "Devices", "", el("div.buttons", search, regions), body, pages);
  const side = panel("", "Narrow it down", "", el("div.scroll", facets));

  // A choice is a button that sets one filter, or clears it if it is set.
  const choice = (name, value, ...text) => el("button.choice", {
    "data-choice": `${name}=${value}`, "aria-pressed": String(query.get(name) === value),
    onclick: () => change({ [name]: query.get(name) === value ? null : value }),
  }, text);

  const row = (d) => [
    deviceLink(d), d.moving_to ? `${d.region} → ${d.moving_to}` : d.region, kind(d), el(`span.${TONES[d.state]}`, d.state),
    d.why ? el("span.why", d.why) : d.held ? describe(d.held.curve) : "–",
    kW(d.rating_w), d.why ? el("td.quiet", "–") : kW(d.offer_w), duration(d.lease_left_s), ago(watch, d.heard), el("td.words.quiet", d.program ?? ""), el("td.words.quiet", d.tags?.join(" ") ?? ""),
  ];
  const drawList = ({ devices }) => (devices.length === 0 ? el("p.quiet", "No such device.")
    : table(["Name", "<Region", "<Kind", "<State", "<Plan, or why it offers nothing", "Rating, kW", "Offer, kW", "Lease left", "Heard", "<Program", "<Tags"], devices.map(row)));

  function drawFacets({ states = {}, causes = [], unknown_shards }) {
    const power = powerScale(causes[0]?.rating_w ?? 0);
    return [
      unknown_shards > 0 && el("p.stale", `The counts leave out ${plural(unknown_shards, "shard")} that did not answer.`),
      table(["State", "Devices"], Object.keys(TONES).filter((state) => states[state] || query.get("state") === state)
        .map((state) => [choice("state", state, state), count(states[state] ?? 0)])),
      table(["Offering nothing", "Devices", `Rated, ${power.unit}`],
        causes.map((c) => [choice("cause", c.cause, c.words), count(c.devices), power.text(c.rating_w)])),
      query.has("cause") && !causes.some((c) => c.cause === query.get("cause")) && choice("cause", query.get("cause"), "Any cause"),
    ];
  }

  function drawPages({ devices, next, matches, skipped }) {
    const turn = (id, label, possible, onclick) => el("button", { id, onclick, disabled: !possible && "" }, label);
    return [
      turn("previous", earlier.length || !skipped ? "Previous" : "First", skipped > 0, () => change({ after: earlier.at(-1) }, earlier.slice(0, -1))),
      turn("next", "Next", next, () => change({ after: roster.value.next }, [...earlier, query.get("after")])),
      el("span.note", devices.length > 0 && `${count(skipped + 1)} to ${count(skipped + devices.length)} of ${plural(matches, "device")}`),
    ];
  }

  function update() {
    date(list, roster, roster.error ? el("span.stale", roster.error.message) : "");
    date(side, roster);
    fill(regions, watch.capacity.value?.regions.map(({ name }) => choice("region", name, name)));
    // An answer to an earlier query must not stand under this one's name.
    const answer = roster.value?.asked === `${query}` ? roster : { value: undefined, error: roster.error };
    show(body, answer, drawList);
    show(facets, answer, drawFacets);
    fill(pages, answer.value && drawPages(answer.value));
  }
  return { node: el("div.roster", list, side), update };
}
