// Numbers reports, dates them, and keeps them until they are saved: rule 16 of docs/protocol.md.
// A name that ends in "At" is on the device's own clock, in ms since the boot. A "time" is the cluster's.
const { REPORTS_PER_REQUEST } = require('./protocol');
const { NO_CURVE } = require('./wire');

const DRIFT = 1 / 2000;
const FIX_REACH = 2_000_000; // a fix dates only what is this near to it
const VAGUE_UNCERTAINTY = 500;
const VAGUE_REPLIES = 3; // how many more replies to wait for, if the first is vague
const MAX_RECEIPTS = 42; // saved reports are kept, in case it was a stolen node that said so
const MAX_UNSAVED = 200;
const MAX_MS = 2 ** 32;
const LATEST_BELIEVABLE = 2 ** 42;
const MAX_OTHERS = 5;
const POINTS_PER_REQUEST = 100; // of at most 8 bytes each

// Reports go out oldest first, and a theft puts the receipts back in front of them.
// So an unsaved report with this many before it has never been sent.
const MAYBE_SENT = MAX_RECEIPTS + REPORTS_PER_REQUEST;

const byNumber = (a, b) => a.number - b.number;
const same = (a, b) => a.nonce === b.nonce && a.number === b.number;

// shift moves a time, but never back past the first that can be sent.
const shift = (time, ms) => Math.max(time + ms, 1);

// A fix is { at, time, uncertainty, era }. dateBy gives the same for another moment, as far as the fix can tell.
function dateBy(fix, at) {
  return { at, time: shift(fix.time, at - fix.at), uncertainty: fix.uncertainty + Math.ceil(Math.abs(at - fix.at) * DRIFT), era: fix.era };
}

const earliest = (date) => shift(date.time, -date.uncertainty);
const latest = (date) => date.time + date.uncertainty;
const agree = (a, b) => a.era === b.era && earliest(a) <= latest(b) && earliest(b) <= latest(a);

// combine makes the best of two dates of one moment in one era.
function combine(a, b) {
  if (!agree(a, b)) return a.uncertainty < b.uncertainty ? a : b;
  const from = Math.max(earliest(a), earliest(b));
  const to = Math.min(latest(a), latest(b));
  return { ...b, time: Math.floor((from + to) / 2), uncertainty: Math.ceil((to - from) / 2) };
}

class Reports {
  #now;
  #nonce;
  #kept; // { number, unsaved, receipts, lastTheft, epochMark, checkpoint, passed }, on disk
  #passedAtBoot;
  #fix;
  #earlierFixes = []; // the best of each of the last few eras before that of #fix
  #crossedAt = new WeakMap(); // of each report that this boot has filed
  #replies = 0;
  #doubtDates = false; // a stolen node may have told the time by which the held reports were dated
  #held = new Map(); // from a report that awaits a better date to its crossedAt, if that was in this boot
  #previous; // { report, crossedAt } of this boot's last
  #savedPart; // the last that the cluster has saved

