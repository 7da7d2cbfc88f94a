// The way from this page to a terminal.
import { button, copy, fill, h, panel } from "../common/dom";
import { shortId, size, stepsText } from "../common/format";
import type { Scene } from "./scene";

/** A path can come from a link that someone else wrote. */
function quoted(word: string): string {
  if (/^\w[\w.]*$/.test(word)) return word;
  return `'${word.replace(/\p{C}/gu, "").replace(/^-+/, "").replaceAll("'", `'\\''`)}'`;
}

export function rerunCommand({ mark, build, afresh, chosen }: Scene): string {
  const patch = `${build ? " --build PATCHED.so" : ""}${afresh ? " --afresh" : ""}`;
  const steps = chosen ? ` --from ${chosen.first} --to ${chosen.last}` : "";
  return `tickrec rerun ${shortId(mark.value.id)}${patch}${steps}`;
}

function commandsOf(scene: Scene): string[] {
  const id = shortId(scene.mark.value.id);
  const step = scene.playhead.step.value;
  // A step in which the game stopped has no world.
  const shown = Math.min(step, scene.films[0].rerun.end.value?.step ?? step);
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
  const line = (command: string) =>
    button("command", () => copy(command), h("code", "", command), h("span", "dim", "Copy"));
  for (const part of [scene.playhead.step, scene.path, scene.films[0].rerun.end]) {
    part.watch(() => fill(commands, ...commandsOf(scene).map(line)));
  }
  scene.mark.watch(({ window, bytes, holders, released }) => {
    if (released) return fill(about, "It has been released, and holds nothing.");
    const machines = holders.map(({ machine }) => machine).join(", ") || "no recorder in reach";
    fill(about, `Holds ${stepsText(window)}, in ${size(bytes)}, on ${machines}.`);
  });
  return panel("commands", [h("h2", "", "In a terminal")], h("div", "scroll", commands, about));
}
