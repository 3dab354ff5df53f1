// Signing in through the operator's OpenID Connect provider, by a code and PKCE.
import { ask, glance } from "./api.js";

const PENDING = "prearm.sign-in";

const base64url = (bytes) => btoa(String.fromCharCode(...new Uint8Array(bytes))).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
const random = () => base64url(crypto.getRandomValues(new Uint8Array(32)));

// offersSignIn says whether there is a provider, even one that is away.
export const offersSignIn = () => glance("sign-in", 10).then(() => true, (error) => error.status === 503);

// beginSignIn leaves this page for the provider's.
export async function beginSignIn() {
  if (!isSecureContext) throw new Error("A browser can sign in only from a page that came over HTTPS.");
  const { address, client_id, scope } = await glance("sign-in", 10);
  const pending = { verifier: random(), nonce: random(), state: random(), redirect_uri: `${location.origin}/`, hash: location.hash };
  const challenge = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(pending.verifier));
  const url = new URL(address);
  if (!["https:", "http:"].includes(url.protocol)) throw new Error("The provider's address is not a web page's.");
  const { nonce, state, redirect_uri } = pending;
  const query = { response_type: "code", client_id, scope, redirect_uri, state, nonce, code_challenge: base64url(challenge), code_challenge_method: "S256" };
  for (const [name, value] of Object.entries(query)) url.searchParams.set(name, value);
  sessionStorage.setItem(PENDING, JSON.stringify(pending));
  location.assign(url);
}

// finishSignIn returns the session's secret, if the provider has just sent the browser back.
export async function finishSignIn() {
  const answer = new URLSearchParams(location.search);
  if (!["state", "code", "error"].some((name) => answer.has(name))) return undefined;
  const { state, hash, ...pending } = JSON.parse(sessionStorage.getItem(PENDING)) ?? {};
  sessionStorage.removeItem(PENDING);
  // A page that was chosen while the console loaded comes before the one from which the sign-in began.
  history.replaceState(null, "", `/${location.hash.startsWith("#/") ? location.hash : hash ?? ""}`);
  // Anyone can send a link with a code of their own.
  if (!state || (answer.has("state") && answer.get("state") !== state)) throw new Error("That sign-in did not begin in this tab, or not at this address.");
  if (!answer.has("error") && !(answer.has("state") && answer.has("code"))) throw new Error("The provider sent this page back without a code and its state.");
  if (answer.has("error")) throw new Error(`The provider says: ${answer.get("error_description") ?? answer.get("error")}`);
  return (await ask("sign-in", { ...pending, code: answer.get("code") })).secret;
}
