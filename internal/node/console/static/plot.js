// One kind of plot for every page, drawn by uPlot.
import { el } from "./dom.js";
import { fixed } from "./format.js";

const rootStyle = () => getComputedStyle(document.documentElement);
const colour = (tone) => rootStyle().getPropertyValue(`--${tone}`).trim();
const rem = () => parseFloat(rootStyle().fontSize);
// uPlot scales a font for the screen only if its size is whole.
const font = (scale = 1) => `${Math.round(0.8125 * rem()) * scale}px ${rootStyle().fontFamily}`;

// plot returns the nodes of a plot and its key, and a way to draw in it.
//
//   lines   [{label, tone, dashed, filled, stepped}]; a null value is a gap
//   x, y    {text(value), tick(value), range(min, max)}, and x.reversed, x.steps, x.splits(min, max, step)
//   sync    plots with the same sync share a cursor
//   onSelect(from, to)  is told of a stretch that was dragged over
//
// draw takes uPlot's columns, levels [{at, label, tone}] to rule across, and
// spans [{from, to, label, tone}] to shade.
export function plot({ title, lines, x, y, sync = undefined, onSelect = undefined }) {
  const box = el("div.plot", { role: "img", "aria-label": title });
  const readings = [...lines, x].map(() => el("b"));
  const key = el("div.key", lines.map((line, i) => line.label && el("span", swatch(line), line.label, readings[i])), readings.at(-1));
  let chart, columns = [[], ...lines.map(() => [])], marks = {};

  function read(u) {
    // uPlot gives the nearest point, but a step holds until the next one begins.
    const early = lines.some((line) => line.stepped) && u.cursor.idx > 0 && u.posToVal(u.cursor.left, "x") < u.data[0][u.cursor.idx];
    const at = early ? u.cursor.idx - 1 : u.cursor.idx;
    lines.forEach((_, i) => (readings[i].textContent = at == null ? "" : y.text(u.data[i + 1][at])));
    readings.at(-1).textContent = at == null ? "" : `at ${x.text(u.data[0][at])}`;
  }

  let pointer;
  box.addEventListener("mousemove", (event) => (pointer = event));
  box.addEventListener("mouseleave", () => (pointer = undefined));

  function point() {
    if (!chart || !pointer) return;
    const area = chart.over.getBoundingClientRect();
    const [left, top] = [pointer.clientX - area.left, pointer.clientY - area.top];
    if (left >= 0 && left <= area.width && top >= 0 && top <= area.height) chart.setCursor({ left, top }, true, true);
  }

  // Fonts and gutters follow the page's size, so a resize makes a new chart.
  const watcher = new ResizeObserver(() => {
    chart?.destroy();
    chart = null;
    if (!box.isConnected) return watcher.disconnect();
    if (box.hidden) return;
    chart = new uPlot({
      width: box.clientWidth,
      height: box.clientHeight,
      padding: [rem() / 2, 1.75 * rem(), 0, 0],
      legend: { show: false },
      cursor: { y: false, points: { show: false }, sync: sync && { key: sync }, drag: { setScale: !onSelect } },
      scales: { x: { time: false, dir: x.reversed ? -1 : 1, ...ranged(x) }, y: ranged(y) },
      axes: [{ ...axis(x), size: 1.75 * rem(), space: 6 * rem() }, { ...axis(y), size: 3.5 * rem(), space: 1.875 * rem() }],
      series: [{}, ...lines.map(series)],
      hooks: {
        drawClear: [(u) => marks.spans?.forEach((span, i) => shade(u, span, i))],
        drawAxes: [(u) => marks.levels?.forEach((level) => rule(u, level))],
        setCursor: [read],
        setSelect: [(u) => u.select.width > 0 && onSelect?.(...[0, u.select.width].map((px) => u.posToVal(u.select.left + px, "x")))],
      },
    }, columns, box);
    // A pointer that stays still tells the new chart nothing. uPlot lays itself out in a microtask.
    queueMicrotask(point);
  });
  watcher.observe(box);

  return {
    nodes: [box, key],
    draw(newColumns, newMarks = {}) {
      [columns, marks] = [newColumns, newMarks];
      chart?.setData(columns);
    },
  };
}

// covering returns a range that holds the data and is at least from low to high.
export function covering(low, high) {
  return (min, max) => {
    const [from, to] = [Math.min(low, min ?? low), Math.max(high, max ?? high)];
    const margin = (to - from) / 25;
    return [from > 0 ? Math.max(0, from - margin) : from, to + margin];
  };
}

const ranged = ({ range }) => (range ? { range: (_, min, max) => range(min, max) } : {});

function swatch({ tone, dashed }) {
  return el("i", { style: { color: `var(--${tone})`, borderTopStyle: dashed ? "dashed" : "solid" } });
}

function axis({ tick, steps, splits }) {
  const plain = (value, step) => fixed(value, String(step).split(".")[1]?.length ?? 0);
  return {
    stroke: colour("faint"),
    font: font(),
    grid: { stroke: colour("raised"), width: 1 },
    ticks: { show: false },
    values: (_u, values, _axis, _space, step) => values.map((value) => (tick ?? plain)(value, step)),
    ...(steps && { incrs: steps }),
    ...(splits && { splits: (_u, _axis, min, max, step) => splits(min, max, step) }),
  };
}

function series({ tone, dashed, filled, stepped }) {
  return {
    stroke: colour(tone),
    width: rem() / (dashed ? 12 : 8),
    points: { show: false },
    ...(dashed && { dash: [rem() / 3, rem() / 3] }),
    ...(filled && { fill: `${colour(tone)}1c` }),
    ...(stepped && { paths: uPlot.paths.stepped({ align: 1 }) }),
  };
}

function rule(u, { at, label, tone = "faint", below }) {
  const { left, width } = u.bbox;
  const top = Math.round(u.valToPos(at, "y", true));
  paint(u, tone, (ctx, gap) => {
    ctx.textBaseline = below ? "top" : "bottom";
    ctx.fillText(label, left + gap, top + (below ? gap : -gap) / 2);
    ctx.globalAlpha = 0.5;
    ctx.fillRect(left, top, width, devicePixelRatio);
  });
}

function shade(u, { from, to, label, tone }, row) {
  const { top, height } = u.bbox;
  const [left, right] = [from, to].map((at) => u.valToPos(at, "x", true));
  paint(u, tone, (ctx, gap) => {
    ctx.textBaseline = "bottom";
    ctx.fillText(label ?? "", left + gap, top + height - gap / 2 - (row % 3) * 3 * gap);
    ctx.fillRect(left, top, devicePixelRatio, height);
    ctx.globalAlpha = 0.09;
    ctx.fillRect(left, top, right - left, height);
  });
}

// paint draws within the plot's area, and leaves the canvas as uPlot had it.
function paint({ ctx, bbox }, tone, draw) {
  ctx.save();
  ctx.beginPath();
  ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
  ctx.clip();
  Object.assign(ctx, { fillStyle: colour(tone), font: font(devicePixelRatio), textAlign: "left" });
  draw(ctx, 0.375 * rem() * devicePixelRatio);
  ctx.restore();
}
