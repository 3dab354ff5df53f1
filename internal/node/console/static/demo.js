// Buttons that break things. Only the demo answers at /demo; a node has no such
// routes, so there is nothing to hide.
import { action } from "./action.js";
import { poll, press } from "./api.js";
import { el, fill } from "./dom.js";
import { Feed } from "./feed.js";

export function demoControls(node) {
  const stop = new AbortController();
  const world = new Feed(() => poll("demo"), 1, stop.signal);
  const [buttons, outcome] = [el("span.buttons"), el("span.alarm", { role: "alert" })];
  node.append(buttons, outcome);

  // Each button works out its targets when pressed, from the latest state.
  const up = () => world.value.nodes.filter((n) => n.up).map((n) => `nodes/${n.id}/kill`);
  const connected = () => world.value.regions.filter((r) => !r.cut).map((r) => `regions/${r.name}/cut`);
  const broken = () => [
    ...world.value.nodes.filter((n) => !n.up).map((n) => `nodes/${n.id}/start`),
    ...world.value.regions.filter((r) => r.cut).map((r) => `regions/${r.name}/heal`),
  ];
  const button = (id, label, paths) => action(label, outcome, async () => {
    await Promise.all(paths().map((path) => press(`demo/${path}`)));
    world.value = await poll("demo");
    update();
  }, { id });
  const controls = [
    { id: "trip", label: "Trip a generator", paths: () => ["trip"] },
    { id: "kill", label: "Kill a node", paths: () => up().slice(-1) },
    { id: "cut", label: "Cut off a region", paths: () => connected().slice(-1) },
    { id: "mend", label: "Mend everything", paths: broken },
  ].map(({ id, label, paths }) => ({ paths, node: button(id, label, paths) }));

  function update() {
    if ([403, 404].includes(world.error?.status)) stop.abort();
    if (!world.value) return;
    if (!buttons.hasChildNodes()) fill(buttons, el("h2", "Demo"), controls.map((control) => control.node));
    for (const control of controls) control.node.disabled = world.old || control.paths().length === 0;
  }
  return { update };
}
