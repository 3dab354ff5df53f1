// The axes and levels that several plots share.
import { fixed, timeOfDay } from "./format.js";
import { covering } from "./plot.js";

export const TRIGGER = 49.8;
export const RELEASE = 49.85;
export const FULL = 49.5;

export const hertz = { text: (hz) => `${fixed(hz, 3)} Hz`, range: covering(49.72, 50.05) };
export const thresholds = [{ at: RELEASE, label: "release" }, { at: TRIGGER, label: "trigger", below: true }];

// clock is an axis of UTC, in seconds since 1970.
export function clock(range) {
  return {
    range,
    steps: [1, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600],
    text: (s) => timeOfDay(1000 * s),
    tick: (s, step) => timeOfDay(1000 * s).slice(0, step < 60 ? 8 : 5),
  };
}
