// A make-believe battery that keeps the rules of docs/protocol.md. This file and sensor.js are all that
// real equipment would replace: the clock, the disk, the sensor and the battery itself.
const fs = require('node:fs');
const path = require('node:path');
const { Controller } = require('./controller');
const { Link } = require('./link');
const { watchSensor } = require('./sensor');
const { Transport } = require('./transport');

const TICK_INTERVAL = 20;

// now is whole milliseconds since the start. It stops during suspend: a real device needs a clock that does not.
const now = () => Math.floor(performance.now());

// A Disk keeps its state in one JSON file, which a power cut leaves either old or new.
class Disk {
  beforeSync = () => {};
  #file;

  constructor(file) {
    this.#file = file;
    this.state = fs.existsSync(file) ? JSON.parse(fs.readFileSync(file, 'utf8')) : {};
  }

  sync() {
    this.beforeSync();
    fs.writeFileSync(`${this.#file}.new`, JSON.stringify(this.state), { flush: true, mode: 0o600 });
    fs.renameSync(`${this.#file}.new`, this.#file);
    const folder = fs.openSync(path.dirname(this.#file), 'r');
    fs.fsyncSync(folder);
    fs.closeSync(folder);
  }
}

// A Battery obeys at once, and starts with two hours at its rating above its owner's reserve. It is never recharged.
class Battery {
  watts = 0; // what it delivers: real equipment would read a meter
  #rating;
  #joules; // above the reserve, at #changedAt
  #changedAt = now();

  constructor(rating) {
    this.#rating = rating;
    this.#joules = rating * 7200;
  }

  get #joulesLeft() { return Math.max(this.#joules - (this.watts * (now() - this.#changedAt)) / 1000, 0); }
  get atReserve() { return this.#joulesLeft === 0; }

  // canHold returns the watts that the owner's limits allow for so many ms.
  canHold(ms) {
    return Math.min(this.#rating, Math.floor((this.#joulesLeft * 1000) / Math.max(ms, 1)));
  }

  deliver(watts) {
    if (watts === this.watts) return;
    this.#joules = this.#joulesLeft;
    this.#changedAt = now();
    this.watts = watts;
    console.log('setpoint', watts);
  }
}

function fail(message) {
  console.error(message);
  process.exit(2);
}

const [credentialFile, keyFile, stateFile] = process.argv.slice(2);
if (!stateFile) fail('usage: node device.js CREDENTIAL.json DEVICE.key STATE.json, with hertz on stdin at 20 lines a second');
const credential = JSON.parse(fs.readFileSync(credentialFile, 'utf8'));
if (credential.envelope.side === 'high' || credential.envelope.trigger_mhz > 55_000) {
  fail(`${credentialFile} is of a fleet that answers rises, or is on a 60 Hz grid. This device answers only falls in frequency on a 50 Hz grid: use prearm-agent`);
}
const deviceKey = fs.readFileSync(keyFile, 'utf8').trim();
if (!/^[0-9a-f]{64}$/i.test(deviceKey)) fail(`${keyFile} is not 64 hex digits: make it with prearm device keygen`);

const home = { now, credential, disk: new Disk(stateFile), battery: new Battery(credential.rating_w), log: console.error };
const link = new Link({ ...home, deviceKey, transport: new Transport() });

function stopIfRevoked() {
  if (!link.revoked) return;
  home.battery.deliver(0);
  fail('this device has been revoked');
}

stopIfRevoked();
const controller = new Controller(home, link);
setInterval(() => {
  stopIfRevoked();
  controller.tick();
}, TICK_INTERVAL);
watchSensor(process.stdin, (reading) => controller.read(reading)).on('close', () => process.exit());
