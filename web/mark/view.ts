// One mark: its panels, its keys and its address.
import { get } from "../common/api";
import { button, copy, fill, h, setTitle } from "../common/dom";
import { factKeys, FactsEditor, statusChoices } from "../common/facts";
import { type Binding, bindKeys } from "../common/keys";
import type { Visit } from "../common/router";
import type { Mark, Me } from "../common/types";
import { onlyReads } from "../common/role";
import { actionsPanel } from "./actions";
import { followRelease, releaseButton, releasedNotice } from "./bin";
import { Camera } from "./camera";
import { commandsPanel, rerunCommand } from "./commands";
import { awaitedBanner, differencePanel, patchChooser } from "./compare";
import { heading, OUTLIVED } from "./heading";
import { Inspector } from "./inspector";
import { openMark } from "./open";
import type { Scene } from "./scene";
import { ScreenshotPanel, screenshotsOf } from "./screenshots";
import { addressOf, contains, goTo } from "./stretches";
import { timelinePanel } from "./timeline";
import { WorldPanel } from "./world";

/** Browsers limit how often a page may rewrite its address. */
const ADDRESS_PAUSE_MS = 150;

function keepAddress(scene: Scene): void {
  let timer = 0;
  for (const part of [scene.playhead.step, scene.path, scene.client]) {
    part.watch(() => {
      clearTimeout(timer);
      timer = setTimeout(() => {
        if (!scene.signal.aborted) history.replaceState(null, "", addressOf(scene));
      }, ADDRESS_PAUSE_MS);
    });
  }
}

/** It stays until the user moves on. */
function missedStepBanner({ playhead }: Scene, text: string): HTMLElement {
  const banner = h("div", "cautions", h("p", "banner warn", text));
  const opening = playhead.step.value;
  playhead.step.watch((step) => step !== opening && banner.remove());
  return banner;
}

/** Appears if the failure that made the mark does not happen again. */
function outlivedBanner({ mark, films, playhead }: Scene): HTMLElement {
  const banner = h("div", "cautions");
  films[0].rerun.end.watch((end) => {
    const isOutlived = end && !end.stopped && contains(playhead.steps, mark.value.step);
    fill(banner, isOutlived && h("p", "banner warn", OUTLIVED));
  });
  return banner;
}

function playKeys(scene: Scene): Binding[] {
  const { playhead, mark, firstDifference } = scene;
  const move = (steps: number) => (way: number) => playhead.move(way ? steps : -steps);
  const toScreenshot = (way: number) => {
    const steps = screenshotsOf(scene).map(({ step }) => step);
    const now = playhead.step.value;
    const found = way ? steps.find((at) => at > now) : steps.filter((at) => at < now).at(-1);
    playhead.seek(found ?? now);
  };
  const keys: Binding[] = [
    { keys: [" "], does: "Play or pause", run: () => playhead.toggle() },
    { keys: ["ArrowLeft", "ArrowRight"], does: "One step", run: move(1) },
    {
      keys: ["Shift+ArrowLeft", "Shift+ArrowRight"],
      does: "One second",
      run: move(playhead.stepsPerSecond),
    },
    { keys: ["Home", "End"], does: "The first or last step", run: move(Infinity) },
    { keys: ["m"], does: "The marked step", run: () => goTo(scene, mark.value.step) },
    { keys: ["[", "]"], does: "The previous or next screenshot", run: toScreenshot },
  ];
  if (firstDifference === undefined) return keys;
  return [
    ...keys,
    { keys: ["d"], does: "The first difference", run: () => goTo(scene, firstDifference) },
  ];
}

function lookKeys(
  scene: Scene,
  camera: Camera,
  world: WorldPanel,
  inspector: Inspector,
): Binding[] {
  return [
    { keys: ["-", "+", "="], does: "Zoom", run: (way) => world.zoom(way ? 1.5 : 1 / 1.5) },
    { keys: ["w"], does: "Show the whole map", run: () => camera.fit() },
    {
      keys: ["p"],
      does: "Follow the player",
      run: () => camera.followPlayer(),
    },
    {
      keys: ["f"],
      does: "Follow what is inspected",
      run: () => camera.follow({ path: scene.path.value }),
    },
    { keys: ["/"], does: "Inspect a path", run: () => inspector.pathBox.select() },
    { keys: ["Backspace"], does: "Inspect what contains it", run: () => inspector.goUp() },
    { keys: ["b"], does: "Find what wrote the value", run: () => inspector.blame.ask() },
  ];
}

export async function markView(id: string, me: Me, visit: Visit): Promise<HTMLElement> {
  const found = await get<Mark>(`marks/${id}`, {}, visit.signal);
  setTitle(found.note || "Mark");
  if (found.released) {
    followRelease(found, visit.signal);
    return releasedNotice(found, found.released);
  }
  const { scene, missedStep, report } = await openMark(found, visit);
  const { mark, films, path } = scene;
  keepAddress(scene);

  const camera = new Camera(scene.client);
  const world = new WorldPanel(films[1] ? "Original" : "Re-run", films[0], camera, scene);
  const beside = films[1]
    ? new WorldPanel("Patched", films[1], camera, scene)
    : new ScreenshotPanel(scene);
  if (path.value) camera.follow({ path: path.value });
  const inspector = new Inspector(scene);
  const editor = new FactsEditor(mark);
  const copyLink = () => copy(location.origin + addressOf(scene));

  bindKeys(visit, [
    ...playKeys(scene),
    ...lookKeys(scene, camera, world, inspector),
    { keys: ["l"], does: "Copy a link to this step", run: copyLink },
    { keys: ["c"], does: "Copy the command that re-runs it", run: () => copy(rerunCommand(scene)) },
    ...factKeys(me, () => editor),
  ]);
  const head = heading(
    mark,
    editor.element,
    button("", copyLink, "Copy link"),
    ...(onlyReads() ? [] : [patchChooser(scene)]),
    releaseButton(mark),
  );
  if (missedStep) head.append(missedStepBanner(scene, missedStep));
  if (scene.awaited) head.append(awaitedBanner(scene, scene.awaited));
  if (!report && ["crash", "hang"].includes(found.origin)) head.append(outlivedBanner(scene));
  return h(
    "div",
    films[1] ? "mark comparing" : "mark",
    head,
    world.element,
    beside.element,
    inspector.element,
    timelinePanel(scene),
    actionsPanel(scene, inspector.inspection),
    report ? differencePanel(scene, report) : commandsPanel(scene),
    statusChoices(),
  );
}
