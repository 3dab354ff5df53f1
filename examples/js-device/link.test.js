// Plays the handshake and the rules for choosing gateways. The test stands in for the network and the nodes.
const assert = require('node:assert/strict');
const crypto = require('node:crypto');
const { test } = require('node:test');
const { Aes256Gcm, CipherSuite, DhkemX25519HkdfSha256, HkdfSha256 } = require('@hpke/core');
const { Gateways } = require('./gateways');
const { Link } = require('./link');
const { Kind } = require('./protocol');
const { ID, hex, newHome, privateKey, vector } = require('./testing');
const { Reader, join, uint } = require('./wire');

const hpke = new CipherSuite({ kem: new DhkemX25519HkdfSha256(), kdf: new HkdfSha256(), aead: new Aes256Gcm() });
const NODE_KEY = hex(vector('directory')).subarray(9, 41);
const REQUEST = { boot: 1, sequence: 1, offer: 0, version: 0, curve: { w: 0 }, left: 0, holding: { w: 0 }, reports: [] };

const nodes = (count) => Array.from({ length: count }, (_, i) => ({ number: i + 1, udp: `gateway-${i + 1}:5683` }));
const signed = (seed, prefix, bytes) => join(bytes, crypto.sign(null, join(prefix, bytes), privateKey('ed25519', vector(seed))));

function directory({ serial = 100, lastTheft = 0, count = 5, seed = 'authority_seed' } = {}) {
  const node = ({ number, udp }) => [uint(number), NODE_KEY, uint(udp.length), Buffer.from(udp), uint(0), uint(0)];
  return signed(seed, Buffer.from('prearm directory'), join(uint(serial), uint(lastTheft), uint(count), nodes(count).map(node), uint(count)));
}

class Bench {
  sent = [];

  constructor() {
    this.home = newHome();
    const transport = { post: (gateway, message, answer) => this.sent.push({ gateway, message, answer }) };
    this.link = new Link({ ...this.home, deviceKey: vector('device_key'), transport });
    this.link.onTheft = () => this.link.ask(REQUEST, {});
    this.link.ask(REQUEST, {});
  }

  get last() { return this.sent.at(-1); }
  get trust() { return this.home.disk.state.trust; }

  // lastAttempt reads the IV of the last message, which must be a sealed request.
  get lastAttempt() {
    const { message } = this.last;
    assert.equal(message[0], 0xd0);
    return { id: message.subarray(21, 32), attempt: message[32] };
  }

  async answer(...parts) {
    await this.last.answer(join(parts));
    await new Promise(setImmediate);
  }

  // sendDirectory answers hellos with pieces, and returns how many it took.
  async sendDirectory(bytes) {
    for (let pieces = 1; ; pieces++) {
      const hello = new Reader(this.last.message.subarray(9));
      const [nonce, , offset] = [hello.bytes(16), hello.uint(), hello.uint()];
      await this.answer(Kind.PIECE, nonce, uint(bytes.length), uint(offset), bytes.subarray(offset, offset + 570));
      if (offset + 570 >= bytes.length) return pieces;
    }
  }

  async welcome(number = 1, serial = this.trust.directory.serial) {
    const nonce = this.last.message.subarray(9, 25);
    const recipientPublicKey = await hpke.kem.deserializePublicKey(hex(vector('public_key')));
    const info = join(Buffer.from('prearm key'), hex(ID), nonce, uint(serial));
    const { enc, ct } = await hpke.seal({ recipientPublicKey, info }, hex(`0001${vector('traffic_key')}`));
    const welcome = join(Kind.WELCOME, nonce, uint(number), Buffer.from(enc), Buffer.from(ct));
    await this.answer(signed('node_seed', [Buffer.from('prearm welcome'), hex(ID), uint(serial)], welcome));
  }
}

async function keyed() {
  const bench = new Bench();
  await bench.sendDirectory(directory());
  await bench.welcome();
  return bench;
}

test('a long directory comes in pieces, and the request follows the welcome at once', async () => {
  const bench = new Bench();
  assert.equal(await bench.sendDirectory(directory({ count: 30 })), 3);
  await bench.welcome(31);
  assert.equal(bench.trust.key, undefined, 'from a node that is not listed');
  await bench.welcome();
  const { id, attempt } = bench.lastAttempt;
  assert.deepEqual([bench.last.gateway.number, id[0], attempt], [1, 1, 0]);
});

test('a directory that is forged, or older than the credential, is not taken', async () => {
  for (const bad of [{ seed: 'node_seed' }, { serial: 99 }]) {
    const bench = new Bench();
    await bench.sendDirectory(directory(bad));
    assert.equal(bench.trust.directory, undefined);
  }
});

test('a notice draws one hello for each send, and takes away no key', async () => {
  const bench = await keyed();
  const { id } = bench.lastAttempt;
  await bench.answer(Kind.NOTICE, Buffer.alloc(11));
  assert.equal(bench.last.message[0], 0xd0);
  const before = bench.sent.length;
  await bench.answer(Kind.NOTICE, id);
  await bench.answer(Kind.NOTICE, id);
  assert.deepEqual([bench.sent.length, bench.last.message[0]], [before + 1, Kind.HELLO]);

  bench.home.time += 1000;
  bench.link.tick();
  await new Promise(setImmediate);
  assert.deepEqual(bench.lastAttempt, { id, attempt: 1 });
});

