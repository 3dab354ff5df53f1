// A button that does one thing at a time, and says if that failed.
import { el } from "./dom.js";

// action makes a button whose failures are written in the node outcome.
export function action(label, outcome, run, attributes = {}) {
  const button = el("button", { ...attributes, onclick: press }, label);

  async function press() {
    if (button.ariaBusy) return;
    button.ariaBusy = "true";
    outcome.textContent = "";
    try {
      await run();
    } catch (error) {
      outcome.textContent = error.message;
    }
    button.ariaBusy = null;
  }
  return button;
}
