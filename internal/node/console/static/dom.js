// The parts that pages are built from. Text only ever enters as text, so a
// device's name cannot become markup.

// el("td.alarm", {title: "why"}, "text", child) makes an element. Children that
// are null or false are left out.
export function el(spec, ...rest) {
  const [tag, ...classes] = spec.split(".");
  const node = document.createElement(tag);
  node.classList.add(...classes.filter(Boolean));
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") Object.assign(node.style, value);
    else if (name.startsWith("on")) node.addEventListener(name.slice(2), value);
    else if (present(value)) node.setAttribute(name, value);
  }
  node.append(...rest.flat(2).filter(present));
  return node;
}

const present = (x) => x != null && x !== false;

// fill gives a node new children, but keeps each old one that differs only in
// what it holds: a redraw every second must not take away a selection, the
// focus or a click. So a button that is kept must say in an attribute what it acts on.
export function fill(node, ...children) {
  adopt(node, el("div", ...children));
}

function adopt(node, next) {
  const [had, wanted] = [[...node.childNodes], [...next.childNodes]];
  wanted.forEach((child, i) => {
    if (!had[i]) node.append(child);
    else if (had[i].cloneNode().isEqualNode(child.cloneNode())) adopt(had[i], child);
    else had[i].replaceWith(child);
  });
  for (const child of had.slice(wanted.length)) child.remove();
}

export function panel(spec, title, aside, ...body) {
  return el(`section.panel${spec}`, el("header", el("h2", title), el("span", aside)), ...body);
}

export const corner = (panel) => panel.querySelector("header > span");

// figures lays out rows of [label, value, unit, tone].
export function figures(rows) {
  return el("dl.figures", rows.filter(present).map(([label, value, unit, tone]) =>
    el("div", el("dt", label), el(`dd.${tone ?? ""}`, value, unit ? el("small", ` ${unit}`) : null))));
}

// table takes headings, of which those starting with "<" are set to the left,
// and rows of cells, each a td or something to put in one.
export function table(headings, rows) {
  const side = (i) => (headings[i].startsWith("<") ? ".words" : "");
  const cell = (x, i) => (x instanceof HTMLTableCellElement ? x : el(i ? `td${side(i)}` : "th", x));
  return el("table",
    el("thead", el("tr", headings.map((text, i) => el(`th${side(i)}`, text.replace("<", ""))))),
    el("tbody", rows.map((row) => el("tr", row.map(cell)))));
}
