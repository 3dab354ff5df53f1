// The plan that the device holds, its fallback, and the envelope around both: rules 5 and 6 of docs/protocol.md.
const { RISE } = require('./band');
const { Manner, USUAL, releaseOf, rulesOf, threshold } = require('./curves');
const { openWidening } = require('./protocol');
const { NO_CURVE } = require('./wire');

const RESTORE_WINDOW = 45_000;
const RETURN_WINDOW = 75_000;

const toMs = (seconds) => Math.round(seconds * 1000);

class Plans {
  takenAt = 0; // when the plan was taken, or else the boot
  tookPlan = false; // in this boot
  widened = 0; // when the widening in force was issued

  #now;
  #credential;
  #disk;
  #widening;
  #kept; // { version, lease, sustain } of the newest plan, on disk
  #versionAtBoot;
  // The curve and the lease's end are in memory alone, so a reboot voids them.
  #curve = NO_CURVE;
  #restore;
  #expires = 0;

  constructor({ now, credential, disk }) {
    this.#now = now;
    this.#credential = credential;
    this.#disk = disk;
    this.widen(disk.state.widening); // checked again, since the credential may be another authority's
    disk.state.plan ??= { version: 0, lease: toMs(credential.lease_s), sustain: toMs(credential.sustain_s) };
    this.#kept = disk.state.plan;
    this.#versionAtBoot = this.#kept.version;
  }

  get version() { return this.#kept.version; }
  get lease() { return this.#kept.lease; }
  get slowRestore() { return this.#limits.slowRestore; }
  get band() { return Math.max(this.#limits.trigger, USUAL.trigger); }

  get longestLease() { return toMs(this.#credential.envelope.lease_s); }
  get sustain() { return this.#kept.sustain; }
  get left() { return Math.max(this.#expires - this.#now(), 0); }
  get valid() { return this.left > 0; }
  get curve() { return this.valid ? this.#curve : NO_CURVE; }

  // limits are those of the envelope that a widening can change.
  get #limits() {
    const { envelope } = this.#credential;
    const { trigger = 0, leastSustain = Infinity, hold = 0, timed = 0, slowRestore = false } = this.#widening ?? {};
    return {
      trigger: Math.max(envelope.trigger_mhz, trigger),
      leastSustain: Math.min(toMs(envelope.least_sustain_s), leastSustain),
      hold: Math.max(toMs(envelope.hold_s), hold),
      timed: Math.max(toMs(envelope.timed_s ?? 0), timed),
      slowRestore: Boolean(envelope.slow_restore) || slowRestore,
    };
  }

  // widen takes a warrant, in hex, if the authority signed it after the last. Sync the disk before naming it.
  widen(warrant) {
    let widening;
    try {
      widening = warrant && openWidening(this.#credential.authority, warrant);
    } catch {
      return;
    }
    if (!(widening?.issued > this.widened)) return;
    this.#widening = widening;
    this.widened = widening.issued;
    this.#disk.state.widening = warrant;
  }

  // terms are what a response would follow if it began now (rule 12).
  get terms() {
    if (!this.valid) return this.fallback;
    return { version: this.version, curve: this.#curve, trigger: threshold(this.#curve), sustain: this.sustain, restore: this.#restore };
  }

  get fallback() {
    const { fallback, envelope } = this.#credential;
    const { trigger, leastSustain, hold } = this.#limits;
    const w = Math.min(fallback.w, envelope.fallback_w);
    const form = fallback.shape === 'line' ? { line: true } : { level: fallback.level ?? 0 };
    return {
      version: 0,
      curve: w > 0 ? { w, ...form } : NO_CURVE,
      trigger: Math.min(threshold(form), trigger),
      sustain: Math.min(Math.max(this.sustain, leastSustain), hold - RESTORE_WINDOW),
    };
  }

  // allows says whether a grant is new, and inside the envelope.
  allows({ version, curve, lease, sustain }) {
    const { rating_w: rating, envelope } = this.#credential;
    const { trigger, leastSustain, hold, timed } = this.#limits;
    const microsecondsSinceBoot = this.#now() * 1000;
    return version > this.version
      && version <= this.#versionAtBoot + envelope.version_jump + microsecondsSinceBoot
      && curve.w <= rating
      && (curve.w === 0 || threshold(curve) <= trigger)
      && releaseOf(curve) <= this.band + RISE
      && (rulesOf(curve).manner !== Manner.TIMED || sustain <= timed)
      && lease <= this.longestLease
      && sustain >= leastSustain
      && sustain <= hold - RESTORE_WINDOW;
  }

  /**
   * returnWindow is the time between the device's own moments (rule 13).
   * @param {number} sustain
   */
  returnWindow(sustain) {
    return sustain + RETURN_WINDOW > this.#limits.hold ? RESTORE_WINDOW : RETURN_WINDOW;
  }

  // take needs the time at which the request was first sent. Sync the disk before naming the new version.
  take({ version, curve, lease, sustain, restore }, sentAt) {
    Object.assign(this.#kept, { version, lease, sustain });
    this.#curve = curve;
    this.#restore = restore;
    this.#expires = sentAt + lease - Math.ceil(lease / 2000);
    this.takenAt = this.#now();
    this.tookPlan = true;
  }
}

module.exports = { Plans, RESTORE_WINDOW, RETURN_WINDOW };
