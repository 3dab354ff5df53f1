// Checks every test vector of docs/protocol.md, and that damaged ones are refused.
const assert = require('node:assert/strict');
const crypto = require('node:crypto');
const { test } = require('node:test');
const protocol = require('./protocol');
const { pairsFor } = require('./tags');
const { decodeAck, encodePost } = require('./transport');
const { ID, hex, privateKey, unusedVectors, vector } = require('./testing');
const { join } = require('./wire');
const { edwardsKey } = require('./xeddsa');

const requestId = hex('000102030405060708090a');
const trafficKey = { epoch: '0001', secret: vector('traffic_key') };
const step = { w: 1500, level: 0 };

const request = {
  boot: 7, sequence: 300, offer: 4200, version: 41, curve: step, left: 95_000, holding: step,
  reports: [{
    nonce: '5eed0007', number: 3, crossing: { time: 1_767_225_600_000, era: 2, uncertainty: 60 }, depth: 200, version: 41, curve: step,
    baseline: -250, toFull: 300, duration: 20_000, energy: 29_700_000, power: [[100, 0], [300, 1500], [20_000, 1500]],
  }],
};

const reply = {
  boot: 7, sequence: 300, confirm: true, recorded: 41, saved: 3, time: 1_767_225_620_150, era: 2, next: 20_000, resend: 1000,
  grant: { version: 42, curve: { w: 1800, line: true }, lease: 120_000, sustain: 900_000, restore: 60 },
  renew: true, gateways: [1, 2, 3, 4, 5],
};

const publicHalf = (curve, bytes) => Buffer.from(privateKey(curve, bytes).export({ format: 'jwk' }).x, 'base64url').toString('hex');

// damaged returns every copy of a message that has one byte changed, after the first.
const damaged = (bytes) => [...bytes.keys()].slice(1).map((i) => Buffer.from(bytes.with(i, bytes[i] ^ 1)));

const openDirectory = (bytes = hex(vector('directory'))) => protocol.openDirectory(vector('authority'), bytes);

test('the keys', () => {
  assert.equal(publicHalf('ed25519', vector('authority_seed')), vector('authority'));
  assert.equal(publicHalf('x25519', vector('device_key')), vector('public_key'));
});

test('the directory', () => {
  assert.deepEqual(openDirectory(), {
    serial: 1_767_225_600_000,
    lastTheft: 0,
    nodes: [{ number: 1, publicKey: publicHalf('ed25519', vector('node_seed')), udp: 'a.example:5683', https: 'a.example:8443' }],
  });
  for (const bytes of damaged(hex(vector('directory')))) assert.throws(() => openDirectory(bytes));
});

test('the hello and the piece', () => {
  const nonce = hex(vector('nonce'));
  const bytes = hex(vector('directory'));
  assert.equal(protocol.encodeHello(ID, nonce, 1_767_225_600_000, 0).toString('hex'), vector('hello_start').padEnd(1200, '0'));
  assert.deepEqual(protocol.decodePiece(hex(vector('piece'))), { nonce, size: bytes.length, offset: 0, bytes });
});

test('the welcome', async () => {
  const open = (bytes) => protocol.openWelcome(ID, vector('device_key'), openDirectory(), hex(vector('nonce')), bytes);
  assert.deepEqual(await open(hex(vector('welcome'))), trafficKey);
  for (const bytes of damaged(hex(vector('welcome')))) await assert.rejects(open(bytes));
});

test('the request', async () => {
  const body = protocol.encodeRequest(request);
  assert.equal(body.toString('hex'), vector('request'));
  const sealed = await protocol.seal(ID, trafficKey, requestId, 0, body);
  assert.equal(sealed.toString('hex'), vector('sealed_request'));
  assert.equal(encodePost(0x1234, hex('aabb'), sealed).toString('hex'), vector('post_header') + vector('sealed_request'));
  assert.equal((await protocol.seal(ID, trafficKey, requestId, 1, body)).length, 160);
});

test('the tags', () => {
  const pairs = pairsFor(vector('device_key'), [1, 2, 0, 0, 0], openDirectory().nodes);
  assert.equal(pairs[0].key.toString('hex'), vector('pair_key'));
  const signed = protocol.signRequest(ID, vector('device_key'), request, pairs);
  assert.deepEqual(signed.subarray(0, -65), join(hex(vector('request')).subarray(0, -1), 126, 50, 0, 1, hex(vector('tag')), Buffer.alloc(40), 127, 64));
});

test('the reply', async () => {
  const { token, payload } = decodeAck(hex(vector('ack_header') + vector('sealed_reply')));
  assert.deepEqual(token, hex('aabb'));
  assert.deepEqual(await protocol.openReply(trafficKey, requestId, payload), reply);
  assert.deepEqual(protocol.decodeReply(hex(vector('reply'))), reply);
  await assert.rejects(protocol.openReply(trafficKey, Buffer.alloc(11), payload));
});

test('a reply may have unknown options, but no bytes too few or too many', () => {
  const body = hex(vector('reply'));
  assert.deepEqual(protocol.decodeReply(join(body.subarray(0, -1), [77, 2, 0xab, 0xcd], 0)), reply);
  assert.throws(() => protocol.decodeReply(join(body, 0)), /trailing/);
  for (const length of body.keys()) assert.throws(() => protocol.decodeReply(body.subarray(0, length)), /cut short/);
});

test('no vector is left out', () => {
  assert.deepEqual(unusedVectors(), []);
});

test('a request with a report is signed, by a key of either sign', () => {
  const body = protocol.encodeRequest(request);
  const message = join(Buffer.from('prearm reports'), hex(ID), body);
  for (let i = 0; i < 8; i++) {
    const key = crypto.createHash('sha256').update(`${i}`).digest('hex');
    const signed = protocol.signRequest(ID, key, request);
    assert.deepEqual(signed, join(body.subarray(0, -1), 127, 64, signed.subarray(-65, -1), 0));
    const jwk = { kty: 'OKP', crv: 'Ed25519', x: edwardsKey(hex(publicHalf('x25519', key))).toString('base64url') };
    assert.ok(crypto.verify(null, message, { format: 'jwk', key: jwk }, signed.subarray(-65, -1)));
  }
  const plain = { ...request, reports: [] };
  assert.deepEqual(protocol.signRequest(ID, vector('device_key'), plain), protocol.encodeRequest(plain));
});
