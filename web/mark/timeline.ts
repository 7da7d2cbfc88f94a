// The controls for playing, and the lanes of what happened when.
import { button, fill, h, link, panel, toast } from "../common/dom";
import { clamp, count, stepsText, visible } from "../common/format";
import { address } from "../common/router";
import type { Steps } from "../common/types";
import type { Scene } from "./scene";
import { screenshotsOf } from "./screenshots";
import { goTo, linkToStretch } from "./stretches";

const SPEEDS = [0.1, 0.25, 0.5, 1, 2, 4];
const RULER_LABELS = 10;
const PIN_LABELS = { press: "F8", command: "mark", import: "mark", crash: "crash", hang: "hang" };

const only = (step: number): Steps => ({ first: step, last: step });

const shownSteps = ({ firstShown, lastStep }: Scene): Steps => ({
  first: firstShown,
  last: lastStep.value,
});

function place<T extends HTMLElement>(shown: Steps, steps: Steps, element: T): T {
  const percent = (step: number) =>
    clamp((100 * (step - shown.first)) / Math.max(shown.last - shown.first, 1), 0, 100);
  element.style.left = `${percent(steps.first)}%`;
  if (steps.last > steps.first) {
    element.style.width = `${percent(steps.last) - percent(steps.first)}%`;
  }
  return element;
}

function ruler(shown: Steps): HTMLElement[] {
  const rough = Math.max((shown.last - shown.first) / RULER_LABELS, 1);
  const power = 10 ** Math.floor(Math.log10(rough));
  const gap = power * ([1, 2, 5].find((digit) => digit * power >= rough) ?? 10);
  const labels = [];
  for (let step = Math.ceil(shown.first / gap) * gap; step <= shown.last - gap / 3; step += gap) {
    labels.push(place(shown, only(step), h("span", "label", String(step))));
  }
  return labels;
}

function lanes(scene: Scene): [name: string, events: HTMLElement[]][] {
  const { playhead, firstDifference } = scene;
  const shown = shownSteps(scene);
  const mark = scene.mark.value;
  const { neighbours, checkpoints, gaps, unhashed, drops } = scene.surroundings.value;
  const event = (steps: Steps, className: string, title: string, label = "") => {
    if (steps.last < shown.first || steps.first > shown.last) return [];
    const properties = { className, title: visible(`${title}: ${stepsText(steps)}`) };
    const element = place(shown, steps, h("span", properties, label));
    element.dataset["step"] = String(steps.first);
    return [element];
  };
  const marks = [
    ...event(mark.window, "window", "The mark's window"),
    ...neighbours
      .filter(({ step }) => step >= shown.first && step <= shown.last)
      .map(({ id, step, note, tester }) => {
        const pin = place(shown, only(step), link(address(`/marks/${id}`), "pin other"));
        pin.title = visible(`${tester}, at step ${step}: ${note}`);
        return pin;
      }),
    ...event(only(mark.step), "pin", "This mark", PIN_LABELS[mark.origin]),
    ...(firstDifference === undefined
      ? []
      : event(only(firstDifference), "pin differs", "The first difference", "≠")),
  ];
  const dropsOf = (...kinds: string[]) =>
    drops
      .filter(({ kind }) => kinds.includes(kind))
      .flatMap(({ steps, kind, client, count: dropped, cause }) => {
        const whose = client ? ` of client ${client}` : "";
        return event(steps, "drop", `Dropped ${count(dropped)} × ${kind}${whose} (${cause})`);
      });
  const start = checkpoints.filter(({ step }) => step < shown.first).at(-1);
  const recording = [
    ...event(playhead.steps, "recorded", "Can be re-run"),
    ...dropsOf("log", "base", "shortcut"),
    ...unhashed.flatMap((steps) => event(steps, "unhashed", "Unhashed, so not verified")),
    ...gaps.flatMap((steps) => event(steps, "gap", "A gap in the log")),
    ...(start ? event(only(shown.first), "checkpoint", `Restored from step ${start.step}`) : []),
    ...checkpoints.flatMap(({ step, kind }) => event(only(step), "checkpoint", `A ${kind}`)),
  ];
  const screens = [
    ...screenshotsOf(scene).flatMap(({ step }) => event(only(step), "shot", "A screenshot")),
    ...dropsOf("screenshot", "frames"),
  ];
  return [
    ["Marks", marks],
    ["Recording", recording],
    ["Screens", screens],
  ];
}

