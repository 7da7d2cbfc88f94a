// What a worker has found so far, while the page waits for its verdict on a patch.
import { get } from "../common/api";
import { poll } from "../common/async";
import { fill, h } from "../common/dom";
import { stepsText } from "../common/format";
import type { Params } from "../common/router";

const POLL_MS = 500;

interface Progress {
  notes?: string[];
  first_step?: number;
  last_step?: number;
  steps_played?: number;
}

/** Outside the view, since a wait outlasts a move to another stretch or another mark. */
const cards = h("div", "waits");

function show(card: HTMLElement, title: string, progress: Progress): void {
  const { notes = [], first_step: first, last_step: last, steps_played: played = 0 } = progress;
  if (first === undefined || last === undefined) return;
  fill(
    card,
    h("strong", "", title),
    ...notes.map((note) => h("p", "note", note)),
    h("progress", { max: Math.max(last - first, 1), value: played }),
    h("p", "hint", `No verdict yet. Playing ${stepsText({ first, last })}.`),
  );
  if (!card.isConnected) cards.append(card);
  if (!cards.isConnected) document.body.append(cards);
}

/** `ask` adds its argument to the parameters of a report. */
export async function withProgress<T>(title: string, ask: (more: Params) => Promise<T>) {
  const ticket = crypto.getRandomValues(new Uint32Array(4)).join("-");
  const card = h("div", { className: "wait", role: "status" });
  const waiting = new AbortController();
  const refresh = async () => {
    const progress = await get<Progress>(`progress/${ticket}`, {}, waiting.signal);
    if (!waiting.signal.aborted) show(card, title, progress);
  };
  poll(waiting.signal, () => POLL_MS, refresh);
  try {
    return await ask({ ticket });
  } finally {
    waiting.abort();
    card.remove();
  }
}
