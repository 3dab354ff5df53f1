// Times are shown in the market's time zone, whatever the browser's is. Statements are in UTC.

/** @typedef {number | string} Time milliseconds since 1970, or a time as the API writes it */

const DAY = 86400;

/** @param {string} timeZone */
const formats = (timeZone) => ({
  timeZone,
  // Swedes write dates as ISO 8601 does.
  whole: new Intl.DateTimeFormat("sv-SE", { timeZone, dateStyle: "short", timeStyle: "medium" }),
  day: new Intl.DateTimeFormat("en-GB", { timeZone, day: "numeric", month: "short" }),
  named: new Intl.DateTimeFormat("en-GB", { timeZone, timeZoneName: "short" }),
});

let market = formats("UTC");

/** @param {string} name */
export function useZone(name) {
  try {
    if (name !== market.timeZone) market = formats(name);
  } catch {
    // This browser does not know the zone. Every time says which one it is in.
  }
}

export const zone = () => market.timeZone;
/** @param {Time} t */
export const zoneName = (t) => market.named.formatToParts(new Date(t)).at(-1).value;
/** @param {Time} t */
const local = (t) => market.whole.format(new Date(t));
/** @param {Time} t */
export const timeOfDay = (t) => local(t).slice(11);
/** @param {Time} t */
export const dayOf = (t) => market.day.format(new Date(t));
// These two name the zone, since an hour comes twice when the clocks go back.
/** @param {Time} t */
export const dateTime = (t) => `${local(t)} ${zoneName(t)}`;
/** @param {Time} t */
export const minute = (t) => `${local(t).slice(0, 16)} ${zoneName(t)}`;

/** How many seconds the market's clocks are ahead of UTC. @param {number} s seconds since 1970 */
export const ahead = (s) => Date.parse(`${local(1000 * s).replace(" ", "T")}Z`) / 1000 - Math.floor(s);

/** The value of an input for a date and a time, which has no zone. @param {number} s */
export const toInput = (s) => local(1000 * s).slice(0, 16).replace(" ", "T");

/** The first moment at which the market's clocks show an input's value, in seconds since 1970. @param {string} text */
export function fromInput(text) {
  const shown = Date.parse(`${text}Z`) / 1000;
  if (Number.isNaN(shown)) throw new Error("Give a whole date and time.");
  const moment = [-DAY, DAY].map((near) => shown - ahead(shown + near)).find((s) => s + ahead(s) === shown);
  if (moment === undefined) throw new Error(`The clocks of ${zone()} skip ${text.replace("T", " ")}.`);
  return moment;
}
