// A mark's owner, status and ticket, edited in place.
import { ApiError, change, failureText, get, mayPass } from "./api";
import type { Watched } from "./async";
import { h, toast } from "./dom";
import { shortId, visible } from "./format";
import type { Binding } from "./keys";
import { onlyReads } from "./role";
import type { Mark, Me } from "./types";

/** The usual ones, which have keys. A status can be any text. */
export const STATUSES = ["open", "fixing", "fixed", "duplicate", "ignored"];

/** Of a refused text, in its message. */
const MOST_QUOTED = 200;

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

/** Those that show another's edit where the user cannot see it. */
const outOfSight = new Set<FactsEditor>();
addEventListener(
  "scroll",
  () => {
    for (const editor of [...outOfSight]) editor.show();
  },
  { capture: true },
);

/** It is on the screen, and under no other part of the page. A row may be yet to draw it. */
function isInSight(element: HTMLElement): boolean {
  const { x, y, width, height } = element.getBoundingClientRect();
  return document.elementFromPoint(x + width / 2, y + height / 2)?.contains(element) ?? false;
}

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
  /** Typed texts whose edits got no answer. Enter sends one again, and Escape drops it. */
  private readonly drafts = new Map<Key, string>();
  /** What the user last saw in each box, before changing it. */
  private readonly seen = { owner: "", status: "", ticket: "" };
  private readonly seenVersion = { owner: 0, status: 0, ticket: 0 };
  private saving = Promise.resolve();
  private unsaved = 0;
  private readonly refusals = { owner: 0, status: 0, ticket: 0 };

  constructor(private readonly mark: Watched<Mark>) {
    this.inputs.status.setAttribute("list", "statuses");
    this.element = h("div", "facts", ...Object.values(this.inputs), this.ticketLink);
    for (const key of KEYS) this.noteSeen(key);
    mark.watch(() => this.show());
  }

  focus(key: Key): void {
    this.inputs[key].select();
    this.inputs[key].focus();
  }

  /**
   * Edits are sent in order. One that fails is undone on the screen, with a message, but a typed
   * text is not lost. It fails if it would replace a value that the user has not seen.
   */
  save(key: Key, value: string, isTyped = false): void {
    this.drafts.delete(key);
    const path = `marks/${this.mark.value.id}`;
    const [was, wasVersion] = [this.seen[key], this.seenVersion[key]];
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
        const hasFailed = !mayPass(error) || !fresh || (fresh.facts[key] ?? "") !== value;
        const isDraft = hasFailed && isTyped && mayPass(error) && this.seen[key] === value;
        const typed =
          isTyped && !isDraft && value ? ` You typed: ${value.slice(0, MOST_QUOTED)}` : "";
        const failure = failureText(error, "saved").replace(/\.?$/, typed && ".");
        if (hasFailed)
          toast(`Mark ${shortId(this.mark.value.id)}: The ${key} ${failure}${typed}`, "bad");
        if (isDraft) {
          this.drafts.set(key, value);
          [this.seen[key], this.seenVersion[key]] = [was, wasVersion];
        } else {
          this.takeBack(key, value);
        }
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
    this.noteSeen(key);
    if (this.inputs[key].value === visible(value)) this.inputs[key].value = visible(this.seen[key]);
  }

  private noteSeen(key: Key): void {
    this.seen[key] = this.mark.value.facts[key] ?? "";
    this.seenVersion[key] = this.mark.value.version;
  }

  private input(key: Key): HTMLInputElement {
    const input = h("input", { className: key, placeholder: key, ariaLabel: key, dir: "auto" });
    input.spellcheck = false;
    input.onchange = () => this.save(key, input.value.trim(), true);
    input.onkeydown = (event) => {
      const draft = this.drafts.get(key);
      if (event.key === "Escape") {
        this.drafts.delete(key);
        input.value = visible(this.seen[key]);
      }
      if (event.key !== "Enter") return;
      if (draft !== undefined && input.value === visible(draft)) this.save(key, draft, true);
      input.blur();
    };
    input.onfocus = () => {
      const isShown = input.value === visible(this.mark.value.facts[key] ?? "");
      if (this.unsaved === 0 && isShown) this.noteSeen(key);
    };
    input.onblur = () => this.show();
    return input;
  }

  show(): void {
    outOfSight.delete(this);
    if (this.unsaved > 0) return;
    const { facts, released } = this.mark.value;
    for (const key of KEYS) {
      const [input, value] = [this.inputs[key], facts[key] ?? ""];
      if (this.drafts.get(key) === value) this.drafts.delete(key);
      const isDraft = this.drafts.has(key);
      input.disabled = Boolean(released) || onlyReads();
      input.classList.toggle("unsaved", isDraft);
      input.title = isDraft ? "Not saved. Press Enter here to try again, or Escape to drop it" : "";
      if (isDraft || document.activeElement === input) continue;
      input.value = visible(value);
      if (value === this.seen[key] || isInSight(input)) this.noteSeen(key);
      else if (input.isConnected) outOfSight.add(this);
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
  if (onlyReads()) return [];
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
