// Signs in, keeps the top bar, and shows the page that the address names.
//
// A page is a function from a context to {node, update}. Its update redraws it
// from its feeds, and is called on any news and at least once a second, so a
// figure turns old even when nothing arrives to say so.
import { leftBehind } from "./action.js";
import { alarmBar, alarmsPage } from "./alarms.js";
import { glance, leavePage, Problem, session } from "./api.js";
import { rises } from "./axes.js";
import { booksPage } from "./books.js";
import { continuousPage } from "./continuous.js";
import { contractPage } from "./contract.js";
import { demoControls } from "./demo.js";
import { devicePage } from "./device.js";
import { el, fill, panel } from "./dom.js";
import { eventPage, eventsPage } from "./events.js";
import { Feed } from "./feed.js";
import { duration } from "./format.js";
import { historyPage } from "./history.js";
import { overviewPage } from "./overview.js";
import { regionsPage } from "./regions.js";
import { verdict } from "./reserve.js";
import { responseLink } from "./response.js";
import { rosterPage } from "./roster.js";
import { beginSignIn, finishSignIn, offersSignIn } from "./signin.js";
import { timeOfDay, zone, zoneName } from "./time.js";
import { Watch } from "./watch.js";

const byID = (id) => document.getElementById(id);

/** @type {[RegExp, (context: any) => {node: Node, update: () => void}][]} */
const routes = [
  [/^#\/events\/(\d+)$/, eventPage],
  [/^#\/events$/, eventsPage],
  [/^#\/devices\/([\w-]+)$/, devicePage],
  [/^#\/devices(?:\?(.*))?$/, rosterPage],
  [/^#\/history(?:\?(.*))?$/, historyPage],
  [/^#\/alarms$/, alarmsPage],
  [/^#\/contract$/, contractPage],
  [/^#\/books(?:\?(\d{4}-(?:0[1-9]|1[0-2])))?$/, booksPage],
  [/^#\/regions$/, regionsPage],
  [/^#\/continuous$/, continuousPage],
  [/^/, overviewPage],
];

async function showLogin(error) {
  byID("refusal").textContent = error?.message ?? "";
  byID("login").hidden = false;
  byID("provider").hidden = !(await offersSignIn());
}

// A new session takes a moment to reach every node, so its first refusals are not believed.
async function signIn(patience = undefined) {
  try {
    const user = await glance("v1/whoami");
    if (user.role === "meter") throw new Problem("That is a meter's token, which may read nothing here.", 401);
    open(user);
  } catch (error) {
    if (!byID("console").hidden) return;
    if (patience > 0) return setTimeout(signIn, 300, patience - 1);
    showLogin(patience === 0 && error.status === 401 ? new Error("The provider vouched for you, but this node has not heard of your session, and may be cut off. Try another node.") : error);
    // A wall display finds its way back by itself after the node restarts.
    if (error.status !== 401) retry = setTimeout(signIn, 2000);
  }
}

function open(user) {
  if (!byID("console").hidden) return; // two tries may have been on their way
  byID("login").hidden = true;
  byID("console").hidden = false;
  const watch = new Watch();
  const demo = demoControls(byID("demo"));
  const bar = alarmBar(byID("alarms"), { watch, user });
  const setting = () => `${zone()} ${rises()}`; // a page's headings depend on these
  let page, shownSetting;

  function route() {
    shownSetting = setting();
    for (const open of document.querySelectorAll("dialog")) open.close();
    const signal = leavePage();
    const [pattern, make] = routes.find(([pattern]) => pattern.test(location.hash));
    const follow = (ask, seconds) => new Feed(ask, seconds, signal);
    try {
      page = make({ watch, user, follow, argument: location.hash.match(pattern)[1] });
    } catch (error) {
      if (!(error instanceof Problem)) throw error;
      page = { node: el("div", panel("", "This page cannot be shown", "", el("p.alarm", { role: "alert" }, error.message))), update() {} };
    }
    document.querySelector("main").replaceChildren(page.node);
    for (const link of document.querySelector("nav").querySelectorAll("a")) {
      link.ariaCurrent = link.hash.split("/")[1] === (location.hash.split(/[/?]/)[1] ?? "") ? "page" : null;
    }
    update();
  }

  function update() {
    if (shownSetting !== setting()) return route();
    updateTop(watch, user);
    fill(byID("event"), responseLink(watch));
    fill(byID("left-behind"), leftBehind());
    bar.update();
    demo.update();
    page.update();
  }

  addEventListener("hashchange", route);
  addEventListener("news", update);
  setInterval(update, 1000);
  route();
}

function updateTop({ capacity, cluster, envelope, now }, user) {
  byID("continuous-link").hidden = !envelope.value?.envelope.continuous;
  const where = cluster.value ? `${cluster.value.name} · ${cluster.value.nodes.find((node) => node.id === cluster.value.node)?.name} · ` : "";
  byID("whereabouts").textContent = `${where}${user.name}`;
  fill(byID("clock"), timeOfDay(1000 * now), el("small", ` ${zoneName(1000 * now)}`));
  document.title = `${verdict(capacity).word} · prearm`;

  const lost = cluster.old && cluster.value !== undefined;
  byID("banner").hidden = !lost;
  if (!lost) return;
  const others = cluster.value.nodes.filter((node) => node.id !== cluster.value.node);
  fill(byID("banner"),
    `No node has answered for ${duration(cluster.age)}, so every figure below is old. If this browser does not yet trust the others, open one: `,
    others.slice(0, 5).map((node) => el("a", { href: `https://${node.api}/` }, node.name)));
}

// Anyone can send a link, so it replaces a sign-in only if the user says so.
function agreesToSwitch() {
  const dialog = /** @type {HTMLDialogElement} */ (byID("switch"));
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener("close", () => resolve(dialog.returnValue === "switch")));
}

let retry;

// A double click is one action. Its second half may land on a button that the first half brought under the pointer.
addEventListener("click", (click) => {
  if (click.detail < 2 || !(click.target instanceof Element) || !click.target.closest("button")) return;
  click.preventDefault();
  click.stopPropagation();
}, { capture: true });
// A page that the browser kept for its Back button would show the figures of a session that has ended.
addEventListener("pageshow", (event) => event.persisted && location.reload());
byID("leave").addEventListener("click", () => session.end());
byID("provider").addEventListener("click", () => beginSignIn().catch(showLogin));
byID("login").addEventListener("submit", (event) => {
  event.preventDefault();
  clearTimeout(retry);
  session.begin(/** @type {HTMLInputElement} */ (byID("token")).value.trim());
  signIn();
});

// A token in the address never reaches a server, and is taken out of the history at once.
const given = new URLSearchParams(location.hash.slice(1)).get("token");
if (given) {
  history.replaceState(null, "", "#/");
  if (!session.held() || session.holds(given) || (await agreesToSwitch())) session.begin(given);
}
await document.fonts.load("1rem Inter"); // plots are drawn in it
try {
  const secret = await finishSignIn();
  if (secret) session.begin(secret);
  if (session.held()) signIn(secret ? 10 : undefined);
  else showLogin(session.whyEnded());
} catch (error) {
  showLogin(error);
}
