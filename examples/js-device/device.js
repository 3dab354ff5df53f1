// A make-believe battery that keeps the rules of docs/protocol.md, which the
// comments cite by number. Usage: node device.js CREDENTIAL.json STATE.json
// It reads hertz from stdin, a line every 50 ms, and prints each new setpoint.
const fs = require('node:fs');
const path = require('node:path');
const readline = require('node:readline');
const coap = require('coap');
const { seal } = require('./protocol');

const [credentialFile, stateFile] = process.argv.slice(2);
if (!stateFile) {
  console.error('usage: node device.js CREDENTIAL.json STATE.json, with hertz on stdin; see README.md');
  process.exit(2);
}
const credential = JSON.parse(fs.readFileSync(credentialFile));
const NONE = { w: 0, level: 0 };
const FALLBACK = { w: credential.fallback.w, line: credential.fallback.shape === 'line', level: credential.fallback.level };
// This clock stops during suspend. A real device needs one that does not.
const now = () => Math.floor(performance.now());

// On disk.
const disk = fs.existsSync(stateFile) ? JSON.parse(fs.readFileSync(stateFile)) : {
  boot: 0, version: 0, filed: 0, reports: [],
  keys: { generation: credential.key_generation, up: credential.up_key, down: credential.down_key },
};

function sync() {
  fs.writeFileSync(`${stateFile}.new`, JSON.stringify(disk), { flush: true, mode: 0o600 });
  fs.renameSync(`${stateFile}.new`, stateFile);
  const folder = fs.openSync(path.dirname(stateFile));
  fs.fsyncSync(folder);
  fs.closeSync(folder);
}

// In memory, so that a restart voids the lease (6).
let plan = { version: 0, curve: NONE, lease: credential.lease_s * 1000, sustain: credential.sustain_s * 1000 };
let expires = 0;
let clusterOffset; // cluster time less now(), once it is known
const undated = new Map(); // report to crossing, until then
let activation, response, setpoint = 0;
let readings = [], lastReading = -Infinity, lastLow = 0;

const terms = () => (now() < expires ? plan : { version: 0, curve: FALLBACK });
const live = () => now() - lastReading < 1000;
const threshold = (c) => (c.line || !c.level ? 49799 : 49800 - 10 * c.level);

// Responding.

function sample(reading) {
  if (!live()) [readings, lastLow] = [Array(5).fill(50000), now()];
  [readings, lastReading] = [[...readings.slice(1), reading], now()];
  const f = readings.toSorted((a, b) => a - b)[2]; // (10)
  if (f <= 49850) lastLow = now();

  if (!activation && f < 49800) { // (11), dated from before the filter
    activation = { crossed: now() - 100, ...terms(), toFull: 0, power: [] };
    mark();
  }
  if (activation && !activation.answered && terms().curve.w && f <= threshold(terms().curve)) { // (12)
    Object.assign(activation, terms(), { answered: true, toFull: 100 });
    response = { ...terms(), ends: now() + plan.sustain, shedUntil: 0, dwell: 0 };
  }
  if (response && !response.released) deliver(owed(f));
  if (activation && now() - lastLow >= 1000) release();
}

function owed(f) {
  const { w, line, level } = response.curve;
  if (line) return Math.round(w * Math.min(Math.max((49800 - f) / 300, 0), 1));
  if (!level) return w;
  if (f <= threshold(response.curve) + (setpoint ? 7 : 0)) {
    if (!setpoint) response.dwell = Math.max(300, 12 * response.dwell);
    response.shedUntil = now() + response.dwell;
  }
  return now() < response.shedUntil ? w : 0;
}

function deliver(watts) {
  if (watts === setpoint) return;
  mark();
  console.log('setpoint', setpoint = watts);
  mark();
}

// A real device would record its meter here, not its setpoint.
const mark = () => activation?.power.push([now() - activation.crossed, setpoint]);

