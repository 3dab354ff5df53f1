// Draws each of the page's plots in the element that bears its name.
import { fixed } from "./format.js";
import { covering, plot } from "./plot.js";

const plots = JSON.parse(document.getElementById("plots").textContent);
await document.fonts.ready;

for (const figure of document.querySelectorAll("[data-plot]")) {
  const { x, xUnit, unit, digits, low, high, lines, levels, spans, sync } = plots[figure.getAttribute("data-plot")];
  const { nodes, draw } = plot({
    title: figure.querySelector("h2").textContent,
    lines,
    sync,
    x: { text: (v) => `${fixed(v, 1)} ${xUnit}`, tick: (v) => `${v.toLocaleString("en-GB")} ${xUnit}` },
    y: { text: (v) => `${fixed(v, digits)} ${unit}`, range: covering(low, high) },
  });
  figure.append(...nodes);
  draw([x, ...lines.map((line) => line.values)], { levels, spans });
}