test('after a theft the key is forgotten, and a new request starts at the same gateway', async () => {
  const bench = await keyed();
  const { id } = bench.lastAttempt;
  await bench.answer(Kind.NOTICE, id);
  await bench.sendDirectory(directory({ serial: 200, lastTheft: 200 }));
  assert.deepEqual([bench.trust.key, bench.last.gateway.number], [undefined, 1]);
  await bench.welcome();
  assert.notDeepEqual(bench.lastAttempt.id, id);
});

test('a welcome for a hello with another serial is not taken', async () => {
  const bench = new Bench();
  await bench.sendDirectory(directory());
  await bench.welcome(1, 200);
  assert.equal(bench.trust.key, undefined);
});

test('no gateway makes the device start the directory of another again', async () => {
  const bench = new Bench();
  await bench.sendDirectory(directory());
  const bytes = directory({ serial: 200, count: 30 });
  const nonce = bench.last.message.subarray(9, 25);
  const piece = (offset) => [Kind.PIECE, nonce, uint(bytes.length), uint(offset), bytes.subarray(offset, offset + 570)];
  const thief = bench.last;
  bench.home.time += 1000;
  bench.link.tick();
  const honest = bench.last;
  for (let offset = 0; offset < bytes.length; offset += 570) {
    await thief.answer(join(Kind.PIECE, nonce, uint(2000), uint(0), crypto.randomBytes(570)));
    await honest.answer(join(piece(offset)));
  }
  assert.equal(bench.trust.directory.serial, 200);
});

test('a notice for a request that has been given up draws a hello', async () => {
  const bench = await keyed();
  const [{ id }, slow] = [bench.lastAttempt, bench.last];
  bench.link.ask(REQUEST, {});
  await new Promise(setImmediate);
  await slow.answer(join(Kind.NOTICE, id));
  assert.equal(bench.last.message[0], Kind.HELLO);
});

test('a new credential takes over', async () => {
  const { home } = await keyed();
  const keyAfterBoot = (credential) => {
    const { disk } = newHome(home.disk.synced);
    new Link({ ...home, disk, credential });
    return disk.state.trust.key;
  };
  assert.deepEqual(keyAfterBoot(home.credential), { epoch: '0001', secret: vector('traffic_key') });
  assert.equal(keyAfterBoot({ ...home.credential, directory_serial: 101 }), undefined);
});

// atHome returns the gateways of a device that was last answered by node 1, and told to resend after 300 ms.
function atHome() {
  const home = newHome();
  const gateways = new Gateways(home.now, home.credential, { nodes: nodes(9) });
  gateways.answered(nodes(1)[0], 300);
  gateways.useNumbers([1, 2, 3, 4, 5]);
  const turns = (count, urgency = {}) => Array.from({ length: count }, () => gateways.next(urgency));
  return { home, gateways, turns };
}

const numbers = (turns) => turns.map(({ gateway }) => gateway.number);

test('a reply names the gateway to prefer, but cannot keep the device from the others that way', () => {
  const { home, gateways, turns } = atHome();
  gateways.useNumbers([4, 5, 1, 2, 3]);
  assert.deepEqual(numbers(turns(1)), [4]);
  gateways.newRound();
  home.time += home.credential.envelope.silence_s * 2000;
  const [first, second] = numbers(turns(2));
  assert.deepEqual([first === 1, second], [false, 1]);
});

test('rule 3: resends go round the five gateways, then all nodes, and wait longer up to a limit', () => {
  const turns = atHome().turns(19);
  assert.deepEqual([turns[0].gateway.number, numbers(turns.slice(1, 5)).sort(), turns[5].gateway.number], [1, [2, 3, 4, 5], 1]);
  assert.equal(new Set(numbers(turns.slice(10))).size, 9);
  turns.forEach(({ wait }, i) => {
    const limit = Math.min(300 * (4 / 3) ** i, 1600);
    assert.ok(wait >= 0.75 * limit && wait <= limit, `wait ${i} is ${wait}`);
  });
  assert.deepEqual(numbers(atHome().turns(5, { rearming: true })).map((number) => number === 1), [true, false, true, false, true]);
  assert.equal(atHome().turns(1, { plain: true })[0].wait, 1000);
});

test('rule 3: in a storm the first four resends keep to the timer', () => {
  const { gateways, turns } = atHome();
  gateways.answered(nodes(1)[0], 2400);
  const limits = [2400, 2400, 2400, 2400, 3200];
  turns(5, { rearming: true }).forEach(({ wait }, i) => {
    assert.ok(wait >= limits[i] - 250 && wait <= limits[i] + 1e-6, `wait ${i} is ${wait}`);
  });
});

test('rule 9: no gateway keeps the device to itself', () => {
  const startsAway = (after, plain) => {
    const { home, turns } = atHome();
    home.time = after;
    const [first, second] = numbers(turns(2, { plain }));
    return first !== 1 && second === 1;
  };
  assert.deepEqual([startsAway(39_999, true), startsAway(40_000, true)], [false, true]);
  assert.deepEqual([startsAway(79_999, false), startsAway(80_000, false)], [false, true]);
});

test('only the authority can revoke the device', async () => {
  const bench = await keyed();
  bench.home.credential.public_key = vector('public_key');
  for (const seed of ['node_seed', 'authority_seed']) {
    await bench.answer(Kind.REVOCATION, signed(seed, [Buffer.from('prearm revoked'), hex(ID), hex(vector('public_key'))], Buffer.alloc(0)));
    assert.equal(bench.link.revoked, seed === 'authority_seed');
  }
});
