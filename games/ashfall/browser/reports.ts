// F8: asking for a note, and showing what became of the press.
import type { Connection, Moment, Progress } from "./connection";

const MOST_SAVED_SHOWN = 3;
const WORDS = {
  waiting: "Saving…",
  silent: "Not saved yet: the server does not answer. Still trying.",
  unsent: "Not saved: the connection has ended. An engineer can still mark step STEP.",
  unanswered:
    "The connection ended before the answer came, so this may not be saved. An engineer can still mark step STEP.",
};

export function element<T extends HTMLElement>(id: string, type: new () => T): T {
  const found = document.getElementById(id);
  if (!(found instanceof type)) throw new Error(`index.html has no ${id}`);
  return found;
}

/** This page's address names tickrec's after "#tickrec=", a part that is sent to no server. */
function linkTo(mark: string): HTMLAnchorElement | string {
  const base = new URLSearchParams(location.hash.slice(1)).get("tickrec") ?? "";
  if (!/^https?:\/\//.test(base)) return "";
  const link = Object.assign(document.createElement("a"), { href: base, target: "_blank" });
  link.pathname = `${link.pathname.replace(/\/$/, "")}/marks/${mark}`;
  // A click signs in, but the address that can be copied has no token.
  const signingIn = link.href;
  link.hash = "";
  link.onclick = (event) => {
    event.preventDefault();
    open(signingIn, "_blank", "noopener");
  };
  link.textContent = "Watch it again →";
  return link;
}

/** Adds a card, and returns the function that keeps it up to date. */
function addCard(note: string, step: number): (progress: Progress) => void {
  const list = element("reports", HTMLElement);
  const card = document.createElement("p");
  const title = Object.assign(document.createElement("bdi"), { textContent: note });
  const outcome = document.createElement("span");
  const dismiss = Object.assign(document.createElement("button"), {
    textContent: "×",
    ariaLabel: "Dismiss",
    onclick: () => card.remove(),
  });
  card.append(dismiss, title, outcome);
  list.prepend(card);
  // Only a saved note may go by itself: the others are nowhere else.
  list.querySelectorAll(".saved")[MOST_SAVED_SHOWN]?.remove();

  return (progress) => {
    if (typeof progress === "string") {
      card.className = progress === "waiting" ? "" : "refused";
      const text = WORDS[progress].replace("STEP", String(step));
      if (outcome.textContent !== text) outcome.textContent = text;
      return;
    }
    const { mark, text } = progress;
    const verdict = mark ? `Saved as ${mark.slice(0, 10)}.` : "Not saved.";
    card.className = mark ? "saved" : "refused";
    outcome.replaceChildren(`${verdict} ${text ?? ""} `, mark ? linkTo(mark) : "");
  };
}

/** A key that was held for driving goes on repeating after F8. */
function ignoreHeldKeys(dialog: HTMLDialogElement): void {
  const pressedSince = new Set<string>();
  dialog.onkeydown = (event) => {
    if (!event.repeat) pressedSince.add(event.code);
    if (!pressedSince.has(event.code)) event.preventDefault();
  };
}

/** The mark is of `moment`, however long the note takes to type. */
export function report(connection: Connection, moment: Moment, screenshot: Promise<Blob | null>) {
  const { step } = moment;
  const dialog = element("report", HTMLDialogElement);
  const note = element("note", HTMLInputElement);
  const preview = element("preview", HTMLImageElement);
  if (dialog.open) return;
  element("question", HTMLElement).textContent = `What went wrong at step ${step}?`;
  note.value = dialog.returnValue = "";
  dialog.onclose = () => {
    if (dialog.returnValue !== "save") return;
    connection.press(moment, note.value, addCard(note.value, step));
  };
  ignoreHeldKeys(dialog);
  dialog.showModal();
  void screenshot.then((image) => {
    if (!image) return;
    URL.revokeObjectURL(preview.src);
    preview.src = URL.createObjectURL(image);
    return connection.sendScreenshot(moment, image, true);
  });
}
