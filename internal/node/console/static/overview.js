// The page for the wall: the reserve, the grid and the cluster, now.
import { clock, FULL, hertz, thresholds, TRIGGER } from "./axes.js";
import { clusterPanel, warningsPanel } from "./cluster.js";
import { el, fill, panel } from "./dom.js";
import { recentEventsPanel } from "./events.js";
import { date } from "./feed.js";
import { duration, fixed, UNKNOWN } from "./format.js";
import { covering, plot } from "./plot.js";
import { regionsPanel, unheard, verdictPanel } from "./reserve.js";
import { columns, WINDOW } from "./watch.js";

// A sample older than this many seconds is not the frequency now.
const METER_LIFE = 5;

export function overviewPage({ watch }) {
  const panels = [
    verdictPanel(watch), frequencyPanel(watch), clusterPanel(watch),
    regionsPanel(watch), warningsPanel(watch),
    trendPanel(watch), curvePanel(watch), recentEventsPanel(watch),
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
    const running = !watch.events.old && watch.events.value.find((event) => event.state === "running");
    const age = meterAge(watch);
    fill(reading, age < METER_LIFE
      ? el(`span.${last.hz < TRIGGER ? "active" : ""}`, { id: "hz" }, fixed(last.hz, 3), el("small", " Hz"))
      : el("span.stale", { id: "hz" }, UNKNOWN, el("small", last ? ` ${hertz.text(last.hz)}, ${duration(age)} ago` : " no reading")),
      running && el("a.active", { id: "running", href: `#/events/${running.id}` }, `Event ${running.id}`));
    date(node, watch.meter, "reference meter");
    trace.draw(columns(watch.meter.value ?? [], (sample) => sample.hz), { levels: thresholds });
  }
  return { node, update };
}

const ofContract = (fleet, watts) => (fleet.share_w ? (100 * watts) / fleet.share_w : null);
const percentAxis = (low, high) => ({ text: (part) => `${fixed(part, 1)}%`, range: covering(low, high) });

function trendPanel(watch) {
  const trend = plot({
    title: "Floor and ceiling over the last five minutes",
    lines: [{ label: "ceiling: might respond", tone: "bar" }, { label: "floor: surely armed", tone: "bright" }],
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

function curvePanel({ capacity }) {
  const curve = plot({
    title: "What is armed at each frequency",
    lines: [{ label: "contract", tone: "faint", dashed: true }, { label: "ceiling", tone: "bar" }, { label: "floor", tone: "bright", filled: true }],
    x: { text: hertz.text, reversed: true, range: () => [FULL, 49.9] },
    y: percentAxis(0, 105),
  });
  const node = panel(".curve", "Armed response", "", curve.nodes);

  function update() {
    date(node, capacity, "% of the contract, by Hz");
    if (!capacity.value) return;
    const { fleet, product } = capacity.value;
    const deepest = fleet.armed_curve_w.length - 1;
    const part = (watts) => (unheard(fleet) ? null : ofContract(fleet, watts));
    const rows = fleet.armed_curve_w.map((armed, level) => [
      TRIGGER - (level ? ((TRIGGER - FULL) * level) / deepest : 0.001),
      product === "droop" ? (100 * level) / deepest : 100,
      fleet.unknown_shards ? null : part(fleet.ceiling_curve_w[level]),
      part(armed),
    ]).reverse().concat([TRIGGER, 49.9].map((hz) => [hz, 0, part(0), part(0)]));
    curve.draw(rows[0].map((_, i) => rows.map((row) => row[i])));
  }
  return { node, update };
}
