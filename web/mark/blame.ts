// "What wrote this?": what `tickrec blame` says of the inspected value.
import { persist } from "../common/api";
import { button, type Child, fill, h, messageOf, problem, userText } from "../common/dom";
import { count, frameText, stepsText } from "../common/format";
import { address } from "../common/router";
import type { Blame, Write } from "../common/types";
import { blameCommand, commandLine } from "./commands";
import type { Rerun } from "./rerun";
import { type Scene, SIDES } from "./scene";
import { canShow, goTo, whyNotShown } from "./stretches";

function culpritText({ at, stack }: Write): string {
  if (at) return frameText(at);
  if (stack.length > 0) return "In code without debug information";
  return "No write could be seen. Look at what holds the value.";
}

function writeOf(scene: Scene, write: Write): HTMLElement {
  const { step, stack } = write;
  const isHeld = canShow(scene, step);
  const when = isHeld ? button("link", () => goTo(scene, step), `Step ${step}`) : `Step ${step}`;
  return h(
    "div",
    "write",
    h("p", "change", when, ": ", userText(write.old), " → ", userText(write.new)),
    h("p", "culprit", culpritText(write)),
    write.on_path &&
      h("p", "", "That changed a pointer, a container or a table on the way to the value."),
    stack.length > 0 && h("ol", "stack", ...stack.map((frame) => h("li", "", frameText(frame)))),
    !isHeld && h("p", "dim", whyNotShown(scene, step)),
  );
}

function answerOf(scene: Scene, blame: Blame): Child[] {
  const { first_step: first, last_step: last, silent_recorders: silent } = blame;
  const write = blame.writes.at(-1);
  const unchanged = `It is ${blame.value} in all of ${stepsText({ first, last })}.`;
  const caution = (text: string) => h("p", "banner warn", text);
  const unhashed = blame.unverified_steps.map(([first, last]) => stepsText({ first, last }));
  return [
    write
      ? writeOf(scene, write)
      : h("p", "hint", unchanged, first > 0 && " Earlier steps were not searched."),
    silent > 0 &&
      caution(`${count(silent, "recorder")} cannot be heard, so this may be incomplete.`),
    unhashed.length > 0 &&
      caution(`Unverified: the live room has no hash of ${unhashed.join(", ")}.`),
  ];
}

const MOST_KEPT = 50;

/** The last answer about each value of each build, for whoever comes back to it. */
const kept = new Map<string, { step: number; blame: Blame }>();

function keyOf({ path }: Scene, { options: { mark, build, afresh, start } }: Rerun): string {
  return address(mark, { build, afresh, start, path: path.value });
}

function keep(key: string, step: number, blame: Blame): void {
  kept.delete(key);
  kept.set(key, { step, blame });
  for (const oldest of [...kept.keys()].slice(0, -MOST_KEPT)) kept.delete(oldest);
}

function titled({ films }: Scene, side: number, step: number, ...answer: Child[]): HTMLElement {
  const title = films[1] ? `${SIDES[side]}: last write` : "Last write";
  return h("div", "", h("h3", "", `${title} up to step ${step}`), ...answer);
}

/** An answer names the step that it looks back from, and stays while the playhead moves. */
export class BlameSection {
  private readonly answers = h("div", "");
  readonly element = h(
    "div",
    { className: "blame", hidden: true },
    button("", () => this.ask(), "What wrote this?"),
    this.answers,
  );
  private asking = new AbortController();

  constructor(private readonly scene: Scene) {
    scene.signal.addEventListener("abort", () => this.asking.abort());
  }

  offer(): void {
    if (!this.element.hidden) return;
    this.element.hidden = false;
    const { scene } = this;
    const earlier = scene.films.map(({ rerun }, side) => {
      const one = kept.get(keyOf(scene, rerun));
      return one && titled(scene, side, one.step, ...answerOf(scene, one.blame));
    });
    if (earlier.every(Boolean)) fill(this.answers, ...earlier);
  }

  /** This also ends the worker's play. */
  withdraw(): void {
    this.asking.abort();
    this.element.hidden = true;
    fill(this.answers);
  }

  ask(): void {
    if (this.element.hidden) return;
    this.asking.abort();
    this.asking = new AbortController();
    const { films } = this.scene;
    fill(this.answers, ...films.map(({ rerun }, side) => this.askOf(rerun, side)));
  }

  private askOf(rerun: Rerun, side: number): HTMLElement {
    const { scene } = this;
    const key = keyOf(scene, rerun);
    const { signal } = this.asking;
    const step = rerun.lastWorldBy(scene.playhead.step.value);
    const answer = h("div", "", h("div", "loading"));
    persist(
      signal,
      () => rerun.blame(step, scene.path.value, signal),
      (error) => fill(answer, problem(`${messageOf(error)}. Trying again…`)),
    ).then(
      (blame) => {
        keep(key, step, blame);
        fill(answer, ...answerOf(scene, blame));
      },
      (error: unknown) => {
        const command = blameCommand(scene, step, rerun.options.start);
        fill(answer, problem(error), commandLine(command));
      },
    );
    return titled(scene, side, step, answer);
  }
}
