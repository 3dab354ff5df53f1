// What the console follows on every page, and remembers while it is open.
import { knowNodes, poll } from "./api.js";
import { envelope } from "./axes.js";
import { Feed } from "./feed.js";
import { useZone } from "./time.js";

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
  // Likewise the response, while there was one: {at, event, owed_w, estimate}.
  responses = [];

  // These take the readings that a node makes once a second for all who ask, so one more console costs the cluster nothing.
  capacity = new Feed(async () => this.#remember(await poll("v1/capacity?shared=true")), 1);
  cluster = new Feed(readCluster, 1);
  alarms = new Feed(() => poll("v1/alarms?shared=true"), 1);
  response = new Feed(async () => this.#rememberResponse(await poll("v1/response")), 1);
  envelope = new Feed(async () => Object.assign(envelope, await poll("v1/envelope")), 10);
  meter = new Feed((trace) => this.#extendTrace(trace), 1);

  // now is the cluster's time in seconds, so that a wrong clock on the wall
  // display misplaces nothing.
  get now() {
    const told = seconds(this.cluster.value?.time);
    return told > 0 ? told + this.cluster.age : Date.now() / 1000;
  }

  #remember(capacity) {
    keep(this.readings, { at: seconds(capacity.time), fleet: capacity.fleet });
    return capacity;
  }

  #rememberResponse(response) {
    if (response.event) keep(this.responses, { at: seconds(response.time), ...response });
    return response;
  }

  // A meter that was briefly fast leaves samples in the future. They wait for their time, or they would hide all before them.
  async #extendTrace(trace = []) {
    const last = trace.at(-1);
    const { samples } = await poll(last ? `v1/frequency?after=${encodeURIComponent(last.t)}` : "v1/frequency");
    const fresh = samples.map((s) => ({ ...s, at: seconds(s.t) })).filter((s) => !last || s.at > last.at);
    const all = trace.concat(fresh);
    const leap = all.findIndex((s, i) => s.at > this.now && s.at - all[i - 1]?.at > LEAP);
    const due = leap < 0 ? all : all.slice(0, leap);
    return due.filter((s) => s.at > due.at(-1).at - WINDOW);
  }
}

function keep(list, item) {
  if (item.at > (list.at(-1)?.at ?? 0)) list.push(item);
  while (list[0]?.at < item.at - MEMORY) list.shift();
}

async function readCluster() {
  const cluster = await poll("v1/cluster?shared=true");
  // A page that came through a proxy leaves it to that to find a node.
  const addresses = cluster.nodes.map((node) => node.api);
  if (addresses.some((address) => new URL(`https://${address}`).origin === location.origin)) knowNodes(addresses);
  useZone(cluster.time_zone);
  return cluster;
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
