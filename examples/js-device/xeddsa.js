// Signs with an X25519 key: https://signal.org/docs/specifications/xeddsa/.
// BigInt does not take constant time. A real device should use a library that does.
const crypto = require('node:crypto');

const P = 2n ** 255n - 19n;
const Q = 2n ** 252n + 27742317777372353535851937790883648493n;
const SIGN = 2n ** 255n;

const mod = (a, m = P) => ((a % m) + m) % m;
const toNumber = (bytes) => BigInt(`0x${Buffer.from(bytes).reverse().toString('hex')}`);
const toBytes = (n) => Buffer.from(n.toString(16).padStart(64, '0'), 'hex').reverse();
const hash = (...parts) => toNumber(crypto.createHash('sha512').update(Buffer.concat(parts)).digest()) % Q;

// repeat combines n copies of x.
function repeat(combine, none, x, n) {
  let result = none;
  for (const bit of n.toString(2)) {
    result = combine(result, result);
    if (bit === '1') result = combine(result, x);
  }
  return result;
}

const divide = (a, b) => mod(a * repeat((x, y) => mod(x * y), 1n, b, P - 2n));

const D = divide(-121665n, 121666n);
const BASE_X = 15112221349535400772501151409588531511454012693041857206046113283949847762202n;
const BASE_Y = divide(4n, 5n);

// add is RFC 8032, 5.1.4.
/** @type {(p: bigint[], q: bigint[]) => bigint[]} */
function add([x1, y1, z1, t1], [x2, y2, z2, t2]) {
  const [a, b, c, d] = [(y1 - x1) * (y2 - x2), (y1 + x1) * (y2 + x2), mod(2n * t1 * t2 * D), 2n * z1 * z2];
  const [e, f, g, h] = [b - a, d - c, d + c, b + a];
  return [mod(e * f), mod(g * h), mod(f * g), mod(e * h)];
}

// timesBase returns the point as a number: its y, with the sign of its x on top.
function timesBase(n) {
  const [x, y, z] = repeat(add, [0n, 1n, 1n, 0n], [BASE_X, BASE_Y, 1n, mod(BASE_X * BASE_Y)], n);
  return divide(y, z) + (divide(x, z) & 1n) * SIGN;
}

function sign(privateKey, message) {
  const k = (toNumber(privateKey) & (2n ** 254n - 8n)) + 2n ** 254n;
  const point = timesBase(k);
  const a = mod(point >= SIGN ? -k : k, Q);
  const r = hash(toBytes(2n ** 256n - 2n), toBytes(a), message, crypto.randomBytes(64));
  const commitment = toBytes(timesBase(r));
  return Buffer.concat([commitment, toBytes((r + hash(commitment, toBytes(point % SIGN), message) * a) % Q)]);
}

// edwardsKey returns the Ed25519 key that checks the signatures of an X25519 public key.
function edwardsKey(publicKey) {
  const u = toNumber(publicKey);
  return toBytes(divide(u - 1n, u + 1n));
}

// montgomeryKey returns the X25519 form of an Ed25519 public key.
function montgomeryKey(publicKey) {
  const y = toNumber(publicKey) % SIGN;
  return toBytes(divide(1n + y, 1n - y));
}

module.exports = { edwardsKey, montgomeryKey, sign };
