// A field for a number. The browser's own drops any key that its language does not expect, so that 0,3 becomes 3.
import { el } from "./dom.js";

// numberField returns an input that shows value/10^places, and a way to read it as a whole number of the same small units.
// With no value it may be left empty, and is then read as undefined.
/** @param {string} name @param {number | undefined} value @param {number} places @param {object} attributes */
export function numberField(name, value, places, attributes) {
  const node = el("input", { ...attributes, inputmode: "decimal", autocomplete: "off", value: value === undefined ? "" : value / 10 ** places });

  function read() {
    const text = node.value.trim();
    if (value === undefined && text === "") return undefined;
    const refusal = (why) => new Error(`${name}: “${text}” ${why}.`);
    const [, whole, fraction = ""] = text.match(/^(?=.*\d)(\d*)(?:[.,](\d*?)0*)?$/) ?? [];
    if (whole === undefined) throw refusal("is not a number such as 12 or 0.3");
    if (/^[1-9]\d{0,2},\d{3}$/.test(text)) throw refusal(`could mean ${text.replace(",", ".")} or ${text.replace(",", "")}: type one of those`);
    if (fraction.length > places) throw refusal(`has over ${places} decimal places`);
    const units = Number(whole + fraction.padEnd(places, "0"));
    if (!Number.isSafeInteger(units)) throw refusal("is too large");
    return units;
  }
  return { node, read };
}
