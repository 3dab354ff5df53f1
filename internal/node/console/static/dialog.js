// A question that must be answered before anything else is done.
import { action } from "./action.js";
import { el } from "./dom.js";

// dialog shows a title and a body. With a deed, {label, run}, it has a button
// that closes it once run has succeeded, and shows the failure otherwise. Enter in a field presses it.
// If the deed stays, closing the dialog is left to run, which is given a way to.
export function dialog(title, body, deed) {
  const outcome = el("p.alarm", { role: "alert" });
  const confirm = Boolean(deed) && action(deed.label, outcome, async () => {
    await deed.run(() => node.close());
    if (!deed.stays) node.close();
  }, { class: `primary ${deed.stays ? "onward" : "confirm"}` });
  const submit = (key) => key.key === "Enter" && !key.isComposing && !key.repeat && key.target.matches("input") && confirm && (key.preventDefault(), confirm.click());
  const node = el("dialog", { onclose: () => node.remove(), onkeydown: submit },
    el("div.panel", el("h1", title), body, outcome,
      el("div.buttons", confirm, el("button", { class: "dismiss", onclick: () => node.close() }, deed ? "Go back" : "Close"))));
  document.body.append(node);
  node.showModal();
  if (!node.querySelector("input, select")) node.querySelector(".dismiss").focus(); // so that a stray Enter does nothing
}

export const field = (label, control) => el("label", el("span", label), control);

// select takes options as [value, text], or as plain values.
export function select(attributes, options, chosen) {
  const node = el("select", attributes, options.map((option) => {
    const [value, text] = Array.isArray(option) ? option : [option, option];
    return el("option", { value }, text);
  }));
  if (chosen != null) node.value = chosen;
  return node;
}
