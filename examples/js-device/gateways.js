// Which gateway each message goes to, and how long to wait for its answer:
// rules 3 and 9 of docs/protocol.md, and "The directory".
// A gateway is { number, udp, https }. The credential's have no number.
const { randomInt } = require('node:crypto');

const GATEWAY_COUNT = 5;
const SENDS_BEFORE_WIDENING = 10;
const DEFAULT_RESEND_WAIT = 1000;
const MIN_RESEND_WAIT = 100;
const MAX_RESEND_WAIT = 7000;
const OUTAGE_INTERVAL = 1600;
const MIN_RENEWAL_WAIT = 1000;
const STEADY_RESENDS = 3;
const STORM_JITTER = 250;

function fromRandomStart(list) {
  const start = list.length > 0 ? randomInt(list.length) : 0;
  return [...list.slice(start), ...list.slice(0, start)];
}

class Gateways {
  #now;
  #silence;
  #nodes; // all that we may send to
  #gateways = []; // the five of them that we use
  #home; // where requests start
  #last; // the gateway that answered last
  #lastSince;
  #resend = DEFAULT_RESEND_WAIT;

  // A round is all the sends since the last reply, whichever requests they were for.
  #sends = 0;
  #turns = []; // the gateways that come next
  #straying = false; // rule 9 began this round away from home

  constructor(now, credential, directory) {
    this.#now = now;
    this.#silence = credential.envelope.silence_s * 1000;
    this.useNodes(directory?.nodes ?? credential.gateways.map((udp, i) => ({ udp, https: credential.https?.[i] })));
  }

  // useNodes replaces the list of nodes, and keeps those of our gateways that are still on it.
  useNodes(nodes) {
    this.#nodes = nodes;
    this.#choose(this.#gateways.map((gateway) => this.listed(gateway)));
  }

  // useNumbers takes the gateways that a reply names, and prefers the first.
  useNumbers(numbers) {
    this.#choose(numbers.map((number) => this.#nodes.find((node) => node.number === number)));
    [this.#home] = this.#gateways;
  }

  #choose(wanted) {
    const candidates = new Set([...wanted.filter(Boolean), ...fromRandomStart(this.#nodes)]);
    this.#gateways = [...candidates].slice(0, GATEWAY_COUNT);
    this.#turns = [];
    this.#home = this.#gateways.find((gateway) => gateway.udp === this.#home?.udp) ?? this.#gateways[0];
    this.#noteLast((this.#last && this.listed(this.#last)) ?? this.#home);
  }

  // listed returns the node that is now at a gateway's address, if there is one.
  listed(gateway) {
    return this.#nodes.find((node) => node.udp === gateway.udp);
  }

  #noteLast(gateway) {
    if (gateway.udp !== this.#last?.udp) this.#lastSince = this.#now();
    this.#last = gateway;
  }

  // answered notes a good reply, and the resend time that it gave.
  answered(gateway, resend = this.#resend) {
    const node = this.listed(gateway);
    if (node) {
      this.#noteLast(node);
      this.#home = node;
      if (!this.#gateways.includes(node)) this.#choose([node, ...this.#gateways]);
    }
    this.#resend = Math.min(Math.max(resend, MIN_RESEND_WAIT), MAX_RESEND_WAIT);
    this.newRound();
  }

  forgetResend() {
    this.#resend = DEFAULT_RESEND_WAIT;
  }

  newRound() {
    this.#sends = 0;
    this.#turns = [];
  }

  // longestSilence is halved while one gateway has had us to itself, to try the others sooner (rule 9).
  get longestSilence() {
    return this.#now() - this.#lastSince >= this.#silence ? this.#silence / 2 : this.#silence;
  }

  // next returns where to send now, and how long to wait before the send after that.
  next({ plain, rearming }) {
    const gateway = this.#sends === 0 ? this.#firstGateway(plain) : this.#resendGateway(rearming);
    const wait = this.#wait(plain, rearming);
    this.#sends++;
    return { gateway, wait };
  }

  #firstGateway(plain) {
    const stayedTooLong = this.#now() - this.#lastSince >= (plain ? this.#silence : 2 * this.#silence);
    if (stayedTooLong) this.#home = this.#last;
    const [other] = this.#others();
    this.#straying = stayedTooLong && other !== undefined;
    return this.#straying ? other : this.#home;
  }

  #resendGateway(rearming) {
    if (this.#straying && this.#sends === 1) return this.#home;
    if (rearming && (this.#sends === 2 || this.#sends === 4)) return this.#home;
    if (this.#turns.length === 0 || this.#sends === SENDS_BEFORE_WIDENING) this.#turns = [...this.#others(), this.#home];
    return this.#turns.shift();
  }

  #others() {
    const choice = this.#sends >= SENDS_BEFORE_WIDENING ? this.#nodes : this.#gateways;
    return fromRandomStart(choice.filter((gateway) => gateway !== this.#home));
  }

  #limit(rearming) {
    const slowings = rearming ? Math.max(this.#sends - STEADY_RESENDS, 0) : this.#sends;
    return Math.min(this.#resend * (4 / 3) ** slowings, Math.max(4 * this.#resend, OUTAGE_INTERVAL), MAX_RESEND_WAIT);
  }

  #wait(plain, rearming) {
    const first = this.#sends === 0;
    const limit = this.#limit(rearming);
    const jitter = rearming ? Math.min(limit / 4, STORM_JITTER) : limit / 4;
    const wait = first ? limit : limit - Math.random() * jitter;
    if (first && this.#straying) return Math.max(Math.min(wait, this.#silence / 4), MIN_RENEWAL_WAIT);
    return plain ? Math.max(wait, MIN_RENEWAL_WAIT) : wait;
  }
}

module.exports = { Gateways };