function release() { // (15)
  mark();
  const { crossed, version, curve, toFull, power } = activation;
  const joules = power.reduce((sum, [at, w], i) => sum + (i && (at - power[i - 1][0]) * w) / 1000, 0);
  const every = Math.ceil(power.length / 63);
  const report = {
    number: ++disk.filed, crossing: 0, version, curve, baseline: 0, toFull, duration: power.at(-1)[0],
    energy: Math.round(joules), power: power.filter((_, i) => i % every === 0 || i === power.length - 1),
  };
  disk.reports.push(report);
  undated.set(report, crossed);
  if (response && !response.released) {
    Object.assign(response, { released: true, ends: Math.min(response.ends, now() + 45000 * Math.random()) });
  }
  [activation, rearming] = [undefined, true];
  dateAndSync();
  checkIn();
}

function dateAndSync() { // (16)
  if (clusterOffset !== undefined) {
    undated.forEach((crossed, report) => { report.crossing = crossed + clusterOffset; });
    undated.clear();
  }
  sync();
}

setInterval(() => {
  const handBack = response && now() >= response.ends; // (13)
  if (handBack) {
    deliver(0);
    response = undefined;
  }
  if (handBack || open.request.offer !== offer()) checkIn(); // (8)
}, 50);

const offer = () => (live() && !(activation?.answered && !response) ? credential.rating_w : 0);

// Checking in.

let open = { request: { sequence: 0 } }, timer, rearming = false;
let door = Math.floor(Math.random() * credential.doors.length), resend = 1000;

async function checkIn(ackOnly = false) {
  clearTimeout(timer);
  const left = Math.max(expires - now(), 0);
  const request = {
    boot: disk.boot, sequence: open.request.sequence + 1,
    ackOnly, frozen: !!activation, quiet: live() && now() - lastLow >= 50000,
    offer: offer(), version: disk.version, curve: left ? plan.curve : NONE, left,
    holding: response?.version ? response.curve : NONE,
    reports: disk.reports.filter((report) => !undated.has(report)).slice(0, 1), // one always fits
  };
  const mine = open = { request, sent: now() }; // (2)
  Object.assign(mine, await seal(credential.id, disk.keys, request));
  if (mine === open) send(mine, resend);
}

function send(mine, wait) {
  const { hostname, port } = new URL(`coap://${credential.doors[door]}`);
  const post = coap.request({ hostname, port: Number(port), pathname: '/c', method: 'POST', retrySend: 0 });
  post.on('error', () => {}); // a lost packet
  post.on('response', async ({ payload }) => {
    const reply = await mine.open(payload).catch(() => undefined);
    const matches = reply?.boot === disk.boot && reply.sequence === mine.request.sequence;
    if (matches && mine === open && !mine.answered) receive(reply);
  });
  post.end(mine.bytes);
  timer = setTimeout(() => { // (3, 4)
    door = (door + 1) % credential.doors.length;
    if (now() - mine.sent >= Math.min(10000, plan.lease / 4)) checkIn();
    else send(mine, Math.min(wait * (1.5 + Math.random() / 2), 10 * resend, 7000));
  }, wait);
}

function receive(reply) {
  clearTimeout(timer);
  open.answered = true;
  resend = reply.resend || resend;
  const prompt = now() - open.sent < 1000;
  if (reply.time && (prompt || clusterOffset === undefined)) clusterOffset = reply.time - Math.round((open.sent + now()) / 2);
  if (reply.keys?.generation > disk.keys.generation) disk.keys = reply.keys; // (9)
  const before = disk.reports.length;
  disk.reports = disk.reports.filter((report) => report.number > reply.saved || undated.has(report));
  const progress = disk.reports.length < before || undated.size > 0;

  const grant = reply.plan;
  const renews = now() < expires && JSON.stringify(grant?.curve) === JSON.stringify(plan.curve);
  const taken = grant?.version > disk.version && (!activation || renews); // (5, 14)
  if (taken) [plan, disk.version, expires] = [grant, grant.version, open.sent + grant.lease - Math.ceil(grant.lease / 2000)]; // (6)
  dateAndSync();

  if (taken && (reply.confirm || rearming)) { // (7)
    rearming = false;
    checkIn(true);
  } else if (progress && disk.reports.length) {
    checkIn();
  } else {
    timer = setTimeout(checkIn, Math.min(reply.next || 1000, now() < expires ? (expires - now()) / 2 : Infinity));
  }
}

disk.boot++; // (1)
sync();
readline.createInterface({ input: process.stdin })
  .on('line', (line) => Math.abs(line - 50) <= 5 && sample(Math.round(line * 1000)))
  .on('close', () => process.exit());
