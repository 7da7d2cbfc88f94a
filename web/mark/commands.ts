// The way from this page to a terminal.
import { button, copy, fill, h, panel } from "../common/dom";
import { shortId, size, stepsText } from "../common/format";
import type { Scene } from "./scene";

/** A path can come from a link that someone else wrote. */
function quoted(word: string): string {
  return /^\w[\w.]*$/.test(word) ? word : `'${word.replace(/[^\w.[\]]/g, "")}'`;
}

export function rerunCommand({ mark, build, afresh }: Scene): string {
  const patch = `${build ? " --build PATCHED.so" : ""}${afresh ? " --afresh" : ""}`;
  return `tickrec rerun ${shortId(mark.value.id)}${patch}`;
}

function commandsOf(scene: Scene): string[] {
  const at = `${shortId(scene.mark.value.id)} --step ${scene.playhead.step.value}`;
  return [
    rerunCommand(scene),
    `tickrec inspect ${at} ${scene.path.value && quoted(scene.path.value)}`.trim(),
    `tickrec debug ${at}`,
    `tickrec export ${shortId(scene.mark.value.id)} -o bug.tickrec`,
  ];
}

export function commandsPanel(scene: Scene): HTMLElement {
  const commands = h("div", "");
  const about = h("p", "hint");
  const line = (command: string) =>
    button("command", () => copy(command), h("code", "", command), h("span", "dim", "Copy"));
  for (const part of [scene.playhead.step, scene.path]) {
    part.watch(() => fill(commands, ...commandsOf(scene).map(line)));
  }
  scene.mark.watch(({ window, bytes, holders }) => {
    const machines = holders.map(({ machine }) => machine).join(", ") || "no recorder in reach";
    fill(about, `Holds ${stepsText(window)}, in ${size(bytes)}, on ${machines}.`);
  });
  return panel("commands", [h("h2", "", "In a terminal")], h("div", "scroll", commands, about));
}
