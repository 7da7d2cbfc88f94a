// The cluster's health: what `tickrec status` prints, kept up to date.
import { get } from "../common/api";
import { poll } from "../common/async";
import { badge, type Tone } from "../common/badges";
import {
  cells,
  type Child,
  fill,
  h,
  messageOf,
  panel,
  problem,
  setTitle,
  table,
} from "../common/dom";
import { clamp, count, duration, size } from "../common/format";
import { PATIENCE_MS } from "../common/heartbeat";
import type { Visit } from "../common/router";
import type { Recorder, Status } from "../common/types";

const REFRESH_MS = 2000;
const MOST_ROWS = 100;
const TICK_LIMIT_US = 2000;
const SHARE_WARNING = 0.8;

type Bytes = "budget_bytes" | "used_bytes" | "share_bytes" | "held_bytes";

function meter(part: number, whole: number, tone: Tone = "plain"): HTMLElement {
  const bar = h("div", tone);
  bar.style.width = `${clamp((100 * part) / Math.max(whole, 1), 0, 100)}%`;
  return h("div", "meter", bar);
}

function shareTone(held: number, share: number): Tone {
  return held > SHARE_WARNING * share ? "warn" : "plain";
}

function card(title: string, tone: Tone, figure: string, unit: string, ...more: Child[]) {
  const lines = more.map((line) => (typeof line === "string" ? h("p", "", line) : line));
  const headline = h("div", `figure ${tone}`, figure, h("small", "", unit));
  return h("section", "card", h("h2", "", title), headline, ...lines);
}

function storageCards({ recorders }: Status): HTMLElement[] {
  const up = recorders.filter((recorder) => recorder.up);
  const sum = (key: Bytes) => up.reduce((total, recorder) => total + recorder[key], 0);
  const [used, budget] = [sum("used_bytes"), sum("budget_bytes")];
  const [held, share] = [sum("held_bytes"), sum("share_bytes")];
  const tone = shareTone(held, share);
  return [
    card(
      "Budget",
      "plain",
      size(used),
      `of ${size(budget)}`,
      meter(used, budget),
      "A full budget is normal: the oldest unmarked history makes room.",
    ),
    card(
      "Marks' share",
      tone,
      size(held),
      `of ${size(share)}`,
      meter(held, share, tone),
      "When it is full, F8 is refused until marks are released.",
    ),
  ];
}

function clusterCard(status: Status): HTMLElement {
  const { recorders, silent_recorders: silent, gateways, workers } = status;
  return card(
    "Recorders",
    silent > 0 ? "bad" : "plain",
    count(recorders.length - silent),
    `of ${count(recorders.filter(({ fenced }) => !fenced).length)} up`,
    `${count(gateways.length, "gateway")} and ${count(workers.length, "worker")} up`,
    `The ledger has ${count(status.ledger.keepers.length, "keeper")}`,
    `${count(status.live_sessions)} live of ${count(status.sessions, "session")}`,
  );
}

function marksCard({ marks, copies }: Status): HTMLElement {
  const { held = 0, short = 0, unreachable = 0, lost = 0 } = marks;
  return card(
    "Marks",
    unreachable + lost > 0 ? "bad" : short > 0 ? "warn" : "plain",
    count(held),
    `with all ${copies} copies`,
    `${count(short)} short of copies`,
    `${count(unreachable)} unreachable, ${count(lost)} lost`,
  );
}

function repairCard({ repair }: Status): HTMLElement {
  return card(
    "Repair",
    repair.waiting + repair.running > 0 ? "warn" : "plain",
    count(repair.waiting),
    `waiting, ${count(repair.running)} running`,
    `${count(repair.done)} done and ${count(repair.failed)} failed since this gateway started`,
  );
}

function ticksCard({ ticks }: Status): HTMLElement {
  const title = "Time added to ticks";
  if (ticks.rooms === 0) return card(title, "plain", "–", "", "No live room has reported yet.");
  const ms = (us: number) => `${(us / 1000).toFixed(2)} ms`;
  const tone = ticks.added_p999_us > TICK_LIMIT_US ? "bad" : "plain";
  return card(
    title,
    tone,
    ms(ticks.added_p999_us),
    `p99.9, worst of ${count(ticks.rooms, "room")}`,
    meter(ticks.added_p999_us, TICK_LIMIT_US, tone),
    `${count(ticks.steps_over_2ms)} of ${count(ticks.steps, "step")} over 2 ms, ` +
      `the longest ${ms(ticks.added_max_us)}`,
    `${count(ticks.unhashed_steps)} unhashed, ${count(ticks.unlogged_steps)} unlogged, ` +
      `${count(ticks.screenshots_dropped, "screenshot")} dropped`,
  );
}

