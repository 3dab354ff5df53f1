// Each region as the grid operator sees it, and the shards that it is divided into.
import { glance } from "./api.js";
import { el, panel, table } from "./dom.js";
import { date, show } from "./feed.js";
import { count, duration, powerScale, UNKNOWN } from "./format.js";

/** @param {string} name */
const link = (name) => el("a", { href: `#/devices?${new URLSearchParams({ region: name })}` }, name);
/** Hides figures that are sums of only some shards or homes. @param {boolean} whole @param {any[]} cells */
const known = (whole, cells) => cells.map((cell) => (whole ? cell : el("span.stale", UNKNOWN)));

export function regionsPage({ watch, follow }) {
  const telemetry = follow(() => glance("v1/telemetry"), 2);
  const [regions, shards] = [el("div.scroll", { id: "telemetry" }), el("div.scroll", { id: "shards" })];
  const panels = [
    panel("", "Telemetry", "", regions),
    panel("", "Shards", "", shards, el("p.note", "A region splits by itself as homes enrol. The holder of the authority can run ",
      el("code", "prearm region add"), " and ", el("code", "prearm device move"), ".")),
  ];

  function update() {
    date(panels[0], telemetry, "export is positive; ≈ is an estimate");
    show(regions, telemetry, telemetryTable);
    date(panels[1], watch.capacity);
    show(shards, watch.capacity, (capacity) => shardTable(capacity, watch.cluster.value));
  }
  return { node: el("div.split", panels), update };
}

function telemetryTable({ regions }) {
  const power = powerScale(Math.max(...regions.map((r) => r.sold_w || Math.abs(r.power_w))));
  return table(["Region", "<Product", `Sold, ${power.unit}`, "Held", "Baseline", "Activated", "As of", "Power", "Endurance", "Homes metered"], regions.map((r) => [
    link(r.region), r.product, power.text(r.sold_w),
    ...known(r.whole, [
      power.text(r.held_w), power.text(r.baseline_w),
      r.activated_unknown ? "?" : el(`span.${r.activated_w ? "active" : "quiet"}`, r.activated_estimated && "≈ ", power.text(r.activated_w)),
      `${duration(r.activated_age_s)} ago`, r.activated_unknown ? "?" : power.text(r.power_w), `≈ ${duration(r.endurance_s)}`, count(r.metered_devices),
    ]),
  ]));
}

function shardTable({ shards }, cluster) {
  const power = powerScale(Math.max(...shards.map((shard) => shard.ordered_w)));
  const names = new Map(cluster?.nodes.map((node) => [node.id, node.name]));
  const leaders = new Map(cluster?.groups.map((group) => [group.id, names.get(group.leader)]));
  return table(["Shard", "<Region", "<Leader", `Ordered, ${power.unit}`, "Armed", "Devices"], shards.map((shard) => [
    shard.id, shard.region, leaders.get(shard.id) ?? el("span.stale", UNKNOWN), power.text(shard.ordered_w),
    ...known(shard.heard, [power.text(shard.armed_w), count(shard.devices.enrolled)]),
  ]));
}
