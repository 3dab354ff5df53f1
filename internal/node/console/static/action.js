// A button that does one thing at a time, and says if that failed.
import { el } from "./dom.js";

// deeds are those that are under way, and those that ended after their buttons had gone, until they are dismissed.
const deeds = new Set();

// action makes a button whose failures are written in the node outcome.
export function action(label, outcome, run, attributes = {}) {
  const button = el("button", { ...attributes, onclick: press }, label);

  async function press() {
    if (button.ariaBusy) return;
    button.ariaBusy = "true";
    outcome.textContent = "";
    const deed = { label, outcome, result: undefined };
    deeds.add(deed);
    try {
      await run();
      deed.result = "That is done.";
    } catch (error) {
      outcome.textContent = deed.result = error.message;
    }
    if (outcome.isConnected) deeds.delete(deed);
    button.ariaBusy = null;
  }
  return button;
}

// leftBehind tells of the deeds whose dialog or page was left before they ended. Leaving calls nothing back.
export const leftBehind = () => [...deeds].filter((deed) => !deed.outcome.isConnected).map(({ label, result }) => (result
  ? el("p", `“${label}”: ${result} `, el("button", { onclick: dismiss }, "Dismiss"))
  : el("p", `“${label}” is still under way, and may yet take effect.`)));

function dismiss() {
  for (const deed of deeds) if (deed.result) deeds.delete(deed);
  dispatchEvent(new Event("news"));
}
