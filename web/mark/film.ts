import { oneAtATime, sleep, Watched } from "../common/async";
import type { Steps } from "../common/types";
import { Frame } from "./frame";
import type { Rerun } from "./rerun";

/** Frames are kept this far to each side of the playhead: for Ashfall, about 45 kB each. */
const REACH_STEPS = 1500;
/** Few enough that a jump, or the inspector, does not wait long behind one request. */
const FETCH_STEPS = 30;
const RETRY_MS = 3000;

/** A re-run's frames. It fetches those nearest the playhead first, so that scrubbing finds them. */
export class Film {
  /** Goes up whenever frames arrive. */
  readonly arrivals = new Watched(0);
  readonly error = new Watched<unknown>(undefined);
  private readonly frames = new Map<number, Frame>();

  constructor(
    readonly rerun: Rerun,
    private readonly playhead: Watched<number>,
  ) {
    const fetchAll = oneAtATime(() => this.fetchAll());
    playhead.watch(fetchAll);
    rerun.end.watch(fetchAll);
  }

  /** Past the step at which the game stopped, this is its last frame. */
  at(step: number): Frame | undefined {
    return this.frames.get(Math.min(step, this.steps.last));
  }

  /** The unbroken runs of steps that it has. */
  loaded(): Steps[] {
    const runs: Steps[] = [];
    for (const step of [...this.frames.keys()].sort((a, b) => a - b)) {
      const run = runs.at(-1);
      if (run?.last === step - 1) run.last = step;
      else runs.push({ first: step, last: step });
    }
    return runs;
  }

  private get steps(): Steps {
    const { first, last } = this.rerun.options.steps;
    return { first, last: this.rerun.end.value?.step ?? last };
  }

  private async fetchAll(): Promise<void> {
    const { signal } = this.rerun.options;
    for (let run = this.nextRun(); run && !signal.aborted; run = this.nextRun()) {
      try {
        this.keep(Frame.unpack(await this.rerun.frames(run.first, run.last - run.first + 1)));
        await this.rerun.play();
        this.error.set(undefined);
      } catch (error) {
        this.error.set(error);
        await sleep(RETRY_MS);
      }
    }
  }

  private keep(frames: Frame[]): void {
    for (const frame of frames) this.frames.set(frame.step, frame);
    const here = Math.min(this.playhead.value, this.steps.last);
    for (const step of this.frames.keys()) {
      if (Math.abs(step - here) > REACH_STEPS + FETCH_STEPS) this.frames.delete(step);
    }
    this.arrivals.set(this.arrivals.value + 1);
  }

  /** The missing steps nearest to the playhead. */
  private nextRun(): Steps | undefined {
    const { first, last } = this.steps;
    const here = Math.min(this.playhead.value, last);
    const isMissing = (step: number) => step >= first && step <= last && !this.frames.has(step);
    for (let distance = 0; distance <= REACH_STEPS; distance++) {
      for (const way of [1, -1]) {
        const near = here + way * distance;
        if (!isMissing(near)) continue;
        let far = near;
        while (Math.abs(far - near) + 1 < FETCH_STEPS && isMissing(far + way)) far += way;
        return { first: Math.min(near, far), last: Math.max(near, far) };
      }
    }
    return undefined;
  }
}
