// The API's messages are written for the command line, and in UTC. This puts them in the console's terms.
import { dateTime } from "./time.js";

// A flag that stands alone means nothing here. One in a whole command is advice that can be followed, and stays.
/** @type {[RegExp, string][]} */
const FLAGS = [
  [/with --accept-gap REASON/g, "with a reason"],
  [/start again from prearm contract show, or give --overwrite/g, "go back, and open the form again"],
  [/(?:use|go on with|settle it with) --authority/g, "have the holder of the authority do it, on the command line"],
];

const UTC_TIME = /\b\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(?:\.\d+)?Z/g;

/** @param {string} message */
export function reworded(message) {
  const plain = FLAGS.reduce((text, [flag, words]) => text.replace(flag, words), message);
  // What is in quotes is somebody's own text.
  return plain.split(/("[^"]*")/).map((part, i) => (i % 2 ? part : part.replace(UTC_TIME, (time) => (Date.parse(time) ? dateTime(time) : time)))).join("");
}
