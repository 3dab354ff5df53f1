// Calls to the node that served this page or, once that has died, to another. The token lives as long as the tab.
import { reworded } from "./wording.js";

const TOKEN = "prearm.token";
const ENDED = "prearm.ended";
const PROBE_SECONDS = 3;

// base is the node in use: empty for the one that served this page. others are all the nodes.
let base = "";
let others = [];
let moving;

export function knowNodes(addresses) {
  others = addresses.map((address) => new URL(`https://${address}/`)).map((node) => (node.origin === location.origin ? "" : node.href));
}

// answers sends no token, so that only the node which is chosen sees that.
const answers = (node) => fetch(`${node}healthz`, { cache: "no-store", signal: AbortSignal.timeout(1000 * PROBE_SECONDS) }).then(() => node);

// moveOn makes the first node to answer the one in use, unless that one still does.
async function moveOn() {
  base = await answers(base).catch(() => Promise.any(others.map(answers))).catch(() => base);
}

export const session = {
  held: () => sessionStorage.getItem(TOKEN) != null,
  holds: (token) => sessionStorage.getItem(TOKEN) === token,
  begin: (token) => sessionStorage.setItem(TOKEN, token),
  whyEnded() {
    const why = sessionStorage.getItem(ENDED);
    sessionStorage.removeItem(ENDED);
    return new Error(why ?? "");
  },
  // end prefers this page's own node for the sign-in form, since only a page from there can read why.
  async end(why = "") {
    if (document.body.hidden) return;
    document.body.hidden = true;
    sessionStorage.setItem(ENDED, why);
    sessionStorage.removeItem(TOKEN);
    const node = base && (await answers("").catch(() => base));
    if (node) location.assign(node + location.hash);
    else location.reload();
  },
};

// A Problem is a refusal or, with no status, silence. Its detail is in the API's own words.
export class Problem extends Error {
  constructor(detail, status) {
    super(reworded(detail));
    this.detail = detail;
    this.status = status;
  }
}

// page ends the reads of the page that is shown. A browser keeps only six connections to a node, and unanswered reads would hold them all.
let page = new AbortController();

// leavePage drops those reads, and returns the signal that ends the next page.
export function leavePage() {
  page.abort();
  return (page = new AbortController()).signal;
}

// All tabs share those six connections. Reads that may wait for a quorum take turns in these lanes, which leaves two for the rest.
const LANES = ["a", "b", "c", "d"];

async function fetchInLane(url, options) {
  if (!navigator.locks) return fetch(url, options); // as on a page that came over plain HTTP
  const entered = new AbortController();
  const signal = AbortSignal.any([options.signal, entered.signal]);
  return Promise.any(LANES.map((lane) => navigator.locks.request(`prearm.lane.${lane}`, { signal }, () => {
    signal.throwIfAborted(); // two lanes may open at once
    entered.abort();
    return fetch(url, options);
  })));
}

async function send(method, path, seconds, { body = undefined, headers = {}, unwanted = undefined, mayWait = false, asks = method === "GET" } = {}) {
  const ofAnyNode = path.startsWith("v1/") || path === "healthz";
  const token = sessionStorage.getItem(TOKEN);
  if (/[^ -~]/.test(token)) {
    sessionStorage.removeItem(TOKEN);
    throw new Problem("That token has a character that no token has, such as a curly quote.", 401);
  }
  let response;
  try {
    response = await (mayWait ? fetchInLane : fetch)((ofAnyNode ? base : "") + path, {
      method,
      headers: { ...headers, Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
      body: body && JSON.stringify(body),
      signal: AbortSignal.any([AbortSignal.timeout(1000 * seconds), unwanted].filter(Boolean)),
    });
  } catch {
    if (ofAnyNode && !unwanted?.aborted) moving ??= moveOn().finally(() => (moving = undefined));
    throw new Problem(asks ? "This node does not answer." : "This node did not answer. Look whether the change was made, and if not try again.");
  }
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({}));
  const faults = problem.errors?.map((fault) => fault.message).filter((message) => message !== problem.detail) ?? [];
  throw new Problem([problem.detail ?? problem.title ?? `The node answered ${response.status}.`, ...faults].join(": "), response.status);
}

// get reads for the page that is shown.
export async function get(path, seconds = 30) {
  return (await send("GET", path, seconds, { unwanted: page.signal, mayWait: true })).json();
}

// glance is get for what needs no quorum.
export async function glance(path, seconds = 5) {
  return (await send("GET", path, seconds, { unwanted: page.signal })).json();
}

// poll reads what every page follows.
export async function poll(path) {
  return (await send("GET", path, 5)).json();
}

// ask puts a question that has a body, and changes nothing.
export async function ask(path, body) {
  return (await send("POST", path, 30, { body, asks: true })).json();
}

// press presses one of the demo's buttons, which must work with every node down.
export async function press(path) {
  await send("POST", path, 120);
}

// health asks the node in use for its clock and its turn, or if that is silent, the node that takes its place.
const health = () => send("GET", "healthz", 5).catch(async () => {
  await moving;
  return send("GET", "healthz", 30);
});

// These count the changes that this tab has begun, and name the latest that it has sent.
let begun = 0;
let latestSent = 0;

// A change is sent with a deadline and a turn, so that if it is held up on its way it undoes no later one.
const change = (method) => async (path, body = undefined, extra = {}) => {
  const SECONDS = 120, TRIES = 3, number = ++begun;
  for (let tried = 1; ; tried++) {
    const { headers } = await health();
    if (latestSent > number) throw new Problem("You have since made another change, so this one was dropped.");
    latestSent = number;
    const [clock, now] = headers.get("Prearm-Now").split(" ");
    const deadline = BigInt(now) + BigInt(0.95e9 * SECONDS);
    try {
      await send(method, path, SECONDS, { body, headers: { ...extra, "Prearm-Deadline": `${clock} ${deadline}`, "Prearm-Turn": headers.get("Prearm-Turn") } });
      return;
    } catch (problem) {
      if (problem.status !== 412 || tried === TRIES) throw problem;
    }
  }
};
export const [post, put, remove] = ["POST", "PUT", "DELETE"].map(change);

// download saves a file only once all of it has come, so that a broken export
// is never mistaken for a short one.
export async function download(path, name) {
  const href = URL.createObjectURL(await (await send("GET", path, 600)).blob());
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

// Whether to show the buttons that change things.
export const operates = (user) => !["read", "customers"].includes(user.role);
