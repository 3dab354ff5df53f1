// The bytes of docs/protocol.md. A curve is { w, level } or { w, line: true }.
const crypto = require('node:crypto');
const cose = require('cose-js');

const LINE = 31;

// Arithmetic, not shifts: JavaScript shifts only 32 bits.
const uint = (n) => (n < 128 ? [n] : [(n % 128) + 128, ...uint(Math.floor(n / 128))]);
const int = (n) => uint(n < 0 ? -2 * n - 1 : 2 * n);
const curve = (c) => (c.w ? [uint(c.w), uint(c.line ? LINE : c.level)] : uint(0));

function encodeReport(r) {
  const power = r.power.map(([at, watts], i) => [uint(at - (i ? r.power[i - 1][0] : 0)), int(watts)]);
  return [
    uint(r.number), uint(r.crossing), uint(r.version), curve(r.curve), int(r.baseline),
    uint(r.toFull), uint(r.duration), int(r.energy), uint(power.length), power,
  ];
}

function encodeRequest(q) {
  const flags = (q.ackOnly ? 1 : 0) | (q.frozen ? 2 : 0) | (q.quiet ? 4 : 0);
  return Buffer.from([
    uint(1), uint(q.boot), uint(q.sequence), flags, uint(q.offer), uint(q.version), curve(q.curve),
    uint(q.left), curve(q.holding), uint(q.reports.length), q.reports.map(encodeReport),
  ].flat(Infinity));
}

function decodeReply(body) {
  let at = 0;
  const next = () => {
    const byte = body.readUInt8(at++);
    return byte < 128 ? byte : byte - 128 + 128 * next();
  };
  const nextCurve = () => {
    const w = next();
    const form = w && next();
    return form === LINE ? { w, line: true } : { w, level: form };
  };
  const nextKey = () => body.toString('hex', at, at += 32);

  if (next() !== 1) throw new Error('unknown format');
  const [boot, sequence, flags] = [next(), next(), next()];
  const reply = {
    boot, sequence, confirm: (flags & 1) !== 0,
    recorded: next(), saved: next(), time: next(), next: next(), resend: next(),
  };
  const version = next();
  if (version) reply.plan = { version, curve: nextCurve(), lease: next(), sustain: next() };
  if (flags & 2) reply.keys = { generation: next(), up: nextKey(), down: nextKey() };
  if (at !== body.length) throw new Error('malformed reply');
  return reply;
}

// seal returns the request's bytes, and a function that opens its reply and no other.
async function seal(id, keys, request, iv = crypto.randomBytes(12)) {
  const kid = Buffer.from(id + keys.generation.toString(16).padStart(4, '0'), 'hex');
  const [up, down] = [keys.up, keys.down].map((key) => Buffer.from(key, 'hex'));
  const headers = { p: { alg: 'A256GCM' }, u: { kid } };
  return {
    bytes: await cose.encrypt.create(headers, encodeRequest(request), { key: up }, { randomSource: () => iv }),
    open: async (sealed) => decodeReply(await cose.encrypt.read(sealed, down, { externalAAD: iv })),
  };
}

module.exports = { encodeRequest, seal };
