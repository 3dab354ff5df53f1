// When to check in, what to say, and what to make of the reply. "Rule" numbers are those of docs/protocol.md.
const { randomInt } = require('node:crypto');
const { USUAL, covers, sameCurve } = require('./curves');
const { Plans } = require('./plans');
const { fits } = require('./protocol');
const { Reports } = require('./reports');
const { Responder } = require('./respond');

const REQUEST_LIFE = 10_000;
const SLOW_REQUEST_LIFE = 45_000;
const REFUSAL_DELAY = 1000;
const MIN_CHECK_IN_DELAY = 200; // a gateway answers five requests a second
const MAX_CHECKPOINT_INTERVAL = 2000;
const READING_PERIOD = 50;
const LONGEST_SPELL = 50_000; // of a calm or a rest, as stated

class Controller {
  #now;
  #disk;
  #rating;
  #battery;
  #log;
  #link;
  #plans;
  #reports;
  #responder;

  #nonce = randomInt(1, 2 ** 32).toString(16).padStart(8, '0');
  #sendNonce = true;
  #sequence = 0;
  #said; // the newest request
  #open; // { madeAt, state, news } of that request, until its reply
  #roundTrip = 0; // the last, even if its reply came too late
  #checkInAt = 0;
  #checkpointAt = 0;
  #writeTook = 0; // the last
  #rearming; // { version }: the first plan after the release, until we are re-armed

  // A home is { now, credential, disk, battery, log }. Its now() gives whole ms since the boot.
  constructor(home, link) {
    this.#now = home.now;
    this.#disk = home.disk;
    this.#rating = home.credential.rating_w;
    this.#battery = home.battery;
    this.#log = home.log;
    this.#plans = new Plans(home);
    this.#reports = new Reports(home, this.#nonce);
    this.#responder = new Responder(home, this.#plans);
    this.#responder.onEnd = (crossedAt, account) => this.#onRelease(crossedAt, account);
    this.#link = link;
    link.onReply = (reply, request, sentAt) => this.#onReply(reply, request, sentAt);
    link.onLateReply = (sentAt) => { this.#roundTrip = Math.max(this.#roundTrip, this.#now() - sentAt); };
    link.onDirectory = (directory) => this.#reports.noteDirectory(directory);
    link.onTheft = () => this.#onTheft();

    this.#countBoot(((this.#disk.state.boot ?? 0) + 1) % 2 ** 32); // a thief may have named the highest count
  }

  #countBoot(boot) { // rule 1
    this.#disk.state.boot = boot;
    this.#sync();
    this.#sequence = 0;
  }

  // read takes a reading of the frequency, in millihertz.
  read(reading) {
    this.#responder.read(reading);
    this.#checkpoint();
  }

