// The tags that spare the cluster a check of our signature: docs/protocol.md, "Proving reports".
const crypto = require('node:crypto');
const { join } = require('./wire');
const { montgomeryKey } = require('./xeddsa');

/** @typedef {{ number: number, key: Buffer }} Pair a seat's node, and the key that we share with it */

const X25519_PKCS8_PREFIX = '302e020100300506032b656e04220420';
const TAG_BYTES = 8;

/** @type {(...parts: Buffer[]) => Buffer} */
const sha256 = (...parts) => crypto.createHash('sha256').update(join(parts)).digest();

/** @type {(deviceKey: string, nodeKey: string) => Buffer} */
function pairKey(deviceKey, nodeKey) {
  const x = montgomeryKey(Buffer.from(nodeKey, 'hex')).toString('base64url');
  const secret = crypto.diffieHellman({
    privateKey: crypto.createPrivateKey({ format: 'der', type: 'pkcs8', key: Buffer.from(X25519_PKCS8_PREFIX + deviceKey, 'hex') }),
    publicKey: crypto.createPublicKey({ format: 'jwk', key: { kty: 'OKP', crv: 'X25519', x } }),
  });
  return sha256(Buffer.from('prearm pair'), secret).subarray(0, 16);
}

/** @type {(deviceKey: string, seats: number[], nodes: { number: number, publicKey: string }[]) => (Pair | undefined)[]} */
function pairsFor(deviceKey, seats, nodes) {
  return seats.map((number) => {
    const node = nodes.find((listed) => listed.number === number);
    return node && { number, key: pairKey(deviceKey, node.publicKey) };
  });
}

// encodeTags returns the value of the option.
/** @type {(id: Buffer, body: Buffer, pairs: (Pair | undefined)[]) => Buffer} */
function encodeTags(id, body, pairs) {
  /** @type {(pair: Pair) => (number | Buffer)[]} */
  const entry = ({ number, key }) => [number >> 8, number & 0xff, sha256(key, id, body).subarray(0, TAG_BYTES)];
  return join(pairs.map((pair) => (pair ? entry(pair) : Buffer.alloc(2 + TAG_BYTES))));
}

module.exports = { encodeTags, pairsFor };
