// From readings of the frequency to a setpoint and an account of it: "Curves" and rules 10 to 15 of docs/protocol.md.
// Nothing here waits for the network or the disk.
const { Band, RELEASE_DELAY } = require('./band');
const { Manner, USUAL, owed, releaseOf, rulesOf, threshold } = require('./curves');
const { RESTORE_WINDOW, RETURN_WINDOW } = require('./plans');
const { NO_CURVE } = require('./wire');

const REST_DELAY = 5000;
const REST_SPREAD = 10_000;
const SENSOR_TIMEOUT = 1000;
const BLIND_TIMEOUT = 10_000;
const READING_INTERVAL = 50;
const SLOT_LENGTH = 350;

// A report's points come in stretches. A full one is closed once it covers 10 s, or its share of a long response, and until then is thinned (rule 18).
const STRETCH_POINTS = 64;
const STRETCH_TIME = 10_000;
const MAX_LEAD = 300;
const MAX_POINTS = 8192;
const MAX_MILLIJOULES = 2 ** 50;

// A step above level 0 comes back on after the frequency has stayed clear of it for this long:
// after its first shedding, its second, and its third.
const CLEAR_DELAYS = [300, 3600, Infinity];
const CLEAR_MARGIN = 7;
// Until its third shedding, it also comes back after the first of those times if the frequency is this far above it.
const SWING = 25;

// A Sensor filters readings, and knows for how long they have been calm.
class Sensor {
  frequency; // the median of five readings, once there are five
  readAt = -Infinity;
  lowAt; // when the median was last at or below the release
  band; // the fleet's
  watch; // the one that the last reply asked about, or else the same

  #window = []; // the last five of { at, reading }

  // tune turns to the bands with the given triggers. Nothing is known of a new one until it has been read.
  tune(trigger, watched = trigger) {
    if (trigger !== this.band?.trigger) this.band = new Band(trigger);
    if (watched >= trigger) this.watch = this.band;
    else if (watched !== this.watch?.trigger) this.watch = new Band(watched);
  }

  add(at, reading) {
    if (this.silent(at)) this.#window = [];
    this.readAt = at;
    this.#window = [...this.#window.slice(-4), { at, reading }];
    const sorted = this.#window.map((entry) => entry.reading).sort((a, b) => a - b);
    this.frequency = sorted.length === 5 ? sorted[2] : undefined;
    if (this.frequency <= this.band.release) this.lowAt = at;
    for (const band of new Set([this.band, this.watch])) band.add(at, this.frequency);
  }

  silent(at) { return at - this.readAt >= SENSOR_TIMEOUT; }
  working(at) { return this.frequency !== undefined && !this.silent(at); }
  blind(at) { return at - this.readAt >= BLIND_TIMEOUT || at - this.lowAt >= RELEASE_DELAY + BLIND_TIMEOUT; }

