// Numbers as an operator reads them. One that is not known is a question mark,
// never a zero.

export const UNKNOWN = "?";

export function fixed(x, digits = 0) {
  if (!Number.isFinite(x)) return UNKNOWN;
  return x.toLocaleString("en-GB", { minimumFractionDigits: digits, maximumFractionDigits: digits });
}

export const count = (n) => fixed(n);
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

// percent rounds down, so that a shortfall never reads as 100%.
export function percent(part, whole = 1) {
  const tenths = Math.floor((1000 * (part ?? NaN)) / whole + 1e-9);
  return Number.isFinite(tenths) ? `${fixed(tenths / 10, 1)}%` : UNKNOWN;
}

// powerScale picks one unit and precision for every power shown beside this one.
export const powerScale = (watts) => scale(watts, []);
// exactScale picks one that rounds none of these. What is sold is shown to the watt.
export const exactScale = (powers) => scale(Math.max(...powers), powers);

function scale(watts, exact) {
  const [unit, per] = watts >= 1e6 ? ["MW", 1e6] : ["kW", 1e3];
  const digits = [1, 2, 3, 4, 5, 6].slice(watts / per >= 100 ? 0 : 1).find((n) => exact.every((w) => (w * 10 ** n) % per === 0));
  const of = (w) => (w == null ? null : w / per);
  return { unit, digits, of, text: (w) => fixed(of(w), digits), full: (w) => `${fixed(of(w), digits)} ${unit}` };
}

export function duration(seconds) {
  if (!Number.isFinite(seconds)) return UNKNOWN;
  if (seconds < 120) return `${fixed(seconds)} s`;
  if (seconds < 7200) return `${fixed(seconds / 60)} min`;
  return seconds < 172800 ? `${fixed(seconds / 3600)} h` : `${fixed(seconds / 86400)} days`;
}

// exactDuration uses the largest unit that needs no rounding.
export function exactDuration(seconds) {
  if (seconds >= 7200 && seconds % 3600 === 0) return `${seconds / 3600} h`;
  return seconds >= 120 && seconds % 60 === 0 ? `${seconds / 60} min` : `${seconds} s`;
}

// A product is a preset's name, or a definition that has a name.
export const productName = (product) => product.name ?? product;
// productNames names each product in a list once.
export const productNames = (products) => [...new Set(products.map(productName))].join(", ");
