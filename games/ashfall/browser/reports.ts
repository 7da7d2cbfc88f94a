// F8: asking for a note, and showing what became of the press.
import type { Answer, Connection } from "./connection";

const MOST_SHOWN = 4;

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
  link.pathname = `/marks/${mark}`;
  link.textContent = "Watch it again →";
  return link;
}

async function showOutcome(note: string, answering: Promise<Answer>): Promise<void> {
  const list = element("reports", HTMLElement);
  const card = document.createElement("p");
  const title = Object.assign(document.createElement("bdi"), { textContent: note });
  card.append(title, "Saving…");
  list.prepend(card);
  list.children[MOST_SHOWN]?.remove();

  const { mark, text } = await answering;
  const outcome = mark ? `Saved as ${mark.slice(0, 10)}.` : "Not saved.";
  card.className = mark ? "saved" : "refused";
  card.replaceChildren(title, `${outcome} ${text ?? ""} `, mark ? linkTo(mark) : "");
}

/** The mark is of `step`, however long the note takes to type. */
export function report(connection: Connection, step: number, screenshot: Promise<Blob | null>) {
  const dialog = element("report", HTMLDialogElement);
  const note = element("note", HTMLInputElement);
  const preview = element("preview", HTMLImageElement);
  if (dialog.open) return;
  element("question", HTMLElement).textContent = `What went wrong at step ${step}?`;
  note.value = dialog.returnValue = "";
  dialog.onclose = () => {
    if (dialog.returnValue !== "save") return;
    void showOutcome(note.value, connection.press(step, note.value));
  };
  dialog.showModal();
  void screenshot.then((image) => {
    if (!image) return;
    URL.revokeObjectURL(preview.src);
    preview.src = URL.createObjectURL(image);
    return connection.sendScreenshot(step, image, true);
  });
}