  // extraLag is how much later the median is than it would be at 20 Hz. It lags by two readings (rule 17).
  get extraLag() { return Math.max(this.readAt - this.#window.at(-3).at - 2 * READING_INTERVAL, 0); }
}

// A Response follows one curve, from its threshold until the equipment is handed back.
class Response {
  watts = 0; // what is owed
  released = false; // since the last crossing of its curve's trigger
  sheddings = 0; // in this activation
  #askedAt; // when the frequency was last at the threshold, or was not being read
  #lowAt; // when the frequency was last not clear of the threshold
  #nearAt; // when it was last within a swing of it
  #shed = false; // a step above level 0 is on
  #wantedAt; // when the curve last asked for all of watts
  #highSince; // since when the frequency has been above the curve's release

  // The terms include the restore delay.
  constructor(terms, sustainedAt, endsAt) {
    this.terms = terms;
    this.#askedAt = sustainedAt - terms.sustain;
    this.sustainedAt = sustainedAt; // when the sustain time is over
    this.endsAt = endsAt;
  }

  get #manner() { return rulesOf(this.terms.curve).manner; }

  // follow moves the power to what the curve asks for: up at once, and down in the curve's manner.
  follow(at, frequency) {
    const { curve, delay } = this.terms;
    const asked = curve.level > 0 ? this.#followStep(at, frequency, curve) : owed(curve, frequency);
    const wait = { [Manner.FOLLOW]: 0, [Manner.EASE]: delay }[this.#manner] ?? Infinity;
    if (asked < this.watts && at - this.#wantedAt < wait) return;
    this.watts = asked;
    this.#wantedAt = at;
  }

  // watch takes every filtered reading, even after the release.
  watch(at, frequency) {
    const { curve } = this.terms;
    this.#highSince = frequency > releaseOf(curve) ? this.#highSince ?? at : undefined;
    if (frequency < rulesOf(curve).trigger) this.released = false;
  }

  runsItsTime(at) { return this.#manner === Manner.TIMED && at <= this.sustainedAt; }
  dueForRelease(at) { return at - this.#highSince >= RELEASE_DELAY && !this.runsItsTime(at); }

  // rests says whether the frequency has been above the threshold for long enough to end a response that gives nothing (rule 13).
  rests(at, frequency, id) {
    const { curve } = this.terms;
    if (!(frequency > threshold(curve))) this.#askedAt = at;
    return curve.level !== 0 && this.#manner <= Manner.EASE && at - this.#askedAt >= REST_DELAY + Number(id % BigInt(REST_SPREAD));
  }

  #followStep(at, frequency, curve) {
    if (frequency <= threshold(curve) + CLEAR_MARGIN) this.#lowAt = at;
    if (frequency <= threshold(curve) + SWING) this.#nearAt = at;
    const swung = this.sheddings < CLEAR_DELAYS.length && at - this.#nearAt >= CLEAR_DELAYS[0];
    if (!this.#shed && frequency <= threshold(curve)) {
      this.#shed = true;
      this.sheddings++;
    } else if (swung || at - this.#lowAt >= CLEAR_DELAYS[Math.min(this.sheddings, CLEAR_DELAYS.length) - 1]) {
      this.#shed = false;
    }
    return this.#shed ? curve.w : 0;
  }
}

// An Activation keeps the account of one dip.
class Activation {
  response; // from when it begins until it comes to rest, or to its own release
  rested; // the last that did
  #terms;
  #lateStart;
  #trigger; // the band's
  #lowest;
  #answeredAt;
  #toFull = 0;
  #millijoules = 0;
  #power = []; // [ms since the crossing, watts]
  #closed = 0; // how many of those are in closed stretches

  constructor(at, terms, band) {
    this.crossedAt = at;
    this.#terms = terms;
    this.#lateStart = !band.sawCalm;
    this.#trigger = band.trigger;
    this.#lowest = band.trigger;
    this.#cross(at, terms.curve);
  }

  #cross(at, curve) {
    this.fellAt = at; // the crossing of the curve's own trigger; after a rest, the latest
    this.owedAtCrossing = curve.w > 0 && !curve.level;
  }

  // awaitCrossing takes each reading while there is no response, with the curve that the next would follow.
  awaitCrossing(at, frequency, curve) {
    const { trigger } = rulesOf(curve);
    if (frequency >= trigger && (this.rested || this.#lowest >= trigger)) this.#cross(at, curve);
  }

  // reopen leaves the activation unanswered again.
  reopen() {
    this.rested = this.response;
    this.response = undefined;
  }

  // answer begins the response. It will end at the device's first own moment after the sustain time (rule 13).
  answer(at, terms, id, window) {
    if (!this.rested || !this.#terms.version) this.#terms = terms; // the report names the first plan
    this.#answeredAt = at;
    const ownMoment = this.crossedAt + Number(id % BigInt(window));
    const windows = Math.ceil((at + terms.sustain - ownMoment) / window);
    this.response = new Response(terms, at + terms.sustain, ownMoment + windows * window);
    this.response.sheddings = this.rested?.sheddings ?? 0;
    this.window = window;
  }

  // measure notes the filtered reading, if there is one, and the watts that the equipment says that it delivers.
  measure(at, frequency, watts) {
    this.#lowest = Math.min(this.#lowest, frequency ?? Infinity);
    const asked = this.response?.watts;
    if (this.#toFull === 0 && asked > 0 && watts >= 0.9 * asked) this.#toFull = Math.max(at - this.#answeredAt, 1);

    const point = [at - this.crossedAt, watts];
    const previous = this.#power.at(-1) ?? point;
    this.#millijoules += ((point[0] - previous[0]) * (point[1] + previous[1])) / 2;
    this.#power.push(point);
    this.#thin();
  }

  // thin drops the open stretch's point that matters least, if it adds nothing or the stretch is too full.
  #thin() {
    const open = this.#power.slice(this.#closed);
    const areas = open.slice(1, -1).map((point, i) => triangleArea(open[i], point, open[i + 2]));
    const least = Math.min(...areas);
    const overfull = open.length > STRETCH_POINTS;
    const timeLeft = (this.response?.endsAt ?? this.crossedAt) - this.crossedAt - open[0][0];
    const leastTime = Math.max(STRETCH_TIME, (timeLeft * STRETCH_POINTS) / (MAX_POINTS - this.#closed));
    const mayClose = open.at(-1)[0] - open[0][0] >= leastTime && this.#power.length < MAX_POINTS;
    if (least === 0 || (overfull && !mayClose)) this.#power.splice(this.#closed + areas.indexOf(least) + 1, 1);
    else if (overfull) this.#closed += STRETCH_POINTS;
  }

  // checkpoint is the account to file if the power fails. It counts so many ms ahead, for what is given until then (rule 12).
  checkpoint(lead, rating) {
    const account = this.account({ earlyEnd: true, powerLost: true });
    const watts = Math.min(this.#power.at(-1)[1], this.response?.watts ?? 0);
    const room = Math.min(rating * account.duration, MAX_MILLIJOULES) - account.energy;
    account.energy += Math.max(Math.min(Math.floor(watts * Math.min(lead, MAX_LEAD)), room), 0);
    return account;
  }

  // account is a report up to the latest reading, but for its number and its date.
  account({ earlyEnd, powerLost = false }) {
    return {
      lateStart: this.#lateStart,
      earlyEnd,
      powerLost,
      widened: this.#trigger > USUAL.trigger,
      unwidened: this.#trigger === USUAL.trigger,
      depth: this.#trigger - this.#lowest,
      version: this.#terms.version,
      curve: this.#terms.curve,
      baseline: 0, // this battery is idle between responses
      toFull: this.#toFull,
      duration: this.#power.at(-1)[0],
      energy: Math.min(Math.round(this.#millijoules), MAX_MILLIJOULES),
      power: [...this.#power],
    };
  }
}

const triangleArea = ([x0, y0], [x1, y1], [x2, y2]) => Math.abs((x1 - x0) * (y2 - y0) - (x2 - x0) * (y1 - y0)) / 2;

// A Responder commands the battery.
class Responder {
  onEnd; // (crossedAt, account), set by the owner
  sensor = new Sensor();
  activation;

  #now;
  #battery;
  #plans;
  #id;
  #response; // the one that has the battery, which may outlast its activation
  #remainder; // the last dip's response, while it still gives more than that one (rule 13)

  constructor({ now, credential, battery }, plans) {
    this.#now = now;
    this.#battery = battery;
    this.#plans = plans;
    this.#id = BigInt(`0x${credential.id}`);
    this.sensor.tune(plans.band);
  }

  // state is a row of rule 14's table, or 'idle' between activations.
  get state() {
    if (!this.activation) return 'idle';
    if (!this.activation.response) return 'unanswered';
    return this.activation.response === this.#response ? 'running' : 'stopped';
  }

  get holding() {
    return this.#namesRemainder ? this.#remainder.terms.curve : this.following;
  }

  // following is the curve of the response that has the battery, unless that is the fallback's.
  get following() {
    return this.#response?.terms.version ? this.#response.terms.curve : NO_CURVE;
  }

  get unanswered() { return this.state === 'unanswered' || (this.state === 'running' && this.#namesRemainder); }
  get shallow() {
    const onPlan = this.activation?.response?.terms.version > 0;
    return this.state !== 'idle' && !onPlan && !(this.sensor.watch.inDip && this.#plans.tookPlan);
  }

  get #namesRemainder() { return this.#remainder?.terms.version > 0; }

  get offer() {
    if (!this.sensor.working(this.#now()) || this.state === 'stopped') return 0;
    const usual = this.#battery.canHold(this.#plans.sustain + RETURN_WINDOW);
    const running = this.state === 'running' && this.#plans.sustain <= this.#response.terms.sustain ? this.#response.terms.curve.w : 0;
    const offer = this.#battery.canHold(15_000) >= running ? Math.max(usual, running) : usual;
    return this.state === 'running' && this.#namesRemainder ? Math.min(offer, this.following.w) : offer;
  }

  read(reading) {
    this.tick();
    const at = this.#now();
    this.sensor.add(at, reading);
    const { frequency, band } = this.sensor;
    for (const response of [this.#remainder, this.#response, this.activation?.response]) response?.watch(at, frequency);
    if (!this.activation && frequency < band.trigger) this.activation = new Activation(at, this.#plans.terms, band); // rule 11
    if (!this.activation) return;

    this.activation.measure(at, frequency, this.#battery.watts);
    this.#followRest(at, frequency);
    this.respond();
    const response = this.activation.response ?? this.#response;
    if (response?.runsItsTime(at) && !response.released) this.sensor.lowAt = at; // the activation lasts as long
    else if (band.released) this.#end({ earlyEnd: false });
    else if (response?.dueForRelease(at)) this.#ownRelease(at);
  }

  // followRest ends a response that has come to rest, so that the next crossing begins another (rule 13).
  #followRest(at, frequency) {
    const { activation } = this;
    if (activation.response?.rests(at, frequency, this.#id) && !((this.#remainder ?? this.#response)?.watts > 0)) {
      activation.reopen();
      this.#response = undefined;
    }
    if (!activation.response) activation.awaitCrossing(at, frequency, this.#plans.terms.curve);
  }

  // ownRelease ends a response whose curve has a lower release than the band. The activation goes on.
  #ownRelease(at) {
    const { activation } = this;
    this.#release(at);
    if (activation.response) activation.reopen();
    if (activation.rested) activation.rested.sheddings = 0;
    this.tick();
  }

  // respond begins the response if its threshold has been reached, and sets what it owes (rule 12).
  respond() {
    const at = this.#now();
    const { frequency } = this.sensor;
    const { terms } = this.#plans;
    if (!this.sensor.working(at)) return; // a response keeps its power through a pause in the readings
    if (this.state === 'unanswered' && terms.curve.w > 0 && frequency <= terms.trigger && !this.#awaitsRestoring(terms.curve, frequency)) {
      const delay = this.#restoreDelay(terms) * this.#stretch(terms);
      this.activation.answer(at, { ...terms, delay }, this.#id, this.#plans.returnWindow(terms.sustain));
      this.#remainder ??= this.#response;
      this.#response = this.activation.response;
    }
    if (this.state === 'running') {
      this.#response.follow(at, frequency);
      if (this.#response.watts >= this.#remainder?.watts) this.#remainder = undefined;
      this.#battery.deliver((this.#remainder ?? this.#response).watts);
    }
  }

  tick() {
    const at = this.#now();
    if (this.#response && (at >= this.#response.endsAt || this.#battery.atReserve)) { // rule 13
      this.#response = undefined;
      this.#remainder = undefined;
      this.#battery.deliver(0);
    } else if (at >= this.#remainder?.endsAt) {
      this.#remainder = undefined;
      this.#battery.deliver(this.#response.watts);
    }
    if (!this.activation) return;
    if (this.sensor.silent(at)) this.activation.measure(at, undefined, this.#battery.watts);
    if (this.sensor.blind(at)) this.#end({ earlyEnd: true }); // rule 10
  }

  // awaitsRestoring says whether a response must wait for the end of the last dip's, which is giving more (rule 13).
  #awaitsRestoring(curve, frequency) {
    return !this.activation.owedAtCrossing && (this.#remainder ?? this.#response)?.watts > owed(curve, frequency);
  }

  get #stagger() {
    return Number(this.#id % BigInt(RESTORE_WINDOW));
  }

  /** @param {{sustain: number}} terms */
  #stretch({ sustain }) { // rule 15
    return this.#plans.slowRestore ? this.#plans.returnWindow(sustain) / RESTORE_WINDOW : 1;
  }

  /** @param {{version: number, restore?: number}} terms */
  #restoreDelay({ version, restore }) { // rule 15
    if (version === 0) return this.#stagger;
    const first = Number((this.#id / 350n) % 128n);
    const rest = this.#id / 44_800n;
    const isSecond = rest % 3n !== 0n && restore === Number((rest / 3n) % 128n);
    return (isSecond ? restore : first) * SLOT_LENGTH + Number(this.#id % BigInt(SLOT_LENGTH));
  }

  // release sets when the load is restored (rule 15). A response that has had its own release keeps its time.
  #release(releasedAt) {
    const { activation } = this;
    if (!this.#response || this.#response.released) return;
    this.#response.released = true;
    for (const response of [this.#remainder, this.#response].filter(Boolean)) {
      const delay = response.watts > 0 ? response.terms.delay : 0;
      const keepsOwnMoment = response.watts > 0 && releasedAt > response.sustainedAt;
      if (!keepsOwnMoment) response.endsAt = releasedAt + delay;
    }
    if (this.state === 'running' && this.#response.watts > 0 && releasedAt <= this.#response.sustainedAt) {
      const { terms } = this.#response;
      const into = releasedAt - activation.fellAt - terms.sustain;
      const slot = this.#restoreDelay(terms);
      const deferred = slot + RESTORE_WINDOW < activation.window ? slot + RESTORE_WINDOW : slot;
      if (into > 0 && into < activation.window) this.#response.endsAt = releasedAt + deferred;
    }
    if (this.#remainder && releasedAt <= this.#response.sustainedAt) {
      this.#response.endsAt = Math.max(this.#response.endsAt, this.#remainder.endsAt);
    }
  }

  #end({ earlyEnd }) {
    const { activation } = this;
    this.#release(this.sensor.readAt);
    this.activation = undefined;
    this.tick();
    this.onEnd(activation.crossedAt, activation.account({ earlyEnd }));
  }
}

module.exports = { Responder };
