// Says so, on every view, when what the page shows can no longer be kept up to date.
import { get, hasToken, isSignedOut } from "./api";
import { poll } from "./async";
import { fill, h, link } from "./dom";
import { time } from "./format";
import { address } from "./router";

const PAUSE_MS = 2000;
/** A gateway that is paused or cut off refuses nothing: it only stays silent. */
export const PATIENCE_MS = 8000;

/** What is wrong, if anything. */
async function trouble(): Promise<(string | HTMLElement)[]> {
  const signal = AbortSignal.timeout(PATIENCE_MS);
  try {
    const health = await fetch(address("/health"), { signal, cache: "no-store" });
    if (health.status === 503)
      return [`This gateway is in trouble: ${(await health.text()).trim()}.`];
    if (hasToken() && document.querySelector(".account button")) await get("me", {}, signal);
    return [];
  } catch (error) {
    if (!isSignedOut(error)) return ["This gateway does not answer. Any other one will do."];
    return ["Your token has expired or was revoked. ", link(location.href, "", "Sign in again.")];
  }
}

export function heartbeatBanner(): HTMLElement {
  const banner = h("p", { className: "banner bad offline", role: "alert", hidden: true });
  let wellAt = Date.now();
  const beat = async () => {
    const words = await trouble();
    banner.hidden = words.length === 0;
    if (words.length === 0) return void (wellAt = Date.now());
    const fresh = h("span", "", ...words, ` What you see may be as old as ${time(wellAt)}.`);
    // Drawing it again would take the focus from its link.
    if (!fresh.isEqualNode(banner.firstChild)) fill(banner, fresh);
  };
  poll(new AbortController().signal, () => PAUSE_MS, beat);
  return banner;
}
