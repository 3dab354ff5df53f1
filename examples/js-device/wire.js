// The types of docs/protocol.md, "Bodies".
// A curve is { w, level } for a step, and { w, line: true } for the line.
// That of another product also has rules: { trigger, span, rise, manner }.

const NO_CURVE = Object.freeze({ w: 0 });
const LINE = 31;
const OWN_RULES = 32;
const MAX_MILLIHERTZ = 65_535;
const LAST_MANNER = 3;
const MAX_WATTS = 1_000_000;

// Writing. Each function returns a list of bytes, perhaps nested, for join to flatten.

const join = (...parts) => Buffer.concat(parts.flat(Infinity).map((part) => (typeof part === 'number' ? Buffer.of(part) : part)));

// uint uses arithmetic, since JavaScript shifts only 32 bits.
const uint = (n) => (n < 128 ? [n] : [(n % 128) + 128, ...uint(Math.floor(n / 128))]);
const int = (n) => uint(n < 0 ? -2 * n - 1 : 2 * n);

function curve({ w, line, level, rules }) {
  if (!w) return uint(0);
  const form = line ? LINE : level;
  return (rules ? [w, form + OWN_RULES, rules.trigger, rules.span, rules.rise, rules.manner] : [w, form]).map(uint);
}

// flags sets bit 0 if its first argument is true, bit 1 if its second is, and so on.
const flags = (...bits) => uint(bits.reduce((sum, bit, i) => (bit ? sum | (1 << i) : sum), 0));

function option(tag, ...parts) {
  const value = join(parts);
  return [uint(tag), uint(value.length), value];
}

// A Reader throws if its bytes run out, or a value is beyond its limit.
class Reader {
  #left;

  constructor(bytes) {
    this.#left = bytes;
  }

  bytes(count) {
    if (count > this.#left.length) throw new Error('the message is cut short');
    const taken = this.#left.subarray(0, count);
    this.#left = this.#left.subarray(count);
    return taken;
  }

  uint(limit = Number.MAX_SAFE_INTEGER) {
    let value = 0;
    for (let shift = 0; shift < 56; shift += 7) {
      const [byte] = this.bytes(1);
      value += (byte % 128) * 2 ** shift;
      if (value > limit) break;
      if (byte < 128) return value;
    }
    throw new Error(`a number is above its limit of ${limit}`);
  }

  ms() { return this.uint(2 ** 32); }
  time() { return this.uint(2 ** 43); }
  millihertz() { return this.uint(MAX_MILLIHERTZ); }
  string() { return this.bytes(this.uint()).toString(); }
  rest() { return this.bytes(this.#left.length); }

  flags() { return this.uint(2 ** 14 - 1); }

  curve() {
    const w = this.uint(MAX_WATTS);
    if (w === 0) return NO_CURVE;
    const form = this.uint(LINE + OWN_RULES);
    const level = form % OWN_RULES;
    const shape = level === LINE ? { w, line: true } : { w, level };
    if (form < OWN_RULES) return shape;
    return { ...shape, rules: { trigger: this.millihertz(), span: this.millihertz(), rise: this.millihertz(), manner: this.uint(LAST_MANNER) } };
  }

  // options returns a Reader of each value, by its tag.
  options() {
    const values = new Map();
    let previous = 0;
    for (let tag = this.uint(255); tag !== 0; tag = this.uint(255)) {
      if (tag <= previous) throw new Error('the options are out of order');
      values.set(tag, new Reader(this.bytes(this.uint())));
      previous = tag;
    }
    return values;
  }

  end() {
    if (this.#left.length > 0) throw new Error('the message has trailing bytes');
  }
}

module.exports = { NO_CURVE, Reader, curve, flags, int, join, option, uint };
