// What went into the step, and what came out of it.
import { Watched } from "../common/async";
import { button, cells, fill, h, panel, table, userText } from "../common/dom";
import { size } from "../common/format";
import type { Action, Inspection, Traffic } from "../common/types";
import type { Scene } from "./scene";

const SHOWN_BYTES = 16;
const MOST_ROWS = 300;
const EVERY_CLIENT = 0;

function bytesOf({ hex }: Traffic): string {
  const shown = hex.slice(0, 2 * SHOWN_BYTES).replace(/..(?!$)/g, "$& ");
  return hex.length > 2 * SHOWN_BYTES ? `${shown} …` : shown;
}

interface StepTraffic {
  actions: Action[];
  messages: Traffic[] | null;
}

/** In the order in which the room applied them. */
function actionTable({ actions }: StepTraffic, chosen: number): HTMLElement {
  const rows = actions.slice(0, MOST_ROWS).map((action, index) => {
    const { kind_name: kind, client, sequence, text } = action;
    const data = text && kind !== "input" ? userText(text) : bytesOf(action);
    const className = client === chosen ? "chosen" : kind === "input" ? "" : "rare";
    return cells(className, String(index + 1), kind, String(client || "–"), String(sequence), data);
  });
  return table(["#", "Kind", "Client", "Sequence", "Data"], rows);
}

function messageTable({ messages }: StepTraffic, chosen: number): HTMLElement {
  const rows = (messages ?? []).slice(0, MOST_ROWS).map((message) => {
    const { client, hex, text } = message;
    const to = client === EVERY_CLIENT ? "everyone" : String(client);
    const data = text ? userText(text) : bytesOf(message);
    return cells(client === chosen ? "chosen" : "", to, size(hex.length / 2), data);
  });
  return table(["To", "Size", "Data"], rows);
}

export function actionsPanel(scene: Scene, inspection: Watched<Inspection | undefined>) {
  const incoming = new Watched(true);
  const actionsTab = button("tab", () => incoming.set(true));
  const messagesTab = button("tab", () => incoming.set(false));
  const body = h("div", "scroll");
  const draw = () => {
    const unfinished = inspection.value?.unfinished;
    const isUnfinished = unfinished?.step === scene.playhead.step.value;
    const now = isUnfinished ? { actions: unfinished.actions, messages: [] } : inspection.value;
    const unlisted = isUnfinished ? 0 : (inspection.value?.more_messages ?? 0);
    const tally = (items?: unknown[] | null, more = 0) =>
      items && h("span", "tally", String(items.length + more));
    fill(actionsTab, "Actions in", tally(now?.actions));
    fill(messagesTab, "Messages out", tally(now?.messages, unlisted));
    actionsTab.classList.toggle("current", incoming.value);
    messagesTab.classList.toggle("current", !incoming.value);
    if (!now) return fill(body);
    const count = incoming.value ? now.actions.length : (now.messages?.length ?? 0) + unlisted;
    const hidden = count - MOST_ROWS;
    fill(
      body,
      (incoming.value ? actionTable : messageTable)(now, scene.client.value),
      hidden > 0 && h("p", "hint", `${hidden} more: tickrec inspect lists them all.`),
    );
    const chosen = body.querySelector<HTMLElement>(".chosen");
    if (chosen && !body.matches(":hover"))
      body.scrollTop = chosen.offsetTop - body.clientHeight / 2;
  };
  for (const part of [inspection, incoming, scene.client]) part.watch(draw);
  const element = panel("actions", [actionsTab, messagesTab], body);
  const dimIfBehind = () => {
    const { step, unfinished } = inspection.value ?? {};
    element.classList.toggle(
      "behind",
      scene.playhead.step.value !== (step ?? -1) && scene.playhead.step.value !== unfinished?.step,
    );
  };
  for (const part of [inspection, scene.playhead.step]) part.watch(dimIfBehind);
  return element;
}