  constructor({ now, disk }, nonce) {
    this.#now = now;
    this.#nonce = nonce;
    disk.state.reports ??= { number: 0, unsaved: [], receipts: [], lastTheft: 0 };
    this.#kept = disk.state.reports;
    this.#passedAtBoot = this.#kept.passed;
    disk.beforeSync = () => { this.#kept.passed = this.#surelyPassed(now()); };

    if (this.#kept.checkpoint) this.#keep(this.#kept.checkpoint);
    for (const report of this.#kept.unsaved) {
      if (!report.crossing && !report.notAfter && !report.merged) this.#held.set(report, undefined);
    }
  }

  get unsaved() {
    return this.#kept.unsaved;
  }

  // ready are the unsaved reports before the first that is held back.
  get ready() {
    const firstHeld = this.unsaved.findIndex((report) => this.#held.has(report));
    return this.unsaved.slice(0, firstHeld < 0 ? undefined : firstHeld);
  }

  // outgoing is { reports, part } for the next request (rule 18). This device sends parts only after the release.
  get outgoing() {
    const reports = this.ready.slice(0, REPORTS_PER_REQUEST);
    const [first] = reports;
    if (!first || first.power.length <= POINTS_PER_REQUEST) return { reports };
    const saved = this.#savedPart;
    const skipped = saved && same(saved, first) ? saved.skipped + saved.power.length : 0;
    const rest = { ...first, skipped, power: first.power.slice(skipped, skipped + POINTS_PER_REQUEST) };
    return skipped + rest.power.length === first.power.length ? { reports: [rest] } : { reports: [], part: { ...rest, isPart: true } };
  }

  markPartSaved(part) {
    this.#savedPart = part;
  }

  // checkpoint keeps the account of a running activation, for the next boot to file if the power fails.
  checkpoint(crossedAt, account) {
    this.#kept.checkpoint = this.#draft(crossedAt, account);
  }

  file(crossedAt, account) {
    const report = this.#draft(crossedAt, account);
    if (!this.#canDate(crossedAt) || this.#vague) this.#held.set(report, crossedAt);
    this.#keep(report);
    this.#crossedAt.set(report, crossedAt);
    this.#previous = { report, crossedAt };
  }

  #keep(report) {
    this.unsaved.push(report);
    this.numberAbove(report.number);
    delete this.#kept.checkpoint;
    while (this.unsaved.length > MAX_UNSAVED) this.#mergeSmallest();
  }

  // mergeSmallest makes one report of the two with the least energy, among those never sent.
  #mergeSmallest() {
    const byEnergy = this.unsaved.slice(MAYBE_SENT).sort((a, b) => a.energy - b.energy);
    const [earlier, later] = byEnergy.slice(0, 2).sort(byNumber);
    this.unsaved[this.unsaved.indexOf(earlier)] = merge(earlier, later);
    this.unsaved.splice(this.unsaved.indexOf(later), 1);
    this.#held.delete(earlier);
    this.#held.delete(later);
  }

  numberAbove(number) {
    this.#kept.number = Math.max(this.#kept.number, number);
  }

  #draft(crossedAt, account) {
    const report = { nonce: this.#nonce, number: this.#kept.number + 1, ...account };
    for (const fix of this.#earlierFixes) {
      if (Math.abs(crossedAt - fix.at) <= FIX_REACH) addDate(report, dateBy(fix, crossedAt));
    }
    if (this.#fix) addDate(report, dateBy(this.#fix, crossedAt));
    else report.notBefore = this.#surelyPassed(crossedAt);

    const previous = this.#previous;
    if (previous?.report.number === report.number - 1 && crossedAt - previous.crossedAt <= MAX_MS) {
      const newEra = previous.report.crossing?.era !== report.crossing?.era;
      if (newEra || !this.#canDate(crossedAt)) report.gap = crossedAt - previous.crossedAt;
    }
    return report;
  }

  #canDate(at) {
    return this.#fix !== undefined && Math.abs(at - this.#fix.at) <= FIX_REACH;
  }

  get #vague() {
    return this.#fix?.uncertainty > VAGUE_UNCERTAINTY && this.#replies <= VAGUE_REPLIES;
  }

  #surelyPassed(at) {
    if (this.#fix) return { era: this.#fix.era, time: earliest(dateBy(this.#fix, at)) };
    const before = this.#passedAtBoot;
    return before && { era: before.era, time: before.time + at - Math.ceil(at * DRIFT) };
  }

  // hearTime takes a reply's time, and dates the reports that were waiting for it. It says whether there was a time to take.
  hearTime({ time, era }, sentAt) {
    this.#replies++;
    const believable = time !== 0 && time <= LATEST_BELIEVABLE;
    if (believable) {
      const halfTrip = Math.ceil((this.#now() - sentAt) / 2);
      const fix = { at: sentAt + halfTrip, time, uncertainty: halfTrip + 1, era };
      const old = this.#fix && dateBy(this.#fix, fix.at);
      if (old && old.era !== era) this.#earlierFixes = [...this.#earlierFixes, this.#fix].slice(-MAX_OTHERS);
      if (!old || !agree(old, fix) || fix.uncertainty <= old.uncertainty) this.#fix = fix;
      for (const [report, crossedAt] of this.#held) {
        if (this.#doubtDates && crossedAt !== undefined) dropContradicted(report, dateBy(fix, crossedAt));
        redate(report, crossedAt, fix);
      }
    }
    if (this.#fix && !this.#vague) {
      this.#held.clear();
      this.#doubtDates = false;
    }
    return believable;
  }

  // canDateAgain says whether there are reports, and a reply could give each another date.
  canDateAgain(reports) {
    return reports.length > 0 && reports.every((report) => report.crossing && this.#crossedAt.has(report));
  }

  // dateInPresentEra adds a date to each unsaved report of this boot that has none in the newest era, and says whether there was any.
  dateInPresentEra() {
    const behind = this.unsaved.filter((report) => this.canDateAgain([report]) && report.crossing.era !== this.#fix.era);
    for (const report of behind) addDate(report, dateBy(this.#fix, this.#crossedAt.get(report)));
    return behind.length > 0;
  }

  // forgetFix is for when a stolen node may have told the time. This boot's reports then wait for a true one.
  forgetFix() {
    for (const report of this.unsaved) {
      if (this.canDateAgain([report])) this.#held.set(report, this.#crossedAt.get(report));
    }
    this.#doubtDates = true;
    this.#fix = undefined;
    this.#earlierFixes = [];
    this.#replies = 0;
  }

  // markSaved takes those of a request's reports that the reply's `saved` covers.
  markSaved(sent) {
    const reports = this.unsaved.filter((report) => sent.some((copy) => same(copy, report)));
    this.#kept.unsaved = this.unsaved.filter((report) => !reports.includes(report));
    this.#kept.receipts = [...this.#kept.receipts, ...reports].sort(byNumber).slice(-MAX_RECEIPTS);
  }

  // noteDirectory counts the saved reports as unsaved again, once for each theft.
  noteDirectory({ lastTheft }) {
    if (lastTheft <= this.#kept.lastTheft) return;
    this.#kept.lastTheft = lastTheft;
    this.#resendReceipts();
  }

  // noteEpoch does the same whenever a reply's epoch mark changes: the cluster may have lost them.
  noteEpoch(mark = 0) {
    if (mark === (this.#kept.epochMark ?? 0)) return;
    this.#kept.epochMark = mark;
    this.#resendReceipts();
  }

  #resendReceipts() {
    this.#savedPart = undefined;
    this.#kept.unsaved = [...this.#kept.receipts, ...this.unsaved].sort(byNumber);
    this.#kept.receipts = [];
  }
}

function merge(earlier, later) {
  const { nonce, number, crossing } = earlier;
  return {
    nonce,
    number,
    notBefore: crossing ? { era: crossing.era, time: earliest(crossing) } : earlier.notBefore,
    merged: (earlier.merged ?? 1) + (later.merged ?? 1),
    duration: Math.min(earlier.duration + later.duration, MAX_MS),
    energy: earlier.energy + later.energy,
    depth: 0, version: 0, curve: NO_CURVE, baseline: 0, toFull: 0, power: [],
  };
}

// addDate makes a date the report's crossing. The one that it had is combined with that, or if of another era joins the others.
function addDate(report, date) {
  const old = report.crossing;
  if (old && old.era !== date.era) report.others = [...(report.others ?? []), old].slice(-MAX_OTHERS);
  report.crossing = old?.era === date.era ? combine(old, date) : date;
}

// dropContradicted drops all of a report's dates if a true one rules out any, in whatever era.
function dropContradicted(report, date) {
  if (!report.crossing || [report.crossing, ...report.others ?? []].every((old) => agree({ ...old, era: date.era }, date))) return;
  delete report.crossing;
  delete report.others;
}

function redate(report, crossedAt, fix) {
  if (crossedAt === undefined) { // it ended before this boot began
    const time = shift(latest(dateBy(fix, 0)), -report.duration);
    const known = report.notAfter?.era === fix.era ? report.notAfter.time : Infinity;
    report.notAfter = { era: fix.era, time: Math.min(time, known) };
  } else {
    addDate(report, dateBy(fix, crossedAt));
  }
}

module.exports = { Reports };
