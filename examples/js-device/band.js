// Follows filtered readings in one band: rules 11 and 17, and "The band", in docs/protocol.md.
const NEAR = 20; // millihertz above the trigger, as is the next
const RISE = 50;
const RELEASE_DELAY = 1000;

class Band {
  calmFor = 0; // for how long the readings have been above the release
  restFor = 0;
  inDip = false; // a crossing has been seen, and not yet its release
  sawCalm = false; // the readings have been unbroken since a second of calm

  #calmSince;
  #restSince;

  constructor(trigger) {
    this.trigger = trigger;
    this.release = trigger + RISE;
  }

  // add takes no frequency while the filter is filling, as after a break in the readings.
  add(at, frequency) {
    this.#calmSince = frequency > this.release ? this.#calmSince ?? at : undefined;
    this.#restSince = frequency >= this.trigger + NEAR ? this.#restSince ?? at : undefined;
    this.calmFor = at - (this.#calmSince ?? at);
    this.restFor = at - (this.#restSince ?? at);
    this.inDip = frequency < this.trigger || (this.inDip && !this.released);
    this.sawCalm = frequency !== undefined && (this.sawCalm || this.released);
  }

  get released() { return this.calmFor >= RELEASE_DELAY; }
}

module.exports = { Band, RELEASE_DELAY, RISE };
