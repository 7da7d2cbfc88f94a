// A mark's owner, status and ticket, edited in place.
import { ApiError, change, failureText, get, mayPass } from "./api";
import type { Watched } from "./async";
import { h, toast } from "./dom";
import { shortId, visible } from "./format";
import type { Binding } from "./keys";
import type { Mark, Me } from "./types";

/** The usual ones, which have keys. A status can be any text. */
export const STATUSES = ["open", "fixing", "fixed", "duplicate", "ignored"];

const KEYS = ["owner", "status", "ticket"] as const;
type Key = (typeof KEYS)[number];

/** Of every editor, since edits go on being sent after their view has gone. */
let unsavedInPage = 0;
addEventListener("beforeunload", (event) => {
  if (unsavedInPage > 0) event.preventDefault();
});

/** Of every editor too. */
let sending: Promise<unknown> = Promise.resolve();

/** Resolves once every edit that has been made so far has its answer. */
export const editsSent = () => sending;

export class FactsEditor {
  readonly element: HTMLElement;
  private readonly inputs = {
    owner: this.input("owner"),
    status: this.input("status"),
    ticket: this.input("ticket"),
  };
  private readonly ticketLink = h(
    "a",
    { target: "_blank", rel: "noopener noreferrer", title: "Open the ticket" },
    "↗",
  );
  /** What each box held before the user changed it. */
  private readonly seen = { owner: "", status: "", ticket: "" };
  private readonly seenVersion = { owner: 0, status: 0, ticket: 0 };
  private saving = Promise.resolve();
  private unsaved = 0;
  private readonly refusals = { owner: 0, status: 0, ticket: 0 };

  constructor(private readonly mark: Watched<Mark>) {
    this.inputs.status.setAttribute("list", "statuses");
    this.element = h("div", "facts", ...Object.values(this.inputs), this.ticketLink);
    mark.watch(() => this.show());
  }

  focus(key: Key): void {
    this.inputs[key].select();
    this.inputs[key].focus();
  }

  /**
   * Edits are sent in order. One that fails is undone on the screen, with a message. It fails if
   * it would replace a value that the user has not seen.
   */
  save(key: Key, value: string): void {
    const path = `marks/${this.mark.value.id}`;
    const was = this.seen[key];
    const refusals = this.refusals[key];
    this.inputs[key].value = visible((this.seen[key] = value));
    this.inputs[key].classList.add("unsaved");
    this.inputs[key].title = "Not saved yet";
    this.unsaved++;
    unsavedInPage++;
    this.saving = this.saving.then(async () => {
      try {
        // It was made before the user could see why the one before it was refused.
        if (refusals !== this.refusals[key]) throw new Error("The edit before it was refused.");
        const edit = { [key]: value, was: { [key]: was }, version: this.seenVersion[key] };
        this.mark.set(await change<Mark>("PATCH", path, edit));
        this.seenVersion[key] = this.mark.value.version;
        this.inputs[key].animate({ borderColor: ["var(--good)", "transparent"] }, 900);
      } catch (error) {
        // With no answer, only the mark itself can tell.
        const fresh = await get<Mark>(path, {}).catch(() => undefined);
        if (fresh) this.mark.set(fresh);
        if (error instanceof ApiError && !mayPass(error)) this.refusals[key]++;
        if (!mayPass(error) || !fresh || (fresh.facts[key] ?? "") !== value)
          toast(
            `Mark ${shortId(this.mark.value.id)}: The ${key} ${failureText(error, "saved")}`,
            "bad",
          );
        this.takeBack(key, value);
      }
      this.unsaved--;
      unsavedInPage--;
      this.show();
    });
    sending = Promise.all([sending, this.saving]).then(() => undefined);
  }

  /** Even from a box that has the focus, unless the user has typed something else since. */
  private takeBack(key: Key, value: string): void {
    if (this.seen[key] !== value) return;
    this.seen[key] = this.mark.value.facts[key] ?? "";
    this.seenVersion[key] = this.mark.value.version;
    if (this.inputs[key].value === visible(value)) this.inputs[key].value = visible(this.seen[key]);
  }

  private input(key: Key): HTMLInputElement {
    const input = h("input", { className: key, placeholder: key, ariaLabel: key, dir: "auto" });
    input.spellcheck = false;
    input.onchange = () => this.save(key, input.value.trim());
    input.onkeydown = (event) => {
      if (event.key === "Escape") input.value = visible(this.seen[key]);
      if (event.key === "Enter") input.blur();
    };
    input.onblur = () => this.show();
    return input;
  }

  private show(): void {
    if (this.unsaved > 0) return;
    const { facts, version, released } = this.mark.value;
    for (const key of KEYS) {
      this.inputs[key].disabled = Boolean(released);
      this.inputs[key].classList.remove("unsaved");
      this.inputs[key].title = "";
      if (document.activeElement === this.inputs[key]) continue;
      this.inputs[key].value = visible((this.seen[key] = facts[key] ?? ""));
      this.seenVersion[key] = version;
    }
    this.inputs.status.dataset["status"] = facts["status"] ?? "";
    // A ticket such as "javascript:..." stays text.
    const ticket = facts["ticket"] ?? "";
    if (/^https?:\/\//i.test(ticket)) this.ticketLink.href = ticket;
    else this.ticketLink.removeAttribute("href");
  }
}

/** The suggestions of every status box. A view that has editors includes it once. */
export function statusChoices(): HTMLElement {
  return h("datalist", { id: "statuses" }, ...STATUSES.map((value) => h("option", { value })));
}

export function factKeys(me: Me, editor: () => FactsEditor | undefined): Binding[] {
  return [
    { keys: ["a"], does: "Assign it to me", run: () => editor()?.save("owner", me.name) },
    {
      keys: STATUSES.map((_status, index) => String(index + 1)),
      does: `Set its status: ${STATUSES.join(", ")}`,
      run: (index) => editor()?.save("status", STATUSES[index] ?? ""),
    },
    {
      keys: ["o", "s", "t"],
      does: "Edit its owner, status or ticket",
      run: (index) => editor()?.focus(KEYS[index] ?? "owner"),
    },
  ];
}
