// The page for the wall: the reserve, the grid and the cluster, now.
import { attentionPanel } from "./alarms.js";
import { beyond, clock, deeper, DEEPEST, envelope, frequencies, hertz, owedAt, thresholds } from "./axes.js";
import { clusterPanel } from "./cluster.js";
import { el, fill, panel } from "./dom.js";
import { recentEventsPanel } from "./events.js";
import { date } from "./feed.js";
import { duration, fixed, UNKNOWN } from "./format.js";
import { covering, plot } from "./plot.js";
import { regionsPanel, sold, unheard, verdictPanel } from "./reserve.js";
import { responsePanel, running } from "./response.js";
import { columns, WINDOW } from "./watch.js";

// A sample older than this many seconds is not the frequency now.
const METER_LIFE = 5;

export function overviewPage({ watch, follow }) {
  const panels = [
    verdictPanel(watch, () => running(watch)), responsePanel(watch), frequencyPanel(watch), clusterPanel(watch),
    regionsPanel(watch), attentionPanel(watch),
    trendPanel(watch), curvePanel(watch), recentEventsPanel(follow),
  ];
  return {
    node: el("div.overview", panels.map((p) => p.node)),
    update: () => panels.forEach((p) => p.update()),
  };
}

// A plot of the last minutes starts at one minute wide, and widens as it fills.
const recently = (watch) => clock((first) => [Math.max(watch.now - WINDOW, Math.min(watch.now - 60, first ?? Infinity)), watch.now]);
const meterAge = ({ meter, now }) => now - (meter.value?.at(-1)?.at ?? -Infinity);

function frequencyPanel(watch) {
  const reading = el("div.headline");
  const trace = plot({
    title: "Frequency over the last five minutes",
    lines: [{ label: "reference meter", tone: "bright" }],
    x: recently(watch),
    y: hertz,
  });
  const node = panel(".frequency", "Frequency", "", reading, trace.nodes[0]);

  function update() {
    const last = watch.meter.value?.at(-1);
    const age = meterAge(watch);
    fill(reading, age < METER_LIFE
      ? el(`span.${beyond(last.hz, envelope.trigger_hz) ? "active" : ""}`, { id: "hz" }, fixed(last.hz, 3), el("small", " Hz"))
      : el("span.stale", { id: "hz" }, UNKNOWN, el("small", last ? ` ${hertz.text(last.hz)}, ${duration(age)} ago` : " no reading")));
    date(node, watch.meter, "reference meter");
    trace.draw(columns(watch.meter.value ?? [], (sample) => sample.hz), { levels: thresholds() });
  }
  return { node, update };
}

const ofContract = (fleet, watts) => (sold(fleet) ? (100 * watts) / sold(fleet) : null);
const percentAxis = (low, high) => ({ text: (part) => `${fixed(part, 1)}%`, range: covering(low, high) });

function trendPanel(watch) {
  const trend = plot({
    title: "Armed power and ceiling over the last five minutes",
    lines: [{ label: "ceiling: might respond", tone: "bar" }, { label: "armed: surely will", tone: "bright" }],
    x: recently(watch),
    y: percentAxis(96, 107),
  });
  const node = panel(".trend", "Reserve", "", trend.nodes);
  const line = (name) => ({ fleet }) => (fleet.unknown_shards ? null : ofContract(fleet, fleet[name]));

  function update() {
    date(node, watch.capacity, "% of the contract, since this page was opened");
    const readings = watch.readings.filter(({ at }) => at > watch.now - WINDOW);
    trend.draw(columns(readings, line("ceiling_w"), line("armed_w")), {
      levels: [{ at: 105, label: "limit" }, { at: 100, label: "contract", below: true }],
    });
  }
  return { node, update };
}

/** Reads off the watts at each level of a product. @param {number[]} watts @param {import("./axes.js").Levels} levels @param {number} hz */
function powerAt(watts, { trigger_hz, full_hz = deeper(trigger_hz, 0.3) }, hz) {
  const level = DEEPEST * owedAt({ trigger_hz, full_hz }, hz);
  return level && watts[Math.floor(level)] * (1 - (level % 1)) + watts[Math.ceil(level)] * (level % 1);
}

function curvePanel({ capacity }) {
  const curve = plot({
    title: "What is armed at each frequency",
    lines: [{ label: "contract", tone: "faint", dashed: true }, { label: "ceiling", tone: "bar" }, { label: "armed", tone: "bright", filled: true }],
    x: { text: hertz.text, reversed: true },
    y: percentAxis(0, 105),
  });
  const node = panel(".curve", "Armed response", "", curve.nodes);

  function update() {
    date(node, capacity, "% of the contract, by Hz");
    if (!capacity.value) return;
    const { fleet, regions } = capacity.value;
    const hz = frequencies(regions.map((region) => region.curve));
    const line = (known, watts) => hz.map((f) => (known ? ofContract(fleet, regions.reduce((sum, region) => sum + watts(region, f), 0)) : null));
    curve.draw([hz,
      line(true, (region, f) => sold(region) * owedAt(region.curve, f)),
      line(!fleet.unknown_shards, (region, f) => powerAt(region.ceiling_curve_w, region.curve, f)),
      line(!unheard(fleet), (region, f) => powerAt(region.armed_curve_w, region.curve, f))]);
  }
  return { node, update };
}
