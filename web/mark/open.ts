// From a mark's id and a link's parameters to a Scene.
import { get } from "../common/api";
import { poll, Watched } from "../common/async";
import { messageOf, toast } from "../common/dom";
import { clamp, stepsText } from "../common/format";
import { numberIn, type Params, type Visit } from "../common/router";
import type { Mark, Report, Steps, Timeline } from "../common/types";
import { differenceIn, firstDifferingPath, reportOn } from "./compare";
import { Film } from "./film";
import { Playhead } from "./playhead";
import { Rerun } from "./rerun";
import type { Scene, Surroundings } from "./scene";
import { contains, MOST_STEPS, notHeld, stretchAround, stretchIn } from "./stretches";

const MOST_NEIGHBOURS = 200;
/** Screenshots and the proof arrive in the seconds after F8. Little changes later. */
const YOUNG_MS = 30_000;

export interface Opened {
  scene: Scene;
  /** Why it does not open at the step that the link names, if so. */
  missedStep: string | undefined;
  report: Report | undefined;
}

const NO_TIMELINE: Timeline = {
  runnable: null,
  checkpoints: [],
  gaps: [],
  unhashed: [],
  screenshots: [],
  drops: [],
};

function union<T>(one: T[], other: T[]): T[] {
  return [...new Map([...one, ...other].map((item) => [JSON.stringify(item), item])).values()];
}

/**
 * A mark gets its screenshots some seconds after F8, but its session has them at once, and also
 * knows of gaps. Any part may be out of reach: the mark still opens, and its world says what is wrong.
 */
async function surroundingsOf(mark: Mark, signal: AbortSignal): Promise<Surroundings> {
  const { id, session } = mark;
  const { last } = mark.window;
  const first = Math.max(mark.asked.first, last - MOST_STEPS);
  const getOr = <T>(otherwise: T, path: string, params: Params = {}) =>
    get<T>(path, params, signal).catch(() => otherwise);
  const [own, sessions, { marks }] = await Promise.all([
    getOr(NO_TIMELINE, `marks/${id}/timeline`),
    getOr(NO_TIMELINE, `sessions/${session}/timeline`, { first, last }),
    getOr({ marks: [] as Mark[] }, "marks", { session, limit: MOST_NEIGHBOURS }),
  ]);
  const inOrder = (a: { step: number }, b: { step: number }) => a.step - b.step;
  return {
    ...own,
    checkpoints: union(own.checkpoints, sessions.checkpoints).sort(inOrder),
    screenshots: union(own.screenshots, sessions.screenshots).sort(inOrder),
    drops: union(own.drops, sessions.drops),
    gaps: union(
      own.gaps,
      sessions.gaps.filter((gap) => gap.last < mark.window.first),
    ),
    neighbours: marks.filter((other) => other.id !== id),
  };
}

/** The window, and whatever is held without a break around it. */
function heldSteps({ window: { first, last } }: Mark, { runnable }: Timeline): Steps {
  return runnable && runnable.first <= first && runnable.last >= last ? runnable : { first, last };
}

/** A link's own stretch gives way to its step. */
function stepsToPlay(mark: Mark, held: Steps, query: URLSearchParams): Steps {
  const [step, named] = [numberIn(query, "step"), stretchIn(query, held)];
  if (named && (step === undefined || contains(named, step))) return named;
  return stretchAround(step ?? mark.step, mark, held);
}

/**
 * Of the steps that a verdict is on, those that are shown. The patch takes over at the first, so
 * that is never after its first difference, where the mark holds one as early.
 */
function stepsToCompare(mark: Mark, held: Steps, report: Report, difference?: number): Steps {
  const around = stretchAround(difference === undefined ? mark.step : difference - 1, mark, held);
  return { first: around.first, last: clamp(report.last_step, around.first, around.last) };
}

/** A worker takes ten seconds to find that a step hangs, and the one before comes at once. */
function usualStep({ origin, step }: Mark): number {
  return origin === "hang" ? step - 1 : step;
}

/** Adds the aftermath to the timeline. A comparison keeps to the steps that its verdict is on. */
function playOn({ held, playhead, lastStep, films, build }: Scene): void {
  const { first } = playhead.steps;
  const last = Math.min(held.value.last, first + MOST_STEPS);
  if (build || last <= lastStep.value) return;
  playhead.steps = { first, last };
  films[0].rerun.extend(playhead.steps);
  lastStep.set(last);
}

