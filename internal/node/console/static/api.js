// Calls to the node that served this page. The token lives as long as the tab.

const TOKEN = "prearm.token";

export const session = {
  held: () => sessionStorage.getItem(TOKEN) != null,
  holds: (token) => sessionStorage.getItem(TOKEN) === token,
  begin: (token) => sessionStorage.setItem(TOKEN, token),
  end() {
    sessionStorage.removeItem(TOKEN);
    location.reload();
  },
};

// A Problem is a refusal in the API's words, or, with no status, silence.
export class Problem extends Error {
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

async function send(method, path, seconds, headers = {}) {
  let response;
  try {
    response = await fetch(path, {
      method,
      headers: { ...headers, Authorization: `Bearer ${sessionStorage.getItem(TOKEN)}` },
      signal: AbortSignal.timeout(1000 * seconds),
    });
  } catch {
    throw new Problem("This node does not answer.");
  }
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({}));
  throw new Problem(problem.detail ?? problem.title ?? `The node answered ${response.status}.`, response.status);
}

export async function get(path, seconds = 30) {
  return (await send("GET", path, seconds)).json();
}

// press presses one of the demo's buttons, which must work with every node down.
export async function press(path) {
  await send("POST", path, 120);
}

// post sends a change with a deadline and a turn, so that if it is held up on its way it undoes no later one.
export async function post(path) {
  const SECONDS = 120, TRIES = 3;
  for (let tried = 1; ; tried++) {
    const { headers } = await send("GET", "healthz", 30);
    const [clock, now] = headers.get("Prearm-Now").split(" ");
    const deadline = BigInt(now) + BigInt(0.95e9 * SECONDS);
    try {
      await send("POST", path, SECONDS, { "Prearm-Deadline": `${clock} ${deadline}`, "Prearm-Turn": headers.get("Prearm-Turn") });
      return;
    } catch (problem) {
      if (problem.status !== 412 || tried === TRIES) throw problem;
    }
  }
}

// download saves a file only once all of it has come, so that a broken export
// is never mistaken for a short one.
export async function download(path, name) {
  const href = URL.createObjectURL(await (await send("GET", path, 600)).blob());
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
