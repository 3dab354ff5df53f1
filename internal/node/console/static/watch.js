// What the console follows on every page, and remembers while it is open.
import { get } from "./api.js";
import { Feed } from "./feed.js";

// How far back the plots go, in seconds.
export const WINDOW = 300;
// How long readings are kept, so that an event's page can show its storm.
const MEMORY = 3600;
// Points further apart than this many seconds are not joined.
const GAP = 5;
// A live meter gives a sample at least every second, so one that is this many after the last does not follow on.
const LEAP = 2;

export const seconds = (time) => Date.parse(time) / 1000;

export class Watch {
  // The fleet's reserve at each reading, oldest first: {at, fleet}.
  readings = [];

  capacity = new Feed(async () => this.#remember(await get("v1/capacity", 5)), 1);
  cluster = new Feed(() => get("v1/cluster", 5), 1);
  meter = new Feed((trace) => this.#extendTrace(trace), 1);
  events = new Feed(() => get("v1/events?limit=5", 10), 2);

  // now is the cluster's time in seconds, so that a wrong clock on the wall
  // display misplaces nothing.
  get now() {
    const told = seconds(this.cluster.value?.time);
    return told > 0 ? told + this.cluster.age : Date.now() / 1000;
  }

  #remember(capacity) {
    const at = seconds(capacity.time);
    if (at > (this.readings.at(-1)?.at ?? 0)) this.readings.push({ at, fleet: capacity.fleet });
    while (this.readings[0]?.at < at - MEMORY) this.readings.shift();
    return capacity;
  }

  // A meter that was briefly fast leaves samples in the future. They wait for their time, or they would hide all before them.
  async #extendTrace(trace = []) {
    const last = trace.at(-1);
    const { samples } = await get(last ? `v1/frequency?after=${encodeURIComponent(last.t)}` : "v1/frequency", 5);
    const fresh = samples.map((s) => ({ ...s, at: seconds(s.t) })).filter((s) => !last || s.at > last.at);
    const all = trace.concat(fresh);
    const leap = all.findIndex((s, i) => s.at > this.now && s.at - all[i - 1]?.at > LEAP);
    const due = leap < 0 ? all : all.slice(0, leap);
    return due.filter((s) => s.at > due.at(-1).at - WINDOW);
  }
}

// columns turns points, each with a time "at", into a plot's columns, and
// leaves a gap wherever nothing was heard.
export function columns(points, ...picks) {
  const rows = points.flatMap((point, i) => {
    const row = [point.at, ...picks.map((pick) => pick(point))];
    return point.at - points[i - 1]?.at > GAP ? [[point.at - GAP, ...picks.map(() => null)], row] : [row];
  });
  return [null, ...picks].map((_, i) => rows.map((row) => row[i]));
}
