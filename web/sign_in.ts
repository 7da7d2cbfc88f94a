// Signing in: with a token, or at the studio's provider, for this page or for `tickrec login`.
import { ask, hasToken, keepSignIn } from "./common/api";
import { button, fill, h, link, problem } from "./common/dom";
import { renewalTrouble } from "./common/renewal";
import { address, ROOT, type Visit } from "./common/router";

const PENDING_KEY = `tickrec.signing-in${ROOT}`;

/** The command that is waiting on this computer. */
interface Command {
  port: string;
  state: string;
  challenge: string;
}

/** Kept by this tab alone, while its user is at the provider. */
type Pending = { attempt: string } & ({ key: string; back: string } | { command: Command });

const hex = (bytes: Uint8Array) =>
  [...bytes].map((byte) => byte.toString(16).padStart(2, "0")).join("");

async function provider(): Promise<string | null> {
  return (await ask<{ provider: string | null }>("sign-in")).provider;
}

async function goToProvider(command?: Command): Promise<void> {
  const key = hex(crypto.getRandomValues(new Uint8Array(32)));
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(key));
  const started = await ask<{ address: string; attempt: string }>("sign-in/start", {
    redirect: location.origin + address("/signed-in"),
    challenge: command?.challenge ?? hex(new Uint8Array(digest)),
  });
  const purpose = command ? { command } : { key, back: location.href };
  sessionStorage.setItem(PENDING_KEY, JSON.stringify({ attempt: started.attempt, ...purpose }));
  location.assign(started.address);
}

function providerButton(name: string, command?: Command): HTMLElement {
  const trouble = h("div", "");
  const go = () => void goToProvider(command).catch((error) => fill(trouble, problem(error)));
  return h("div", "", button("primary provider", go, `Sign in at ${name}`), trouble);
}

export async function signInForm(why: string, take: (token: string) => void): Promise<HTMLElement> {
  const token = h("input", { type: "password", placeholder: "tickrec1-…", ariaLabel: "Token" });
  const onsubmit = (event: Event) => {
    event.preventDefault();
    take(token.value.trim());
  };
  const name = await provider().catch(() => null);
  const ways = name ? "Or" : "Open the link that tickrec up printed, or";
  return h(
    "form",
    { className: "notice", onsubmit },
    h("h1", "", "Sign in"),
    name && providerButton(name),
    h("p", "", `${ways} paste a token. An operator makes one with:`),
    h("pre", "", "tickrec token YOUR_NAME"),
    h("div", "row", token, h("button", name ? "" : "primary", "Sign in")),
    hasToken() && problem(renewalTrouble() || why),
  );
}

function failure(error: unknown, back = address("/")): HTMLElement {
  const again = link(back, "again", "Start again");
  return h("div", "notice", h("h1", "", "You are not signed in"), problem(error), again);
}

/** What `tickrec login` links to. */
export async function commandView({ query }: Visit): Promise<HTMLElement> {
  const [port = "", state = "", challenge = ""] = ["port", "state", "challenge"].map(
    (name) => query.get(name) ?? "",
  );
  if (!/^\d{1,5}$/.test(port) || !/^[0-9a-f]{128}$/.test(state + challenge))
    return failure("this link is not whole; copy all that tickrec login printed");
  const name = await provider();
  if (!name) return failure("this cluster has no sign-in provider; ask an operator for a token");
  return h(
    "div",
    "notice",
    h("h1", "", "Sign in the tickrec command"),
    h("p", "", "Go on only if you have just run tickrec login yourself."),
    providerButton(name, { port, state, challenge }),
  );
}

function tell({ port, state }: Command, fields: Record<string, string>): void {
  const query = new URLSearchParams({ ...fields, state });
  location.replace(`http://127.0.0.1:${port}/?${query.toString()}`);
}

async function finish(query: URLSearchParams, pending: Pending): Promise<void> {
  if (query.has("error")) {
    const why = query.get("error_description") ?? query.get("error") ?? "";
    throw new Error(`the provider refused: ${why}`);
  }
  const [code, state, iss] = ["code", "state", "iss"].map((name) => query.get(name) ?? "");
  const answer = await ask<{ renewal: string; settings: string }>("sign-in/finish", {
    attempt: pending.attempt,
    code,
    state,
    iss,
  });
  if ("command" in pending) return tell(pending.command, answer);
  await keepSignIn(pending.key, answer.renewal);
  location.replace(pending.back);
}

/** Where the provider sends the browser back to. */
export async function returnView({ query }: Visit): Promise<HTMLElement> {
  const kept = sessionStorage.getItem(PENDING_KEY);
  sessionStorage.removeItem(PENDING_KEY);
  history.replaceState(null, "", location.pathname);
  if (!kept) return failure("no sign-in was begun in this tab");
  const pending = JSON.parse(kept) as Pending;
  try {
    await finish(query, pending);
  } catch (error) {
    if (!("command" in pending)) return failure(error, pending.back);
    tell(pending.command, { error: error instanceof Error ? error.message : String(error) });
  }
  return h("div", "loading");
}
