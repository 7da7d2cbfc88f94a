import { Watched } from "../common/async";
import { clamp } from "../common/format";
import type { Steps } from "../common/types";

/** The step that every panel shows. */
export class Playhead {
  readonly step: Watched<number>;
  readonly playing = new Watched(false);
  readonly speed = new Watched(1);
  /** Playing waits at a step until this is true of the next. */
  isReady: (step: number) => boolean = () => true;
  private animation = 0;

  constructor(
    public steps: Steps,
    readonly stepsPerSecond: number,
    opening: number,
    signal: AbortSignal,
  ) {
    this.step = new Watched(clamp(opening, steps.first, steps.last));
    signal.addEventListener("abort", () => this.pause());
  }

  seek(step: number): void {
    this.pause();
    this.step.set(clamp(Math.round(step), this.steps.first, this.steps.last));
  }

  move(by: number): void {
    this.seek(this.step.value + by);
  }

  toggle(): void {
    if (this.playing.value) return this.pause();
    if (this.step.value === this.steps.last) this.step.set(this.steps.first);
    this.playing.set(true);
    let exact = this.step.value;
    let then = performance.now();
    const advance = (now: number) => {
      const steps = (clamp(now - then, 0, 250) / 1000) * this.stepsPerSecond * this.speed.value;
      const next = Math.min(exact + steps, this.steps.last);
      then = now;
      if (this.isReady(Math.floor(next))) exact = next;
      this.step.set(Math.floor(exact));
      if (exact === this.steps.last) this.pause();
      else this.animation = requestAnimationFrame(advance);
    };
    this.animation = requestAnimationFrame(advance);
  }

  private pause(): void {
    cancelAnimationFrame(this.animation);
    this.playing.set(false);
  }
}
