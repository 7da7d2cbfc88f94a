// Every change of one value, as a chart and as a list of steps to jump to.
import { button, cells, h, table } from "../common/dom";
import { count, stepsText } from "../common/format";
import type { History } from "../common/types";
import type { Playhead } from "./playhead";
import { preview } from "./values";

const CHART = { width: 720, height: 150, margin: 8 };

function chart({ changes }: History, playhead: Playhead): HTMLElement | false {
  const values = changes.map(({ value }) => (value === null ? NaN : Number(value)));
  const known = values.filter(Number.isFinite);
  const canvas = h("canvas", { width: CHART.width, height: CHART.height });
  const context = canvas.getContext("2d");
  if (known.length < 2 || !context) return false;

  const [low, high] = [Math.min(...known), Math.max(...known)];
  const { first, last } = playhead.steps;
  const x = (step: number) => ((step - first) / (last - first)) * CHART.width;
  const y = (value: number) =>
    CHART.margin + ((high - value) / (high - low || 1)) * (CHART.height - 2 * CHART.margin);
  changes.forEach(({ step }, index) => {
    const level = y(values[index] ?? NaN);
    context.lineTo(x(step), level);
    context.lineTo(x(changes[index + 1]?.step ?? last), level);
  });
  context.lineWidth = 3;
  context.strokeStyle = "#6cb6ff";
  context.stroke();
  canvas.onclick = ({ offsetX }) =>
    playhead.seek(first + (offsetX / canvas.clientWidth) * (last - first));
  return h("figure", "chart", canvas, h("figcaption", "dim", `from ${low} to ${high}`));
}

export function historyOf(title: string, history: History, playhead: Playhead): HTMLElement {
  const { changes, more } = history;
  const rows = changes.map(({ step, value, absent }) => {
    const jump = button("link", () => playhead.seek(step), String(step));
    return cells("", jump, absent ? "(absent)" : preview(value));
  });
  const total = `${more ? "over " : ""}${count(changes.length - 1, "change")}`;
  return h(
    "div",
    "history",
    h("h3", "", `${title}: ${total}`),
    h(
      "p",
      "dim covered",
      `In ${stepsText({ first: history.first_step, last: history.last_step })}`,
    ),
    chart(history, playhead),
    h("div", "changes", table(["Step", "Value"], rows)),
  );
}