function tracks(scene: Scene): HTMLElement {
  const { playhead, films } = scene;
  const names = h("div", "lane-names");
  const events = h("div", "");
  const loaded = h("div", "loaded");
  const needle = h("div", "needle");
  const scale = h("div", "ruler");
  const track = h("div", "track", scale, events, needle);
  Object.assign(track, { role: "slider", ariaLabel: "Step", tabIndex: 0 });
  scene.lastStep.watch((last) => {
    fill(scale, ...ruler(shownSteps(scene)), loaded);
    Object.assign(track, { ariaValueMin: playhead.steps.first, ariaValueMax: last });
  });

  for (const part of [scene.surroundings, scene.client, scene.lastStep]) {
    part.watch(() => {
      const all = lanes(scene);
      fill(names, ...all.map(([name]) => h("div", "", name)));
      fill(events, ...all.map(([, items]) => h("div", "lane", ...items)));
    });
  }
  const film = films[1] ?? films[0];
  for (const part of [film.arrivals, scene.lastStep]) {
    part.watch(() => {
      fill(loaded, ...film.loaded().map((steps) => place(shownSteps(scene), steps, h("span", ""))));
    });
  }
  for (const part of [playhead.step, scene.lastStep]) {
    part.watch(() => {
      place(shownSteps(scene), only(playhead.step.value), needle);
      track.ariaValueNow = String(playhead.step.value);
    });
  }

  const stepUnder = ({ clientX }: PointerEvent) => {
    const { left, width } = track.getBoundingClientRect();
    const shown = shownSteps(scene);
    return shown.first + ((clientX - left) / width) * (shown.last - shown.first);
  };
  track.onpointerdown = (event) => {
    const target = event.target as HTMLElement;
    if (target.matches("a")) return;
    track.setPointerCapture(event.pointerId);
    const snaps = target.matches(".pin, .shot, .checkpoint");
    playhead.seek(snaps ? Number(target.dataset["step"]) : stepUnder(event));
  };
  track.onpointermove = (event) => {
    if (track.hasPointerCapture(event.pointerId)) playhead.seek(stepUnder(event));
  };
  return h("div", "tracks", names, track);
}

function transport(scene: Scene): HTMLElement[] {
  const { playhead, mark } = scene;
  const titled = (title: string, element: HTMLElement) => Object.assign(element, { title });
  const play = button("primary play", () => playhead.toggle());
  playhead.playing.watch((playing) => fill(play, playing ? "Pause" : "Play"));

  const number = h("input", { className: "step", ariaLabel: "Go to step", inputMode: "numeric" });
  const offset = h("span", "dim offset");
  number.onchange = () => {
    const digits = number.value.replace(/[\s,]/g, "");
    if (/^\d{1,15}$/.test(digits)) goTo(scene, Number(digits));
    else toast("A step is a whole number.", "bad");
    number.value = String(playhead.step.value);
    number.blur();
  };
  playhead.step.watch((step) => {
    const seconds = (step - mark.value.step) / playhead.stepsPerSecond;
    const side = seconds < 0 ? "before" : "after";
    number.value = String(step);
    fill(
      offset,
      seconds ? `${Math.abs(seconds).toFixed(2)} s ${side} the mark` : "the marked step",
    );
  });

  const options = SPEEDS.map((speed) =>
    h("option", { value: String(speed), selected: speed === 1 }, `${speed}×`),
  );
  const speed = h("select", { ariaLabel: "Speed" }, ...options);
  speed.onchange = () => {
    playhead.speed.set(Number(speed.value));
    speed.blur();
  };
  const back = button("", () => playhead.move(-1), "‹");
  const on = button("", () => playhead.move(1), "›");
  return [
    titled("Space", play),
    titled("Step back (←)", back),
    number,
    titled("Step on (→)", on),
    speed,
    offset,
  ];
}

function legend(): HTMLElement {
  const kinds = ["checkpoint", "gap", "unhashed", "drop"];
  return h("div", "legend", ...kinds.map((kind) => h("span", "", h("i", kind), kind)));
}

export function timelinePanel(scene: Scene): HTMLElement {
  const more = h("span", "row stretches");
  for (const part of [scene.held, scene.lastStep]) {
    part.watch(() => {
      fill(
        more,
        linkToStretch(scene, "earlier", "← Earlier"),
        linkToStretch(scene, "later", "Later →"),
      );
    });
  }
  const heading = [...transport(scene), h("span", "spacer"), more, legend()];
  return panel("timeline", heading, tracks(scene));
}
