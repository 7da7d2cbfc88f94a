/** A value that tells its watchers when it changes. */
export class Watched<T> {
  private readonly watchers: ((value: T) => void)[] = [];

  constructor(private current: T) {}

  get value(): T {
    return this.current;
  }

  set(value: T): void {
    if (value === this.current) return;
    this.current = value;
    for (const watcher of this.watchers) watcher(value);
  }

  /** Calls `watcher` now too. */
  watch(watcher: (value: T) => void): void {
    this.watchers.push(watcher);
    watcher(this.current);
  }
}

export function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

/**
 * Returns a function that starts `job`. Calls made while it runs cause one more run after it, so a
 * fast scrub has one request in flight and still ends on the right answer.
 */
export function oneAtATime(job: () => Promise<void>): () => void {
  let wanted = false;
  let running = false;
  const run = async () => {
    running = true;
    try {
      while (wanted) {
        wanted = false;
        await job();
      }
    } finally {
      running = false;
    }
  };
  return () => {
    wanted = true;
    if (!running) void run();
  };
}

/** Returns a function that has `draw` called once, before the next paint. */
export function beforePaint(draw: () => void): () => void {
  let asked = false;
  return () => {
    if (asked) return;
    asked = true;
    requestAnimationFrame(() => {
      asked = false;
      draw();
    });
  };
}

/** Repeats `refresh` while the tab is visible. After a failure, the next round tries again. */
export function poll(
  signal: AbortSignal,
  pauseMs: () => number,
  refresh: () => Promise<void>,
): void {
  const round = async () => {
    if (signal.aborted) return;
    if (!document.hidden) await refresh().catch(() => undefined);
    setTimeout(() => void round(), pauseMs());
  };
  setTimeout(() => void round(), pauseMs());
}
