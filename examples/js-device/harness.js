// Joins the device to `prearm device test`, in place of device.js: docs/guides/test-firmware.md.
// The test is its clock, its sensor, its battery and its network.
const fs = require('node:fs');
const path = require('node:path');
const readline = require('node:readline');
const { setImmediate } = require('node:timers/promises');
const { Controller } = require('./controller');
const { Link } = require('./link');
const { decodeAck, encodePost } = require('./transport');

const file = (name) => path.join(process.env.PREARM_DEVICE_DIR, name);
const credential = JSON.parse(fs.readFileSync(file('credential.json'), 'utf8'));
const deviceKey = fs.readFileSync(file('device.key'), 'utf8').trim();

let clock = 0;
let output = '';

// The test cuts the power only between lines, so the file can be written in place. That is far quicker than replacing it.
const stateFile = fs.openSync(file('state.json'), fs.constants.O_RDWR | fs.constants.O_CREAT);
const disk = {
  state: JSON.parse(fs.readFileSync(stateFile, 'utf8') || '{}'),
  beforeSync() {},
  sync() {
    this.beforeSync();
    fs.ftruncateSync(stateFile, fs.writeSync(stateFile, JSON.stringify(this.state), 0));
  },
};

const battery = {
  watts: 0,
  limit: credential.rating_w,
  get atReserve() { return this.limit === 0; },
  canHold() { return this.limit; },
  deliver(watts) {
    if (watts !== this.watts) output += `power ${watts}\n`;
    this.watts = watts;
  },
};

const waiting = []; // the function that takes each message's answer, by its token
const transport = {
  post(gateway, message, onAnswer) {
    const token = Buffer.alloc(4);
    token.writeUInt32BE(waiting.length);
    output += `send ${gateway.udp} ${encodePost(waiting.length % 2 ** 16, token, message).toString('hex')}\n`;
    waiting.push(onAnswer);
  },
};

const home = { now: () => clock, credential, disk, battery, log() {} };
const link = new Link({ ...home, deviceKey, transport });
const controller = new Controller(home, link);

async function obey(line) {
  const [word, first, second] = line.split(' ');
  if (word === 'time') {
    clock = Number(first);
    if (second) controller.read(Number(second));
    controller.tick();
  } else if (word === 'packet') {
    const ack = decodeAck(Buffer.from(second, 'hex'));
    if (ack) await waiting[ack.token.readUInt32BE()](ack.payload);
  } else if (word === 'limit') {
    battery.limit = Number(first);
  }
  await setImmediate(); // by when any request has been sealed
}

async function main() {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    if (!link.revoked) await obey(line);
    if (link.revoked) battery.deliver(0);
    process.stdout.write(`${output}done\n`);
    output = '';
  }
}

main();