function keepFresh({ mark, surroundings, held, signal }: Scene): void {
  const isYoung = () => Math.abs(Date.now() - mark.value.made_unix_ms) < YOUNG_MS;
  const refreshMark = async () => {
    const before = mark.value;
    const fresh = await get<Mark>(`marks/${before.id}`, {}, signal);
    if (mark.value === before) mark.set(fresh); // Or else it was edited meanwhile.
  };
  const refreshSurroundings = async () => {
    const fresh = mark.value;
    if (fresh.released) return;
    const around = await surroundingsOf(fresh, signal);
    const changed = JSON.stringify(around) !== JSON.stringify(surroundings.value);
    if (!changed || !around.runnable) return;
    surroundings.set(around);
    held.set(heldSteps(fresh, around));
  };
  poll(signal, () => (isYoung() ? 1000 : 3000), refreshMark);
  poll(signal, () => (isYoung() ? 1000 : 20_000), refreshSurroundings);
}

const afreshIn = (query: URLSearchParams) => (query.get("afresh") === "1" ? 1 : undefined);

/** If it cannot be had, as when a link outlives the worker's copy of a build, the mark opens alone. */
async function comparisonOf(mark: Mark, chosen: Steps | undefined, { query, signal }: Visit) {
  const build = query.get("build");
  if (!build) return undefined;
  return reportOn(mark.id, chosen, build, afreshIn(query), signal).catch((error: unknown) => {
    if (!signal.aborted) toast(`The comparison cannot be shown. ${messageOf(error)}`, "bad");
    return undefined;
  });
}

function whyNotAt(query: URLSearchParams, { playhead, held }: Scene): string | undefined {
  const asked = numberIn(query, "step");
  if (!query.has("step") || asked === playhead.step.value) return undefined;
  const instead = `This is step ${playhead.step.value}.`;
  if (asked === undefined) return `The link's step is not a number. ${instead}`;
  if (!contains(held.value, asked)) return `${notHeld(asked, held.value)} ${instead}`;
  return `Step ${asked} is not in this comparison, of ${stepsText(playhead.steps)}. ${instead}`;
}

export async function openMark(mark: Mark, visit: Visit): Promise<Opened> {
  const { query, signal } = visit;
  const surroundings = await surroundingsOf(mark, signal);
  const held = heldSteps(mark, surroundings);
  const chosen = stretchIn(query, held);
  const report = await comparisonOf(mark, chosen, visit);
  const build = report?.build;
  const afresh = report && afreshIn(query);
  const firstDifference = report && (differenceIn(report) ?? report.patched?.stop)?.step;
  const steps = report
    ? (chosen ?? stepsToCompare(mark, held, report, firstDifference))
    : stepsToPlay(mark, held, query);
  const usualPath = report && !query.has("step") ? firstDifferingPath(report) : "";
  const differsHere = firstDifference !== undefined && contains(steps, firstDifference);

  const wanted = numberIn(query, "step") ?? (differsHere ? firstDifference : usualStep(mark));
  const playhead = new Playhead(steps, mark.steps_per_second || 30, wanted, signal);
  const options = { mark: mark.id, steps, opening: playhead.step.value, signal };
  const original = new Film(new Rerun(options), playhead.step);
  const patched =
    build &&
    report.verdict !== "inconclusive" &&
    new Film(
      new Rerun({ ...options, build, afresh, whole: chosen ? undefined : 1 }),
      playhead.step,
    );
  const lostFrom = steps.first === mark.window.first ? mark.asked.first : steps.first;
  const scene: Scene = {
    mark: new Watched(mark),
    surroundings: new Watched(surroundings),
    held: new Watched(held),
    playhead,
    lastStep: new Watched(steps.last),
    firstShown: clamp(lostFrom, steps.first - MOST_STEPS, steps.first),
    build,
    chosen: report && chosen,
    afresh,
    films: patched ? [original, patched] : [original],
    path: new Watched(query.get("path") ?? usualPath ?? ""),
    client: new Watched(
      numberIn(query, "client") ?? (mark.client || (surroundings.screenshots[0]?.client ?? 0)),
    ),
    firstDifference,
    firstDiffering: (report && differenceIn(report))?.fields.map(({ path }) => path) ?? [],
    signal,
  };
  playhead.isReady = (step) => scene.films.every((film) => film.at(step));
  keepFresh(scene);
  if (!query.has("to")) scene.held.watch(() => playOn(scene));
  return { scene, missedStep: whyNotAt(query, scene), report };
}
