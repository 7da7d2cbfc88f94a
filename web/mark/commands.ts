// The way from this page to a terminal.
import { button, copy, fill, h, panel } from "../common/dom";
import { shortId, size, stepsText } from "../common/format";
import type { Scene } from "./scene";

/** A path can come from a link that someone else wrote. */
function quoted(word: string): string {
  if (/^\w[\w.]*$/.test(word)) return word;
  return `'${word.replace(/\p{C}/gu, "").replace(/^-+/, "").replaceAll("'", `'\\''`)}'`;
}

const flag = (name: string, step?: number) => (step === undefined ? "" : ` ${name} ${step}`);

function patchFlags({ patchOptions, afresh }: Scene): string {
  return `${patchOptions}${afresh ? " --afresh" : ""}`;
}

export function rerunCommand(scene: Scene): string {
  const { mark, chosen } = scene;
  const steps = flag("--from", chosen.from) + flag("--to", chosen.to);
  return `tickrec rerun ${shortId(mark.value.id)}${patchFlags(scene)}${steps}`;
}

/** `start` is where the patch takes over, or undefined for the original. */
export function blameCommand(scene: Scene, step: number, start: number | undefined): string {
  const flags = `--step ${step}${start === undefined ? "" : patchFlags(scene) + flag("--from", start)}`;
  return `tickrec blame ${shortId(scene.mark.value.id)} ${quoted(scene.path.value)} ${flags}`;
}

export function commandLine(command: string): HTMLElement {
  return button("command", () => copy(command), h("code", "", command), h("span", "dim", "Copy"));
}

function commandsOf(scene: Scene): string[] {
  const id = shortId(scene.mark.value.id);
  const step = scene.playhead.step.value;
  const shown = scene.films[0].rerun.lastWorldBy(step);
  return [
    rerunCommand(scene),
    `tickrec inspect ${id} --step ${shown} ${scene.path.value && quoted(scene.path.value)}`.trim(),
    `tickrec debug ${id} --step ${step}`,
    `tickrec export ${id} -o bug.tickrec`,
  ];
}

export function commandsPanel(scene: Scene): HTMLElement {
  const commands = h("div", "");
  const about = h("p", "hint");
  for (const part of [scene.playhead.step, scene.path, scene.films[0].rerun.end]) {
    part.watch(() => fill(commands, ...commandsOf(scene).map(commandLine)));
  }
  scene.mark.watch(({ window, bytes, holders, released }) => {
    if (released) return fill(about, "It has been released, and holds nothing.");
    const machines = holders.map(({ machine }) => machine).join(", ") || "no recorder in reach";
    fill(about, `Holds ${stepsText(window)}, in ${size(bytes)}, on ${machines}.`);
  });
  return panel("commands", [h("h2", "", "In a terminal")], h("div", "scroll", commands, about));
}
