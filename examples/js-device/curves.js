// What a curve asks for: "Curves" and "Other products" in docs/protocol.md. All frequencies are in millihertz.
const Manner = { FOLLOW: 0, EASE: 1, LATCH: 2, TIMED: 3 };
const USUAL = Object.freeze({ trigger: 49_800, span: 300, rise: 50, manner: Manner.FOLLOW });
const LEVELS = 30;

/** @typedef {{ w?: number, line?: boolean, level?: number, rules?: { trigger: number, span: number, rise: number, manner: number } }} Curve */

/** @param {Curve} curve */
const rulesOf = (curve) => curve.rules ?? USUAL;

/** @param {Curve} curve */
const releaseOf = (curve) => rulesOf(curve).trigger + rulesOf(curve).rise;

/** @param {Curve} curve */
function threshold(curve) {
  const { trigger, span } = rulesOf(curve);
  return trigger - Math.max(Math.ceil((span * (curve.level ?? 0)) / LEVELS), 1);
}

// owed is what a curve asks for, once its threshold has been reached.
function owed(curve, frequency) {
  const { trigger, span } = rulesOf(curve);
  return curve.line ? Math.round(curve.w * Math.min(Math.max((trigger - frequency) / span, 0), 1)) : curve.w;
}

const sameRules = (a, b) => Object.keys(USUAL).every((key) => rulesOf(a)[key] === rulesOf(b)[key]);
const sameCurve = (a, b) => a.w === b.w && a.line === b.line && a.level === b.level && sameRules(a, b);

// covers says whether curve a owes at least as much as b at every frequency, in the sense of rule 14.
function covers(a, b) {
  if (b.w === 0) return true;
  if (a.w < b.w) return false;
  if (a.level === 0) return sameRules(a, b) || rulesOf(a).manner === Manner.TIMED;
  return sameRules(a, b) && a.line === b.line && (a.line || a.level <= b.level);
}

module.exports = { Manner, USUAL, covers, owed, releaseOf, rulesOf, sameCurve, threshold };
