// The frame around every view: the top bar, and which view an address shows.
import {
  get,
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
import { actAs, onlyReads } from "./common/role";
import { address, navigate, onNavigation, ROOT, type Visit } from "./common/router";
import type { Me } from "./common/types";
import { healthView } from "./health/view";
import { markView } from "./mark/view";
import { marksView } from "./marks/view";
import { commandView, returnView, signInForm } from "./sign_in";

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

async function viewOf(visit: Visit): Promise<HTMLElement> {
  const [, section, id] = location.pathname.slice(ROOT.length).split("/");
  if (section === "login") return commandView(visit);
  if (section === "signed-in") return returnView(visit);
  const me = await get<Me>("me", {}, visit.signal);
  actAs(me);
  const signOut = h("button", { className: "quiet", onclick: () => signIn("") }, "Sign out");
  fill(account, me.name, onlyReads() && " (viewer)", signOut);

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
    h("div", "notice", h("h1", "", "This cannot be shown"), problem(error));
  const refusal = (error: unknown) =>
    isSignedOut(error) || isForbidden(error) ? signInForm(error.message, signIn) : notice(error);
  const waiting = (error: unknown) => fill(main, notice(error));
  const view = await persist(visit.signal, () => viewOf(visit), waiting).catch(refusal);
  if (!visit.signal.aborted) fill(main, view);
}

// A browser reads a relative one anew whenever the address changes.
document.querySelector("link[rel=icon]")?.setAttribute("href", address("/icon.svg"));
document.body.append(h("div", "", topBar(), heartbeatBanner()), main);
onTokenOfAnotherTab(startAgain);
onNavigation((visit) => void show(visit));