function condition(recorder: Recorder): [Tone, string] {
  const { up, silent_ms, trouble, fenced, draining } = recorder;
  if (recorder.awaits_admission) return ["warn", "not admitted"];
  if (!up) return ["bad", `silent for ${duration(silent_ms)}`];
  if (fenced) return ["bad", "a copy, or moved: it does not count"];
  if (trouble) return ["bad", trouble];
  return draining ? ["warn", "draining"] : ["good", "up"];
}

function recorderRow(recorder: Recorder): HTMLElement {
  const usage = (part: number, whole: number, tone?: Tone) =>
    h("div", "usage", meter(part, whole, tone), `${size(part)} of ${size(whole)}`);
  const [tone, text] = condition(recorder);
  const { held_bytes: held, share_bytes: share, oldest_unix_ms: oldest } = recorder;
  return cells(
    "",
    h("strong", "", recorder.machine),
    badge(tone, "", text),
    h("code", "dim", recorder.address),
    recorder.zone || "–",
    count(recorder.live_sessions),
    usage(recorder.used_bytes, recorder.budget_bytes),
    usage(held, share, shareTone(held, share)),
    oldest > 0 ? duration(Date.now() - oldest) : "–",
  );
}

/** Those in trouble come first, so that they are seen among thousands. */
function recorderTable(recorders: Recorder[], wanted: string): Child[] {
  const byName = new Intl.Collator("en", { numeric: true });
  const isWell = (recorder: Recorder) => Number(condition(recorder)[0] === "good");
  const found = recorders
    .filter(({ machine, zone, address }) => `${machine} ${zone} ${address}`.includes(wanted))
    .sort((a, b) => isWell(a) - isWell(b) || byName.compare(a.machine, b.machine));
  const headings = ["Machine", "", "Address", "Zone", "Live", "Budget", "Marks' share", "History"];
  const hidden = found.length - MOST_ROWS;
  const rows = found.slice(0, MOST_ROWS).map(recorderRow);
  for (const row of rows) {
    for (const cell of [...row.children].slice(2) as HTMLTableCellElement[])
      cell.dataset["heading"] = headings[cell.cellIndex];
  }
  return [
    table(headings, rows),
    hidden > 0 && h("p", "hint", `${count(hidden)} more. Filter to find one.`),
  ];
}

/** The gateway's warnings, and what only this page needs or shows. */
function warningsOf({ warnings, workers, ticks }: Status): string[] {
  const all = [...warnings];
  if (workers.length === 0) {
    all.push(
      "no worker is up, so marks are not verified and this page cannot re-run them; start one with 'tickrec worker'",
    );
  }
  if (ticks.added_p999_us > TICK_LIMIT_US) all.push("recording adds over 2 ms to a room's ticks");
  if (ticks.unlogged_steps > 0) all.push("a live room has steps that were not logged");
  return all;
}

export async function healthView({ signal }: Visit): Promise<HTMLElement> {
  setTitle("Cluster");
  let status = await get<Status>("status", {}, signal);
  const warnings = h("div", "warnings");
  const cards = h("div", "cards");
  const recorders = h("div", "scroll");
  const filter = h("input", { type: "search", placeholder: "Machine, zone or address" });

  const draw = () => {
    const lines = warningsOf(status).map((warning) => h("p", "banner warn", messageOf(warning)));
    fill(warnings, ...(lines.length > 0 ? lines : [h("p", "banner good", "All is well.")]));
    fill(cards, clusterCard(status), ...storageCards(status));
    cards.append(marksCard(status), repairCard(status), ticksCard(status));
    fill(recorders, ...recorderTable(status.recorders, filter.value.trim()));
  };
  const refresh = async () => {
    try {
      const inTime = AbortSignal.any([signal, AbortSignal.timeout(PATIENCE_MS)]);
      status = await get<Status>("status", {}, inTime);
      draw();
    } catch (error) {
      fill(warnings, problem(error), h("p", "dim", "The figures below are out of date."));
    }
  };
  filter.oninput = draw;
  draw();
  poll(signal, () => REFRESH_MS, refresh);
  const heading = [h("h2", "", "Recorders"), h("span", "spacer"), filter];
  return h("div", "page health", warnings, cards, panel("recorders", heading, recorders));
}
