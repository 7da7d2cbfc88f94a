// How one page of marks is divided: by room and time, or by bug.
import { badge } from "../common/badges";
import { type Child, h, link, userText } from "../common/dom";
import { count, dateTime, frameText } from "../common/format";
import { address } from "../common/router";
import type { Mark, MarkGroup, MarkGroups } from "../common/types";

/** Marks of one room that are further apart than this are about different playtests. */
const PLAYTEST_GAP_MS = 10 * 60_000;

export interface Section {
  head: Child[];
  marks: Mark[];
  /** Its marks may be of any rooms, so each row names its own. */
  spansRooms?: true;
}

type Playtest = [newest: Mark, ...older: Mark[]];

/** The bin is in the order of release, so a mark may be newer than the one before it. */
function playtestsOf(newestFirst: Mark[]): Playtest[] {
  const playtests: Playtest[] = [];
  const latest = new Map<string, Playtest>();
  for (const mark of newestFirst) {
    const playtest = latest.get(mark.room);
    const previous = playtest?.at(-1);
    if (
      playtest &&
      previous &&
      Math.abs(previous.made_unix_ms - mark.made_unix_ms) <= PLAYTEST_GAP_MS
    ) {
      playtest.push(mark);
    } else {
      const fresh: Playtest = [mark];
      playtests.push(fresh);
      latest.set(mark.room, fresh);
    }
  }
  return playtests;
}

export function byRoom(newestFirst: Mark[]): Section[] {
  return playtestsOf(newestFirst).map((marks) => {
    const [{ room, map, made_unix_ms }] = marks;
    const heading = h(
      "header",
      "",
      link(address("/", { room }), "room", userText(room || "unnamed room")),
      h("span", "", userText(map)),
      made_unix_ms > 0 && h("span", "", dateTime(made_unix_ms)),
      h("span", "", count(marks.length, "mark")),
    );
    return { head: [heading], marks };
  });
}

function sectionOf({ kind, title, stack, marks: ids }: MarkGroup, marks: Mark[]): Section {
  const heading = h(
    "header",
    "",
    kind !== "other" && badge(kind === "crash" || kind === "hang" ? "bad" : "plain", "", kind),
    h("span", "bug", userText(title)),
    h("span", "", count(ids.length, "mark")),
    marks.length < ids.length && h("span", "", `${marks.length} on this page`),
    marks.length === 0 && link(address(`/marks/${ids[0]}`), "", "Open the newest"),
  );
  const callers = stack.slice(1).map((frame) => h("li", "", `from ${frameText(frame)}`));
  const head = [heading, callers.length > 0 && h("ul", "callers", ...callers)];
  return { head, marks, spansRooms: true };
}

/** The groups are of the whole search, so some of their marks may be on other pages. */
export function byBug(newestFirst: Mark[], found: MarkGroups): Section[] {
  const { total, grouped, total_groups: groupCount, groups } = found;
  const rest = new Map(newestFirst.map((mark) => [mark.id, mark]));
  const sections = groups.map((group) => {
    const marks = group.marks.flatMap((id) => rest.get(id) ?? []);
    for (const { id } of marks) rest.delete(id);
    return sectionOf(group, marks);
  });
  const reasons = [
    grouped < total && `Only the newest ${count(grouped, "mark")} are grouped.`,
    groups.length < groupCount && `Only ${groups.length} of ${count(groupCount)} groups are shown.`,
  ].filter(Boolean);
  if (rest.size === 0 && reasons.length === 0) return sections;
  const heading = h("header", "", h("span", "bug", "not grouped"), reasons.join(" "));
  return [...sections, { head: [heading], marks: [...rest.values()], spansRooms: true }];
}