  #checkpoint() {
    const { activation } = this.#responder;
    if (activation && this.#now() >= this.#checkpointAt) { // rule 12: after acting
      const began = this.#now();
      const age = began - activation.crossedAt;
      // A cut comes between the end of this write and the end of the next, which waits for a reading.
      const gap = Math.max(Math.ceil(this.#checkpointInterval(age) / READING_PERIOD), 1) * READING_PERIOD;
      this.#reports.checkpoint(activation.crossedAt, activation.checkpoint(this.#writeTook + gap / 2, this.#rating));
      this.#sync();
      this.#checkpointAt = began + this.#checkpointInterval(age);
    }
  }

  // The next checkpoint is due before the activation has grown by 1%. But a write blocks us, so writing gets a tenth of the time at most.
  #checkpointInterval(age) {
    return Math.min(Math.max(age / 100 - READING_PERIOD, 10 * this.#writeTook), MAX_CHECKPOINT_INTERVAL);
  }

  #sync() {
    const began = this.#now();
    this.#disk.sync();
    this.#writeTook = this.#now() - began;
  }

  // tick does whatever has come due. Call it every few tens of milliseconds.
  tick() {
    this.#responder.tick();
    if (this.#responder.sensor.silent(this.#now())) this.#checkpoint();
    if (this.#offerFell()) { // rule 8
      this.#ask({ news: true, offer: Math.floor(this.#responder.offer * (this.#open ? 0.8 : 1)) });
    } else if (this.#offerReturned() || this.#holdingEnded()) {
      this.#ask({ news: true });
    } else if (this.#open && this.#now() - this.#open.madeAt >= this.#requestLife) { // rules 4 and 1
      this.#sendNonce = true;
      this.#ask({ news: this.#open.news });
    } else if (!this.#open && this.#now() >= this.#checkInAt) {
      this.#ask();
    }
    this.#link.tick();
  }

  get #requestLife() { // rule 4
    return Math.max(Math.min(REQUEST_LIFE, this.#plans.lease / 4), 1250, Math.min(2 * this.#roundTrip, SLOW_REQUEST_LIFE));
  }

  #offerFell() { return this.#responder.offer < Math.min(this.#plans.curve.w, this.#said?.offer ?? 0); }
  #offerReturned() { return this.#said?.offer === 0 && this.#responder.offer > 0 && !this.#open; }
  #holdingEnded() { return this.#said?.holding.w > 0 && this.#responder.holding.w === 0; }

  #ask({ news = false, ackOnly = false, offer = this.#responder.offer } = {}) {
    const { state, unanswered, shallow, holding } = this.#responder;
    const { version, curve, left } = this.#plans;
    const { reports, part } = this.#reports.outgoing;
    const plain = !news && !ackOnly && reports.length === 0 && !part && left > 0; // rule 3
    this.#sequence++;
    const { calm, rest } = ackOnly ? {} : this.#calmOrRest(reports.length > 0 || part);
    const request = {
      boot: this.#disk.state.boot,
      sequence: this.#sequence,
      ackOnly,
      frozen: state !== 'idle',
      unanswered,
      ownRelease: true,
      shallow,
      offer, version, curve, left, holding, reports, part,
      nonce: this.#sendNonce || this.#requestLife > REQUEST_LIFE ? this.#nonce : undefined,
      calm, rest,
      horizon: this.#disk.state.horizon,
      telemetry: ackOnly ? undefined : { widened: this.#plans.widened, draw: -this.#battery.watts, delivered: this.#battery.watts },
    };
    while (!fits(request)) reports.pop();
    request.canDateAgain = this.#reports.canDateAgain(reports);

    this.#said = request;
    this.#open = { madeAt: this.#now(), state, news };
    this.#link.ask(request, { plain, rearming: this.#rearming !== undefined });
  }

  // calm ends at 49.85 Hz, which is sooner than rule 17 asks, so that one timer serves the release as well.
  #calmOrRest(reporting) {
    const { state, sensor: { band, watch } } = this.#responder;
    const longer = (length) => (Math.min(watch[length], LONGEST_SPELL) > Math.min(band[length], LONGEST_SPELL) ? watch : band);
    const [calmIn, restIn] = [longer('calmFor'), longer('restFor')];
    const awaitsRelease = state === 'running' || state === 'stopped';
    const calm = awaitsRelease ? undefined : this.#spell(calmIn.calmFor, calmIn);
    const saysMore = !calm || calmIn.trigger < restIn.trigger;
    return { calm, rest: saysMore && !reporting ? this.#spell(restIn.restFor, restIn) : undefined };
  }

  #spell(length, { trigger }) {
    const { sensor } = this.#responder;
    if (!sensor.working(this.#now()) || length < 5000) return undefined;
    const sincePlan = sensor.readAt - sensor.extraLag - this.#plans.takenAt;
    if (sensor.extraLag > 0 && sincePlan < 0) return undefined;
    return {
      seconds: Math.min(Math.floor((length - sensor.extraLag) / 1000), LONGEST_SPELL / 1000),
      sincePlan: Math.min(Math.max(sincePlan, 0), 3_600_000),
      ...(trigger === USUAL.trigger ? {} : { trigger }),
    };
  }

  #onRelease(crossedAt, account) { // rule 15
    this.#reports.file(crossedAt, account);
    this.#sync();
    this.#checkpointAt = 0;
    this.#rearming = {};
    this.#link.gateways.newRound();
    this.#ask({ news: true });
  }

  #onTheft() {
    this.#reports.forgetFix();
    this.#sendNonce = true;
    this.#ask({ news: true });
  }

  #onReply(reply, request, sentAt) {
    const stateChanged = this.#open.state !== this.#responder.state;
    this.#open = undefined;
    this.#roundTrip = this.#now() - sentAt;
    if (reply.restart !== undefined) { // rule 1
      this.#log(`the disk was old: going on from boot ${reply.restart}`);
      this.#countBoot(reply.restart);
      this.#ask({ news: true });
      return;
    }
    this.#sendNonce = false;

    if (!this.#responder.activation) this.#plans.widen(reply.widening);
    this.#responder.sensor.tune(this.#plans.band, reply.watch);

    const { grant } = reply;
    const taken = grant !== undefined && this.#plans.allows(grant) && this.#suitsResponse(grant, request);
    const firstSinceRelease = taken && this.#rearming !== undefined && this.#rearming.version === undefined;
    if (taken) this.#take(grant, sentAt);
    const moreReports = this.#settleReports(reply, request, sentAt);
    if (reply.horizon) this.#disk.state.horizon = Math.min(reply.horizon, this.#plans.longestLease); // rule 6
    this.#sync(); // rules 5 and 16: before the next request names the version, or carries a new date
    this.#noteRearmed(reply);

    const refused = grant !== undefined && !taken;
    if (taken && (reply.confirm || firstSinceRelease)) this.#ask({ ackOnly: true }); // rule 7
    else if (moreReports || (refused && stateChanged)) this.#ask({ news: true }); // rules 16 and 14
    else this.#checkInAt = this.#now() + (refused ? REFUSAL_DELAY : this.#checkInDelay(reply));
  }

  #suitsResponse({ curve }, { calm }) { // rule 14
    switch (this.#responder.state) {
      case 'unanswered': return curve.w > 0 || this.#plans.valid || this.#plans.fallback.curve.w === 0 || calm !== undefined;
      case 'running': return covers(this.#responder.following, curve);
      case 'stopped': return curve.w === 0;
      default: return true;
    }
  }

  #take(grant, sentAt) {
    if (!this.#plans.valid || !sameCurve(grant.curve, this.#plans.curve)) this.#log(`plan for ${grant.curve.w} W`);
    this.#plans.take(grant, sentAt);
    this.#responder.respond(); // the frequency may be at the new threshold already
    if (this.#rearming) this.#rearming.version ??= grant.version;
  }

  // settleReports says whether some reports should go at once. Those that the quota kept out should not.
  #settleReports(reply, request, sentAt) {
    const saved = request.reports.filter((report) => report.number <= reply.saved);
    for (const report of saved) this.#log(`report ${report.number} is saved: ${report.energy / 1000} J`);
    this.#reports.markSaved(saved);
    this.#reports.numberAbove(reply.lastReport ?? 0);
    if (request.part && reply.partSaved) this.#reports.markPartSaved(request.part);
    this.#reports.noteEpoch(reply.epochMark);
    const toldTime = this.#reports.hearTime(reply, sentAt);
    const allSaved = saved.length === request.reports.length && (!request.part || reply.partSaved);
    const datedAgain = toldTime && this.#reports.dateInPresentEra();
    return datedAgain || (toldTime && allSaved && this.#reports.unsaved.length > 0);
  }

  #noteRearmed({ recorded }) {
    if (this.#rearming?.version <= recorded && this.#reports.unsaved.length === 0) {
      this.#rearming = undefined;
      this.#log('re-armed');
    }
  }

  #checkInDelay({ next }) { // rules 7 and 9
    const halfLease = this.#plans.valid ? this.#plans.left / 2 : Infinity;
    return Math.max(Math.min(next, this.#link.gateways.longestSilence, halfLease), MIN_CHECK_IN_DELAY);
  }
}

module.exports = { Controller };
