import { type Child, h, link, userText } from "./dom";
import { dateTime, duration } from "./format";
import { address } from "./router";
import type { LedgerPlace, Mark } from "./types";

export type Tone = "good" | "warn" | "bad" | "plain";

const PROOFS: Record<Mark["proof"], [Tone, string]> = {
  saved: ["plain", "Acknowledged, and not re-run yet"],
  verified: ["good", "A re-run matched the live room at every step"],
  diverged: ["bad", "A re-run differed from the live room: the build is not deterministic"],
  failed: ["bad", "The re-run was refused, or found damage"],
};

const STATES: Partial<Record<Mark["state"], [Tone, string]>> = {
  short: ["warn", "It has too few copies, and is being repaired"],
  unreachable: ["bad", "All of its holders are silent"],
  lost: ["bad", "No recorder has a whole copy"],
};

export function badge(tone: Tone, title: string, ...children: Child[]): HTMLElement {
  return h("span", { className: `badge ${tone}`, title }, ...children);
}

/** Its proof, and whatever else is out of the ordinary. */
export function badgesOf(mark: Mark): Child[] {
  if (mark.released) {
    const until = mark.released.until_unix_ms;
    if (until === null) return [badge("plain", "It cannot be restored", "released and purged")];
    return [badge("plain", "It is in the bin", `released, kept until ${dateTime(until)}`)];
  }
  const state = STATES[mark.state];
  const died = mark.origin === "crash" || mark.origin === "hang";
  return [
    badge(...PROOFS[mark.proof], mark.proof === "saved" ? "not yet verified" : mark.proof),
    state && badge(...state, mark.state),
    died && badge("bad", "The room made this mark as it died", mark.origin),
    mark.shortened && badge("warn", mark.shortened, "shortened"),
  ];
}

export function stalenessOf(ledger: LedgerPlace | undefined): Child {
  if (!ledger || ledger.confirmed) return undefined;
  const age = ledger.stale_ms === null ? "out of date" : `${duration(ledger.stale_ms)} old`;
  return badge("warn", "The gateway cannot reach the ledger", `edits and releases may be ${age}`);
}

export function tagsOf(mark: Mark): HTMLElement[] {
  return mark.tags.map((tag) => link(address("/", { tag }), "tag", userText(tag)));
}

export function noteOf(mark: Mark): HTMLElement {
  return mark.note.trim() ? userText(mark.note) : h("span", "dim", "No note");
}
