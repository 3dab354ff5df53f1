const assert = require('node:assert/strict');
const fs = require('node:fs');
const test = require('node:test');
const { encodeRequest, seal } = require('./protocol');

const page = fs.readFileSync(`${__dirname}/../../docs/protocol.md`, 'utf8');
const lines = page.match(/```vectors\n([^`]*)\n```/)[1].replace(/\n +/g, '').split('\n');
const vectors = Object.fromEntries(lines.map((line) => line.split(/ +/)));

const step = { w: 1500, level: 0 };
const request = {
  boot: 7, sequence: 300, offer: 4200, version: 41, curve: step, left: 95000, holding: step,
  reports: [{
    number: 3, crossing: 1767225600000, version: 41, curve: step, baseline: -250,
    toFull: 300, duration: 20000, energy: 29700, power: [[100, 0], [300, 1500], [20000, 1500]],
  }],
};

test('the vectors of docs/protocol.md', async () => {
  const keys = { generation: 1, up: vectors.up, down: vectors.down };
  const { bytes, open } = await seal('0003a1b2c3d4e5f6', keys, request, Buffer.from('000102030405060708090a0b', 'hex'));
  assert.equal(encodeRequest(request).toString('hex'), vectors.request);
  assert.equal(bytes.toString('hex'), vectors.sealed_request);
  assert.deepEqual(await open(Buffer.from(vectors.sealed_reply, 'hex')), {
    boot: 7, sequence: 300, confirm: true, recorded: 41, saved: 3, time: 1767225620150, next: 20000, resend: 1000,
    plan: { version: 42, curve: { w: 1800, line: true }, lease: 120000, sustain: 900000 },
    keys: { generation: 2, up: vectors.next_up, down: vectors.next_down },
  });
});
