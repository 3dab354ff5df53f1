// What the tests share: the vectors, read from docs/protocol.md itself, and a home on a make-believe clock.
const crypto = require('node:crypto');
const fs = require('node:fs');

const ID = '0003a1b2c3d4e5f6';

const page = fs.readFileSync(`${__dirname}/../../docs/protocol.md`, 'utf8');
const lines = page.match(/```vectors\n([^`]*)\n```/)[1].replace(/\n +/g, '').split('\n');
const vectors = new Map(lines.map((line) => /** @type {[string, string]} */ (line.split(/ +/))));
const unused = new Set(vectors.keys());

function vector(name) {
  unused.delete(name);
  return vectors.get(name);
}

const hex = (text) => Buffer.from(text, 'hex');

// privateKey wraps 32 bytes as PKCS #8 (RFC 8410), which is how node:crypto takes them.
function privateKey(curve, bytes) {
  const oid = { x25519: '6e', ed25519: '70' }[curve];
  return crypto.createPrivateKey({ format: 'der', type: 'pkcs8', key: hex(`302e020100300506032b65${oid}04220420${bytes}`) });
}

// newHome boots at time 0, on a disk that was last synced as the given JSON. A test moves home.time.
function newHome(synced = '{}') {
  const home = {
    time: 0,
    now: () => home.time,
    log: () => {},
    credential: {
      id: ID, rating_w: 5000, authority: vectors.get('authority'), directory_serial: 100, gateways: ['gateway-1:5683'],
      lease_s: 120, sustain_s: 900, fallback: { w: 300, shape: 'line', level: 0 },
      envelope: { trigger_mhz: 49_799, fallback_w: 300, lease_s: 3600, least_sustain_s: 10, hold_s: 3600, silence_s: 40, version_jump: 1000 },
    },
    disk: {
      synced,
      state: JSON.parse(synced),
      sync() {
        this.beforeSync?.();
        this.synced = JSON.stringify(this.state);
      },
    },
    battery: {
      watts: 0,
      spare: 5000,
      canHold() { return this.spare; },
      deliver(watts) { this.watts = watts; },
    },
  };
  return home;
}

module.exports = { ID, hex, newHome, privateKey, unusedVectors: () => [...unused], vector };
