import { get, getExact } from "../common/api";
import { Watched } from "../common/async";
import type { Params } from "../common/router";
import type { Blame, Frames, History, Inspection, Steps } from "../common/types";

const INSPECTED_VALUES = 3000;

export interface RerunOptions {
  mark: string;
  steps: Steps;
  /** A patched build that the worker already has. */
  build?: string;
  afresh?: 1;
  /** Where that takes over, as it did for its verdict, whatever becomes of the mark's window. */
  start?: number;
  /** The user chose that step, and it is the first of `steps`. */
  isStartChosen?: boolean;
  /** The step that is wanted first. */
  opening: number;
  signal: AbortSignal;
}

/** Some steps of a mark, as a worker re-runs them with one build. */
export class Rerun {
  /** Set once the worker has played all of the steps, after which any of them comes at once. */
  readonly end = new Watched<{ step: number; stopped: string | null } | undefined>(undefined);
  private playing: Promise<number> | undefined;

  constructor(readonly options: RerunOptions) {}

  /** Resolves to the last step that the game finished. */
  play(): Promise<number> {
    const { steps } = this.options;
    this.playing ??= this.ask<Frames>(get, "frames", {}).then(
      ({ last_step: step, stopped }) => {
        if (steps !== this.options.steps) return this.play();
        this.end.set({ step, stopped });
        return step;
      },
      (error: unknown) => {
        this.playing = undefined;
        throw error;
      },
    );
    return this.playing;
  }

  /** Goes on to a later last step. */
  extend(steps: Steps): void {
    this.options.steps = steps;
    this.playing = undefined;
    this.end.set(undefined);
  }

  /** A step in which the game stopped has no world, and nor has a later one. */
  lastWorldBy(step: number): number {
    return Math.min(step, this.end.value?.step ?? step);
  }

  frames(step: number, count: number): Promise<Frames> {
    return this.askAt<Frames>(get, "frames", step, { count });
  }

  inspect(step: number, path: string): Promise<Inspection> {
    return this.askAt<Inspection>(getExact, "inspect", step, { path, limit: INSPECTED_VALUES });
  }

  async history(path: string): Promise<History> {
    await this.play();
    return this.ask<History>(getExact, "history", { path });
  }

  /** It looks back past these steps, but not past where a patch takes over. */
  blame(step: number, path: string, signal: AbortSignal): Promise<Blame> {
    const { mark, build, afresh, start: from } = this.options;
    return get<Blame>(`marks/${mark}/rerun/blame`, { path, step, from, build, afresh }, signal);
  }

  /**
   * Reaching one step takes a fraction of the time of drawing and keeping all of them, so the
   * opening step has a re-run of its own. A patched build must start at the first step.
   */
  private async askAt<T>(getter: typeof getExact, view: string, step: number, params: Params) {
    const played = this.play();
    const usual = async () =>
      this.ask<T>(getter, view, { ...params, step: Math.min(step, await played) });
    if (this.end.value || this.options.build || step !== this.options.opening) return usual();
    played.catch(() => undefined); // Whoever asks next is told.
    return this.ask<T>(getter, view, { ...params, from: step, to: step }).catch(usual);
  }

  private ask<T>(getter: typeof getExact, view: string, params: Params): Promise<T> {
    const { mark, steps, build, afresh, start, isStartChosen, signal } = this.options;
    // A worker of 0.3.0 knows only `early`.
    const takeOver = build && !isStartChosen && { whole: 1, start, early: start ? undefined : 1 };
    const all = { from: steps.first, to: steps.last, build, afresh, ...takeOver, ...params };
    return getter<T>(`marks/${mark}/rerun/${view}`, all, signal);
  }
}
