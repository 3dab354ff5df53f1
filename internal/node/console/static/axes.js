// The axes and levels that several plots share.
import { fixed } from "./format.js";
import { covering } from "./plot.js";
import { ahead, dayOf, minute, timeOfDay } from "./time.js";

// The frequencies at which the fleet's events begin and end, and the presets that it may sell. The watch keeps them current.
export const envelope = { nominal_hz: 50, trigger_hz: 49.8, release_hz: 49.85, presets: ["static", "droop"], envelope: { continuous: "" } };

// rises says that the fleet answers a rise in frequency, and not a dip.
export const rises = () => envelope.trigger_hz > envelope.nominal_hz;
// extreme names the furthest that frequency went in an event.
export const extreme = () => (rises() ? "Highest" : "Nadir");

/** The frequency that is so much further into an event than another. @param {number} hz @param {number} by */
export const deeper = (hz, by) => (rises() ? hz + by : hz - by);

/** Whether a frequency is further into an event than a level. @param {number} hz @param {number} level */
export const beyond = (hz, level) => (rises() ? hz > level : hz < level);

/** The least and the greatest of some numbers. @param {number[]} all @returns {[number, number]} */
const ends = (all) => [Math.min(...all), Math.max(...all)];

export const hertz = { text: (hz) => `${fixed(hz, 3)} Hz`, range: (min, max) => covering(...ends([deeper(envelope.trigger_hz, 0.08), deeper(envelope.nominal_hz, -0.05)]))(min, max) };
export const thresholds = () => [{ at: envelope.release_hz, label: "release", below: rises() }, { at: envelope.trigger_hz, label: "trigger", below: !rises() }];

/** @typedef {{trigger_hz: number, full_hz?: number}} Levels a product's frequencies. A step at the trigger has no full_hz. */

// A curve has this many levels below its trigger.
export const DEEPEST = 30;

/** Those of static, droop and fallbacks. @returns {Levels} */
export const usualLevels = () => ({ trigger_hz: deeper(envelope.nominal_hz, 0.2), full_hz: deeper(envelope.nominal_hz, 0.5) });

/** The part of its share that a product owes at a frequency. @param {Levels} levels @param {number} hz */
export const owedAt = ({ trigger_hz, full_hz }, hz) => (!beyond(hz, trigger_hz) ? 0 : full_hz ? Math.min(1, (trigger_hz - hz) / (trigger_hz - full_hz)) : 1);

/** Every millihertz that a plot of some products' curves shows, rising. @param {Levels[]} all */
export function frequencies(all) {
  const [low, high] = ends([envelope.release_hz, ...[usualLevels(), ...all].map((levels) => levels.full_hz ?? levels.trigger_hz)]).map((hz, i) => Math.round(1000 * hz) + (i ? 50 : -50));
  return Array.from({ length: high + 1 - low }, (_, i) => (low + i) / 1000);
}

// clock is an axis of time, in seconds since 1970.
export function clock(range) {
  return {
    range,
    steps: [1, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600],
    text: (s) => timeOfDay(1000 * s),
    tick: (s, step) => timeOfDay(1000 * s).slice(0, step < 60 ? 8 : 5),
  };
}

// calendar is a clock for periods of up to months. Its marks fall on the market's hours and midnights.
export function calendar(range) {
  return {
    range,
    steps: [60, 300, 600, 1800, ...[1, 2, 3, 6, 12, 24, 48, 168, 336, 672, 2688].map((hours) => 3600 * hours)],
    splits(min, max, step) {
      const marks = [];
      for (let shown = Math.ceil((min + ahead(min)) / step) * step; shown - ahead(shown) <= max; shown += step) marks.push(shown - ahead(shown));
      return marks;
    },
    text: (s) => minute(1000 * s),
    tick: (s) => ((s + ahead(s)) % 86400 ? timeOfDay(1000 * s).slice(0, 5) : dayOf(1000 * s)),
  };
}
