// The frame around every view: the top bar, and which view an address shows.
import {
  get,
  hasToken,
  isForbidden,
  isSignedOut,
  keepToken,
  onTokenOfAnotherTab,
  persist,
  takeTokenFromLink,
} from "./common/api";
import { fill, h, link, problem } from "./common/dom";
import { heartbeatBanner } from "./common/heartbeat";
import { bindKeys, showKeys } from "./common/keys";
import { address, navigate, onNavigation, ROOT, type Visit } from "./common/router";
import type { Me } from "./common/types";
import { healthView } from "./health/view";
import { markView } from "./mark/view";
import { marksView } from "./marks/view";

const main = h("main", "");
const tabs = [link(address("/"), "", "Marks"), link(address("/cluster"), "", "Cluster")] as const;
const account = h("span", "account");

function topBar(): HTMLElement {
  return h(
    "header",
    "top",
    link(address("/"), "brand", h("img", { src: address("/icon.svg"), alt: "" }), "tickrec"),
    h("nav", "", ...tabs),
    h("button", { className: "quiet", onclick: showKeys }, "Keys ", h("kbd", "", "?")),
    account,
  );
}

function startAgain(): void {
  fill(account);
  navigate(location.href, "replace");
}

function signIn(token: string): void {
  keepToken(token);
  startAgain();
}

function signInForm(why: string): HTMLElement {
  const token = h("input", { type: "password", placeholder: "tickrec1-…", ariaLabel: "Token" });
  const onsubmit = (event: Event) => {
    event.preventDefault();
    signIn(token.value.trim());
  };
  return h(
    "form",
    { className: "notice", onsubmit },
    h("h1", "", "Sign in"),
    h(
      "p",
      "",
      "Open the link that tickrec up printed, or paste a token. An operator makes one with:",
    ),
    h("pre", "", "tickrec token YOUR_NAME"),
    h("div", "row", token, h("button", "primary", "Sign in")),
    hasToken() && problem(why),
  );
}

async function viewOf(visit: Visit): Promise<HTMLElement> {
  const me = await get<Me>("me", {}, visit.signal);
  const signOut = h("button", { className: "quiet", onclick: () => signIn("") }, "Sign out");
  fill(account, me.name, signOut);

  const [, section, id] = location.pathname.slice(ROOT.length).split("/");
  tabs[0].classList.toggle("current", section !== "cluster");
  tabs[1].classList.toggle("current", section === "cluster");
  if (section === "cluster") return healthView(visit);
  return section === "marks" && id ? markView(id, me, visit) : marksView(me, visit);
}

async function show(visit: Visit): Promise<void> {
  bindKeys(visit, [{ keys: ["?"], does: "Show these keys", run: showKeys }]);
  fill(main, h("div", "loading"));
  await takeTokenFromLink();
  const notice = (error: unknown) =>
    isSignedOut(error) || isForbidden(error)
      ? signInForm(error.message)
      : h("div", "notice", h("h1", "", "This cannot be shown"), problem(error));
  const waiting = (error: unknown) => fill(main, notice(error));
  const view = await persist(visit.signal, () => viewOf(visit), waiting).catch(notice);
  if (!visit.signal.aborted) fill(main, view);
}

// A browser reads a relative one anew whenever the address changes.
document.querySelector("link[rel=icon]")?.setAttribute("href", address("/icon.svg"));
document.body.append(h("div", "", topBar(), heartbeatBanner()), main);
onTokenOfAnotherTab(startAgain);
onNavigation((visit) => void show(visit));
