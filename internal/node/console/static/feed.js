// A Feed asks one question again and again, and knows how old its answer is.
import { session } from "./api.js";
import { corner, el, fill } from "./dom.js";
import { duration } from "./format.js";

// An answer is old once it is this many seconds overdue.
const GRACE = 3;

export class Feed {
  value;
  error;
  #asked;
  #seconds;
  #wake;

  // ask gets the last value. The feed runs until signal, if any, aborts.
  constructor(ask, seconds, signal) {
    this.#seconds = seconds;
    this.#run(ask, signal);
  }

  // age counts from the asking, and by both clocks: only the wall clock runs
  // while a laptop sleeps, and only the other cannot be set back.
  get age() {
    if (!this.#asked) return Infinity;
    return Math.max(Date.now() - this.#asked.wall, performance.now() - this.#asked.steady) / 1000;
  }

  get old() {
    return this.age > this.#seconds + GRACE;
  }

  refresh() {
    this.#wake?.();
  }

  async #run(ask, signal) {
    while (!signal?.aborted) {
      const asked = { wall: Date.now(), steady: performance.now() };
      const due = new Promise((wake) => setTimeout((this.#wake = wake), 1000 * this.#seconds));
      try {
        [this.value, this.error, this.#asked] = [await ask(this.value), undefined, asked];
      } catch (error) {
        if (error.status === 401) session.end(`You were signed out: ${error.message}`);
        this.error = error;
      }
      dispatchEvent(new Event("news"));
      await due;
    }
  }
}

// date marks a panel whose feed has fallen behind, and says so in its corner.
export function date(panel, feed, aside = "") {
  const old = feed.old && feed.value !== undefined;
  panel.classList.toggle("old", old);
  fill(corner(panel), old ? el("span.stale", `as of ${duration(feed.age)} ago`) : aside);
}

// show fills node with what draw makes of the feed's value, or says why it has none.
export function show(node, feed, draw) {
  if (feed.value !== undefined) fill(node, draw(feed.value));
  else fill(node, feed.error ? el("p.stale", `Not known. ${feed.error.message}`) : el("p.quiet", "Asking…"));
}
