// One page of marks, in sections, with one of them selected.
import { get, getImage, persist } from "../common/api";
import { sleep, Watched } from "../common/async";
import { badgesOf, noteOf, tagsOf } from "../common/badges";
import { fill, h, link, userText } from "../common/dom";
import { FactsEditor } from "../common/facts";
import { clamp, dateTime, shortId, time } from "../common/format";
import { address } from "../common/router";
import type { Mark, MarkList } from "../common/types";
import { restoreButton } from "../mark/bin";
import type { Section } from "./sections";

/** A mark's screenshots are added within this time after F8. */
const UPLOAD_MS = 20_000;
const THUMBNAIL_ATTEMPTS = 5;

export interface Row {
  mark: Watched<Mark>;
  element: HTMLElement;
  thumbnail: HTMLElement;
  editor: FactsEditor;
  /** False once the search no longer finds it: it was edited, released or pushed off the page. */
  isListed: boolean;
}

function rowOf(first: Mark, { spansRooms, marks: [head] }: Section): Row {
  const day = (mark?: Mark) => new Date(mark?.made_unix_ms ?? 0).toDateString();
  const needsDate = spansRooms ?? day(first) !== day(head);
  const mark = new Watched(first);
  const href = address(`/marks/${first.id}`);
  const thumbnail = h("a", { href, className: "thumbnail", tabIndex: -1 });
  const badges = h("div", "badges");
  mark.watch((now) => fill(badges, ...badgesOf(now)));
  const restoring = h("div", "restoring");
  let offered: number | undefined;
  mark.watch((now) => {
    const version = now.released?.until_unix_ms ? now.version : undefined;
    if (version !== offered) fill(restoring, version !== undefined && restoreButton(now));
    offered = version;
  });
  const editor = new FactsEditor(mark);
  const byline = h(
    "div",
    "byline",
    first.tester && h("span", "tester", userText(first.tester)),
    spansRooms && first.room && h("span", "", userText(first.room)),
    // A gateway that started after a release knows only the mark's id.
    first.session && h("span", "", (needsDate ? dateTime : time)(first.made_unix_ms)),
    first.session && h("span", "", `step ${first.step}`),
    h("code", "", shortId(first.id)),
  );
  let tags: HTMLElement[] = [];
  mark.watch((now) => {
    if (tags.map((tag) => tag.textContent).join("\n") === now.tags.join("\n")) return;
    for (const tag of tags) tag.remove();
    byline.append(...(tags = tagsOf(now)));
  });
  const summary = h("div", "summary", link(href, "note", noteOf(first)), byline);
  const element = h("article", "mark-row", thumbnail, summary, badges, restoring, editor.element);
  return { mark, element, thumbnail, editor, isListed: true };
}

async function showThumbnail(mark: Mark, place: HTMLElement, signal: AbortSignal): Promise<void> {
  for (let attempt = 1; !signal.aborted; attempt++) {
    const load = () => getImage(`marks/${mark.id}/thumbnail`, signal);
    const src = await persist(signal, load, () => fill(place, "out of reach")).catch(
      () => undefined,
    );
    fill(place, src ? h("img", { src, alt: "" }) : "no image");
    const mayStillArrive = Date.now() - mark.made_unix_ms < UPLOAD_MS;
    if (src || !mayStillArrive || attempt === THUMBNAIL_ATTEMPTS) return;
    await sleep(UPLOAD_MS / THUMBNAIL_ATTEMPTS);
  }
}

export class MarkRows {
  readonly element = h("div", "groups");
  private readonly rows: Row[] = [];
  private readonly inSight = new Set<Row>();
  /** -1 while none is selected. */
  private index = -1;

  constructor(
    sections: Section[],
    private readonly signal: AbortSignal,
  ) {
    for (const section of sections) {
      const rows = section.marks.map((mark) => rowOf(mark, section));
      this.rows.push(...rows);
      this.element.append(
        h("section", "group", ...section.head, ...rows.map((row) => row.element)),
      );
    }
    for (const [index, { element }] of this.rows.entries()) {
      for (const event of ["pointerdown", "focusin"])
        element.addEventListener(event, () => this.select(index));
    }
    this.watchWhatIsInSight();
  }

  get isEmpty(): boolean {
    return this.rows.length === 0;
  }

  get selected(): Row | undefined {
    return this.rows[this.index];
  }

  move(by: number): void {
    this.select(this.index + by);
    this.selected?.element.scrollIntoView({ block: "nearest" });
  }

  /** False if that mark has no row. */
  selectMark(id: string): boolean {
    const index = this.rows.findIndex((row) => row.mark.value.id === id);
    if (index >= 0) this.select(index);
    return index >= 0;
  }

  /** Refreshes the rows that are not edited meanwhile. Returns the marks that have no row. */
  async update(listing: Promise<MarkList>): Promise<Mark[]> {
    const rows = this.rows.map((row) => ({ row, before: row.mark.value }));
    const fresh = new Map((await listing).marks.map((mark) => [mark.id, mark]));
    for (const { row, before } of rows) {
      const now = fresh.get(before.id);
      fresh.delete(before.id);
      row.isListed = now !== undefined;
      if (now && row.mark.value === before) row.mark.set(now);
    }
    await Promise.all([...this.inSight].map((row) => this.updateIfUnlisted(row)));
    return [...fresh.values()];
  }

  private async updateIfUnlisted({ mark, isListed }: Row): Promise<void> {
    if (isListed) return;
    const before = mark.value;
    const now = await get<Mark>(`marks/${before.id}`, {}, this.signal).catch(() => before);
    if (mark.value === before) mark.set(now);
  }

  private select(index: number): void {
    this.selected?.element.classList.remove("selected");
    this.index = clamp(index, 0, this.rows.length - 1);
    this.selected?.element.classList.add("selected");
  }

  private watchWhatIsInSight(): void {
    const rows = new Map<Element, Row>(this.rows.map((row) => [row.element, row]));
    const withoutThumbnail = new Set(this.rows);
    const observer = new IntersectionObserver((entries) => {
      for (const { target, isIntersecting } of entries) {
        const row = rows.get(target);
        if (!row) continue;
        this.inSight[isIntersecting ? "add" : "delete"](row);
        if (!isIntersecting) continue;
        void this.updateIfUnlisted(row);
        if (withoutThumbnail.delete(row))
          void showThumbnail(row.mark.value, row.thumbnail, this.signal);
      }
    });
    for (const row of this.rows) observer.observe(row.element);
    this.signal.addEventListener("abort", () => observer.disconnect());
  }
}
