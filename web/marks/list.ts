// One page of marks, grouped by room and time, with one of them selected.
import { getImage } from "../common/api";
import { sleep, Watched } from "../common/async";
import { badgesOf, noteOf, tagsOf } from "../common/badges";
import { fill, h, link, userText } from "../common/dom";
import { FactsEditor } from "../common/facts";
import { clamp, count, dateTime, shortId, time } from "../common/format";
import { address } from "../common/router";
import type { Mark, MarkList } from "../common/types";

/** Marks of one room that are further apart than this are about different playtests. */
const GROUP_GAP_MS = 10 * 60_000;
/** A mark's screenshots are added within this time after F8. */
const UPLOAD_MS = 20_000;
const THUMBNAIL_ATTEMPTS = 5;

export interface Row {
  mark: Watched<Mark>;
  element: HTMLElement;
  thumbnail: HTMLElement;
  editor: FactsEditor;
}

type Group = [newest: Mark, ...older: Mark[]];

function groupsOf(newestFirst: Mark[]): Group[] {
  const groups: Group[] = [];
  const latest = new Map<string, Group>();
  for (const mark of newestFirst) {
    const group = latest.get(mark.room);
    const previous = group?.at(-1);
    if (group && previous && previous.made_unix_ms - mark.made_unix_ms <= GROUP_GAP_MS) {
      group.push(mark);
    } else {
      const fresh: Group = [mark];
      groups.push(fresh);
      latest.set(mark.room, fresh);
    }
  }
  return groups;
}

function headingOf(group: Group): HTMLElement {
  const [{ room, map, made_unix_ms }] = group;
  return h(
    "header",
    "",
    link(address("/", { room }), "room", userText(room || "unnamed room")),
    h("span", "", userText(map)),
    h("span", "", dateTime(made_unix_ms)),
    h("span", "", count(group.length, "mark")),
  );
}

function rowOf(first: Mark): Row {
  const mark = new Watched(first);
  const href = `/marks/${first.id}`;
  const thumbnail = h("a", { href, className: "thumbnail", tabIndex: -1 });
  const badges = h("div", "badges");
  mark.watch((now) => fill(badges, ...badgesOf(now)));
  const editor = new FactsEditor(mark);
  const byline = h(
    "div",
    "byline",
    first.tester && h("span", "tester", userText(first.tester)),
    h("span", "", time(first.made_unix_ms)),
    h("span", "", `step ${first.step}`),
    h("code", "", shortId(first.id)),
    ...tagsOf(first),
  );
  const summary = h("div", "summary", link(href, "note", noteOf(first)), byline);
  const element = h("article", "mark-row", thumbnail, summary, badges, editor.element);
  return { mark, element, thumbnail, editor };
}

async function showThumbnail(mark: Mark, place: HTMLElement, signal: AbortSignal): Promise<void> {
  for (let attempt = 1; !signal.aborted; attempt++) {
    const src = await getImage(`marks/${mark.id}/thumbnail`, signal).catch(() => undefined);
    fill(place, src ? h("img", { src, alt: "" }) : "no image");
    const mayStillArrive = Date.now() - mark.made_unix_ms < UPLOAD_MS;
    if (src || !mayStillArrive || attempt === THUMBNAIL_ATTEMPTS) return;
    await sleep(UPLOAD_MS / THUMBNAIL_ATTEMPTS);
  }
}

export class MarkRows {
  readonly element = h("div", "groups");
  private readonly rows: Row[] = [];
  private index = 0;

  constructor(marks: Mark[], signal: AbortSignal) {
    for (const group of groupsOf(marks)) {
      const rows = group.map(rowOf);
      this.rows.push(...rows);
      this.element.append(
        h("section", "group", headingOf(group), ...rows.map((row) => row.element)),
      );
    }
    this.rows.forEach((row, index) => (row.element.onpointerdown = () => this.select(index)));
    this.select(0);
    this.loadThumbnailsInSight(signal);
  }

  get selected(): Row | undefined {
    return this.rows[this.index];
  }

  move(by: number): void {
    this.select(this.index + by);
    this.selected?.element.scrollIntoView({ block: "nearest" });
  }

  moveTo(id: string): void {
    const index = this.rows.findIndex((row) => row.mark.value.id === id);
    if (index >= 0) this.move(index - this.index);
  }

  /** Refreshes the rows that are not edited meanwhile. Returns how many marks have no row. */
  async update(listing: Promise<MarkList>): Promise<number> {
    const rows = this.rows.map(({ mark }) => ({ mark, before: mark.value }));
    const fresh = new Map((await listing).marks.map((mark) => [mark.id, mark]));
    for (const { mark, before } of rows) {
      if (mark.value === before) mark.set(fresh.get(before.id) ?? before);
      fresh.delete(before.id);
    }
    return fresh.size;
  }

  private select(index: number): void {
    this.selected?.element.classList.remove("selected");
    this.index = clamp(index, 0, this.rows.length - 1);
    this.selected?.element.classList.add("selected");
  }

  private loadThumbnailsInSight(signal: AbortSignal): void {
    const load = ({ mark, thumbnail }: Row) => void showThumbnail(mark.value, thumbnail, signal);
    const observer = new IntersectionObserver((entries) => {
      for (const { target } of entries.filter((entry) => entry.isIntersecting)) {
        observer.unobserve(target);
        this.rows.filter((row) => row.element === target).forEach(load);
      }
    });
    for (const row of this.rows) observer.observe(row.element);
    signal.addEventListener("abort", () => observer.disconnect());
  }
}
