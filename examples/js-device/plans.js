// The plan that the device holds, its fallback, and the envelope around both: rules 5 and 6 of docs/protocol.md.
const { NO_CURVE } = require('./wire');

const RESTORE_WINDOW = 45_000;
const RETURN_WINDOW = 75_000;

// threshold is in millihertz, as are all frequencies.
/** @param {{w?: number, line?: boolean, level?: number}} curve */
const threshold = ({ line, level }) => (line || level === 0 ? 49_799 : 49_800 - 10 * level);
const sameCurve = (a, b) => a.w === b.w && a.line === b.line && a.level === b.level;

/** Whether curve a owes at least as much as b at every frequency, in the sense of rule 14. */
const covers = (a, b) => b.w === 0 || (a.w >= b.w && ((!a.line && a.level === 0) || (a.line === b.line && (a.line || a.level <= b.level))));
const toMs = (seconds) => Math.round(seconds * 1000);

class Plans {
  takenAt = 0; // when the plan was taken, or else the boot

  #now;
  #credential;
  #kept; // { version, lease, sustain } of the newest plan, on disk
  #versionAtBoot;
  // The curve and the lease's end are in memory alone, so a reboot voids them.
  #curve = NO_CURVE;
  #restore;
  #expires = 0;

  constructor({ now, credential, disk }) {
    this.#now = now;
    this.#credential = credential;
    disk.state.plan ??= { version: 0, lease: toMs(credential.lease_s), sustain: toMs(credential.sustain_s) };
    this.#kept = disk.state.plan;
    this.#versionAtBoot = this.#kept.version;
  }

  get version() { return this.#kept.version; }
  get lease() { return this.#kept.lease; }
  get slowRestore() { return Boolean(this.#credential.envelope.slow_restore); }

  get longestLease() { return toMs(this.#credential.envelope.lease_s); }
  get sustain() { return this.#kept.sustain; }
  get left() { return Math.max(this.#expires - this.#now(), 0); }
  get valid() { return this.left > 0; }
  get curve() { return this.valid ? this.#curve : NO_CURVE; }

  // terms are what a response would follow if it began now (rule 12).
  get terms() {
    if (!this.valid) return this.fallback;
    return { version: this.version, curve: this.#curve, trigger: threshold(this.#curve), sustain: this.sustain, restore: this.#restore };
  }

  get fallback() {
    const { fallback, envelope } = this.#credential;
    const w = Math.min(fallback.w, envelope.fallback_w);
    const form = fallback.shape === 'line' ? { line: true } : { level: fallback.level ?? 0 };
    return {
      version: 0,
      curve: w > 0 ? { w, ...form } : NO_CURVE,
      trigger: Math.min(threshold(form), envelope.trigger_mhz),
      sustain: Math.min(Math.max(this.sustain, toMs(envelope.least_sustain_s)), toMs(envelope.hold_s) - RESTORE_WINDOW),
    };
  }

  // allows says whether a grant is new, and inside the envelope.
  allows({ version, curve, lease, sustain }) {
    const { rating_w: rating, envelope } = this.#credential;
    const microsecondsSinceBoot = this.#now() * 1000;
    return version > this.version
      && version <= this.#versionAtBoot + envelope.version_jump + microsecondsSinceBoot
      && curve.w <= rating
      && (curve.w === 0 || threshold(curve) <= envelope.trigger_mhz)
      && lease <= this.longestLease
      && sustain >= toMs(envelope.least_sustain_s)
      && sustain <= toMs(envelope.hold_s) - RESTORE_WINDOW;
  }

  /**
   * returnWindow is the time between the device's own moments (rule 13).
   * @param {number} sustain
   */
  returnWindow(sustain) {
    return sustain + RETURN_WINDOW > toMs(this.#credential.envelope.hold_s) ? RESTORE_WINDOW : RETURN_WINDOW;
  }

  // take needs the time at which the request was first sent. Sync the disk before naming the new version.
  take({ version, curve, lease, sustain, restore }, sentAt) {
    Object.assign(this.#kept, { version, lease, sustain });
    this.#curve = curve;
    this.#restore = restore;
    this.#expires = sentAt + lease - Math.ceil(lease / 2000);
    this.takenAt = this.#now();
  }
}

module.exports = { Plans, RESTORE_WINDOW, RETURN_WINDOW, covers, sameCurve, threshold };
