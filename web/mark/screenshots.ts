// What a client's screen showed at the step.
import { getImage, persist } from "../common/api";
import { oneAtATime } from "../common/async";
import { badge } from "../common/badges";
import { button, fill, h, panel, problem } from "../common/dom";
import { count } from "../common/format";
import type { Screenshot } from "../common/types";
import type { Scene } from "./scene";

/** An older screenshot than this says nothing of the step. `tickrec clients` has the same limit. */
const OLDEST_SECONDS = 10;

/** The chosen client's, among the steps that can be played, in order. */
export function screenshotsOf({ surroundings, client, playhead }: Scene): Screenshot[] {
  const { first, last } = playhead.steps;
  return surroundings.value.screenshots.filter(
    (shot) => shot.client === client.value && shot.step >= first && shot.step <= last,
  );
}

export class ScreenshotPanel {
  readonly element: HTMLElement;
  private readonly screen = h("div", "screen");
  private readonly age = h("span", "");
  private readonly clients = h("select", { ariaLabel: "Whose screen" });
  private readonly images = new Map<string, HTMLElement>();

  constructor(private readonly scene: Scene) {
    const heading = [h("h2", "", "Screenshot"), this.age, h("span", "spacer"), this.clients];
    this.element = panel("screenshot", heading, this.screen);
    this.clients.onchange = () => {
      scene.client.set(Number(this.clients.value));
      this.clients.blur();
    };
    const fetchImages = oneAtATime(() => this.fetchImages());
    for (const part of [scene.surroundings, scene.client]) {
      part.watch(() => {
        this.listClients();
        this.draw();
        fetchImages();
      });
    }
    scene.playhead.step.watch(() => this.draw());
  }

  private listClients(): void {
    if (document.activeElement === this.clients) return;
    const { mark, surroundings, client } = this.scene;
    const { tester, client: testers } = mark.value;
    const others = surroundings.value.screenshots.map((shot) => shot.client).sort((a, b) => a - b);
    const options = [...new Set([client.value, testers, ...others])].filter(Boolean).map((id) => {
      const name = id === testers && tester ? `${tester} (pressed F8)` : `client ${id}`;
      return h("option", { value: String(id), selected: id === client.value }, name);
    });
    this.clients.hidden = options.length === 0;
    fill(this.clients, ...options);
  }

  /** Nearest to the playhead first. */
  private async fetchImages(): Promise<void> {
    const { playhead, signal } = this.scene;
    const distance = (shot: Screenshot) => Math.abs(shot.step - playhead.step.value);
    while (!signal.aborted) {
      const missing = screenshotsOf(this.scene).filter(({ image }) => !this.images.has(image));
      const [next] = missing.sort((a, b) => distance(a) - distance(b));
      if (!next) return;
      await new Promise<void>((onShown) => this.fetchImage(next, onShown));
    }
  }

  /** Shows the image, or else why not. One that is out of reach is shown when it is back. */
  private fetchImage(shot: Screenshot, onShown: () => void): void {
    const { mark, signal } = this.scene;
    const path = `sessions/${mark.value.session}/images/${shot.image}`;
    const show = (element: HTMLElement) => {
      this.images.set(shot.image, element);
      this.draw();
      onShown();
    };
    const showProblem = (error: unknown) => show(h("div", "overlay", problem(error)));
    persist(signal, () => getImage(path, signal), showProblem)
      .then(async (src) => {
        const image = h("img", { src, alt: `The screen at step ${shot.step}` });
        await image.decode();
        show(image);
      })
      .catch(showProblem);
  }

  private draw(): void {
    const { playhead } = this.scene;
    const step = playhead.step.value;
    const all = screenshotsOf(this.scene);
    const oldest = step - OLDEST_SECONDS * playhead.stepsPerSecond;
    const shot = all.filter((it) => it.step <= step && it.step >= oldest).at(-1);
    this.element.classList.toggle("stale", shot?.step !== step && !playhead.playing.value);
    if (!shot) {
      const next = all.find((it) => it.step > step);
      const jump = next && button("", () => playhead.seek(next.step), `Go to step ${next.step}`);
      const none = all.length > 0 ? "No screenshot of this step." : "No screenshots have arrived.";
      const text = this.scene.surroundings.value.isKnown
        ? none
        : "This mark's holders are out of reach, so its screenshots are not known.";
      fill(this.age);
      return fill(this.screen, h("div", "overlay", h("p", "", text), jump));
    }
    fill(
      this.age,
      shot.step === step
        ? badge("good", "Matched by step number, not by clock", "this step")
        : badge("warn", `Of step ${shot.step}`, `${count(step - shot.step, "step")} earlier`),
    );
    const image = this.images.get(shot.image) ?? h("div", "loading");
    if (this.screen.firstChild !== image) fill(this.screen, image);
  }
}
