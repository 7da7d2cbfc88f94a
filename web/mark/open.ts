// From a mark's id and a link's parameters to a Scene.
import { get, mayPass } from "../common/api";
import { poll, Watched } from "../common/async";
import { messageOf, toast } from "../common/dom";
import { clamp } from "../common/format";
import { numberIn, type Params, type Visit } from "../common/router";
import type { Mark, Report, Steps, Timeline } from "../common/types";
import { differenceIn, firstDifferingPath, reportOn } from "./compare";
import { Film } from "./film";
import { Playhead } from "./playhead";
import { Rerun } from "./rerun";
import type { Ends, Scene, Surroundings } from "./scene";
import { contains, MOST_STEPS, stretchAround, stretchIn, whyNotShown } from "./stretches";

const MOST_NEIGHBOURS = 200;
/** Screenshots and the proof arrive in the seconds after F8. Little changes later. */
const YOUNG_MS = 30_000;
/** The signals by which a game ends itself: SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE and SIGSEGV. */
const FAULTS = [4, 5, 6, 7, 8, 11];

export interface Opened {
  scene: Scene;
  /** Why it does not open at the step that the link names, or else at the first difference, if so. */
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
    isKnown: own !== NO_TIMELINE && mark.state !== "unreachable",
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

/** Of the steps that a verdict is on, the stretch that has `wanted`. */
function stepsToCompare(mark: Mark, held: Steps, compared: Steps, wanted: number): Steps {
  const around = stretchAround(clamp(wanted, compared.first, compared.last), mark, held);
  const first = clamp(compared.first, around.first, around.last);
  return { first, last: clamp(compared.last, first, around.last) };
}

/** A worker takes ten seconds to find that a step hangs, and the one before comes at once. */
function usualStep({ origin, signal, step }: Mark): number {
  const mayHang = origin === "hang" || (origin === "crash" && !FAULTS.includes(signal ?? 0));
  return mayHang ? step - 1 : step;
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
  poll(
    signal,
    () => (isYoung() ? 1000 : surroundings.value.isKnown ? 20_000 : 3000),
    refreshSurroundings,
  );
}

/** A link with no `from` gets none: that would ask another question than `tickrec rerun` does. */
function endsChosen({ window }: Mark, held: Steps, query: URLSearchParams): Ends {
  if (!query.has("build") || (!query.has("from") && !query.has("to"))) return {};
  const ends = {
    from: query.get("from") ?? "0",
    to: query.get("to") ?? String(window.last),
  };
  const chosen = stretchIn(new URLSearchParams(ends), held);
  if (chosen)
    return query.has("from") ? { from: chosen.first, to: chosen.last } : { to: chosen.last };
  toast("The link's steps make no sense, so the mark's window is compared.", "bad");
  return {};
}

const afreshIn = (query: URLSearchParams) => (query.get("afresh") === "1" ? 1 : undefined);

/**
 * If it cannot be had, the mark opens alone. It is `awaited` if that may pass, as while no worker
 * runs, and not if a link has outlived the workers' copies of its build.
 */
async function comparisonOf(
  mark: Mark,
  chosen: Ends,
  { query, signal }: Visit,
): Promise<{ report?: Report; awaited?: Params }> {
  const [build, afresh] = [query.get("build"), afreshIn(query)] as const;
  if (!build) return {};
  const comparison = { build, afresh, ...chosen };
  try {
    return { report: await reportOn(mark, comparison, signal) };
  } catch (error) {
    if (mayPass(error)) return { awaited: comparison };
    toast(`The comparison cannot be shown. ${messageOf(error)}`, "bad");
    return {};
  }
}

function whyNotAt(query: URLSearchParams, scene: Scene): string | undefined {
  const { playhead, firstDifference, held } = scene;
  const asked = numberIn(query, "step");
  const instead = `This is step ${playhead.step.value}.`;
  if (!query.has("step")) {
    if (firstDifference === undefined || contains(held.value, firstDifference)) return undefined;
    return `The first difference cannot be shown. ${whyNotShown(scene, firstDifference)} ${instead}`;
  }
  if (asked === playhead.step.value) return undefined;
  if (asked === undefined) return `The link's step is not a number. ${instead}`;
  return `${whyNotShown(scene, asked)} ${instead}`;
}

export async function openMark(mark: Mark, visit: Visit): Promise<Opened> {
  const { query, signal } = visit;
  const surroundings = await surroundingsOf(mark, signal);
  const held = heldSteps(mark, surroundings);
  const chosen = endsChosen(mark, held, query);
  const { report, awaited } = await comparisonOf(mark, chosen, visit);
  const build = report?.build;
  const afresh = report && afreshIn(query);
  const firstDifference = report && (differenceIn(report) ?? report.patched?.stop)?.step;
  const isStartChosen = chosen.from !== undefined;
  const compared = report && {
    first: chosen.from ?? report.first_step,
    last: chosen.to ?? report.last_step,
  };
  const isDifferenceHeld = firstDifference !== undefined && contains(held, firstDifference);
  const usual = isDifferenceHeld ? firstDifference - 1 : mark.step;
  const steps = compared
    ? isStartChosen
      ? compared
      : stepsToCompare(mark, held, compared, numberIn(query, "step") ?? usual)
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
      new Rerun({
        ...options,
        build,
        afresh,
        start: chosen.from ?? report.first_step,
        isStartChosen,
      }),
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
    patchOptions:
      (report && report.has_library !== false ? " --build PATCHED.so" : "") +
      (report?.has_files ? " --file CHANGED" : ""),
    awaited,
    compared,
    chosen: report ? chosen : {},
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
