// A patched build: sending one to the worker, and what it changes.
import { get, send } from "../common/api";
import { badge } from "../common/badges";
import { button, cells, fill, h, link, messageOf, panel, table, toast } from "../common/dom";
import { address, navigate } from "../common/router";
import type { Report, Steps } from "../common/types";
import type { Scene } from "./scene";

/** The report on the build that was just sent, which saves running it a second time. */
let sent: { key: string; report: Report } | undefined;

const keyOf = (mark: string, { first, last }: Steps, build: string) =>
  [mark, first, last, build].join();

export async function reportOn(mark: string, steps: Steps, build: string, signal: AbortSignal) {
  if (sent?.key === keyOf(mark, steps, build)) return sent.report;
  const params = { from: steps.first, to: steps.last, build };
  return get<Report>(`marks/${mark}/rerun/report`, params, signal);
}

/** Asks for a game library, and opens the comparison with it. */
export function patchChooser({ mark, playhead, signal }: Scene): HTMLElement {
  const { id } = mark.value;
  const range = { from: playhead.steps.first, to: playhead.steps.last };
  const label = "Compare a patched build…";
  const input = h("input", { type: "file", hidden: true });
  const chooser = button("", () => input.click(), label);
  const upload = async (file: File) => {
    chooser.disabled = true;
    fill(chooser, `Re-running with ${file.name}…`);
    try {
      const report = await send<Report>("POST", `marks/${id}/rerun/report`, range, file);
      sent = { key: keyOf(id, playhead.steps, report.build), report };
      if (!signal.aborted) navigate(address(`/marks/${id}`, { build: report.build, ...range }));
    } catch (error) {
      toast(messageOf(error), "bad");
    }
    chooser.disabled = false;
    input.value = "";
    fill(chooser, label);
  };
  input.onchange = () => {
    if (input.files?.[0]) void upload(input.files[0]);
  };
  return h("span", "", chooser, input);
}

export function differencePanel(scene: Scene, report: Report): HTMLElement {
  const { verdict, first_difference: difference, text } = report;
  const rows = (difference?.fields ?? []).map(({ path, original, patched }) => {
    const goThere = () => {
      scene.playhead.seek(difference?.step ?? 0);
      if (isPath(path)) scene.path.set(ownerOf(path));
    };
    return cells("differs", button("link", goThere, path), original, patched);
  });
  const notes = [
    ...(difference?.more_fields ? ["More fields differ than are listed."] : []),
    ...report.carried_over.map((note) => `Carried over: ${note}`),
    ...report.not_compared.map((part) => `Not compared: ${part}`),
  ];
  const tone = verdict === "identical" ? "good" : verdict === "differs" ? "warn" : "bad";
  const heading = [
    h("h2", "", difference ? `First difference: step ${difference.step}` : "Patched build"),
    badge(tone, "", verdict),
    h("span", "spacer"),
    link(`/marks/${scene.mark.value.id}`, "", "Close the comparison"),
  ];
  const body = h(
    "div",
    "scroll",
    verdict !== "differs" && h("p", "hint", text.split("\n")[0]),
    rows.length > 0 && table(["Field", "Original", "Patched"], rows),
    ...notes.map((note) => h("p", "hint", note)),
  );
  return panel("difference", heading, body);
}

/** A difference can also be "outgoing message 3". */
function isPath(field: string): boolean {
  return !field.includes(" ");
}

/** The struct that a field is in, so that the field is seen among its neighbours. */
function ownerOf(path: string): string {
  return path.replace(/\.?\w+$/, "");
}

/** What the inspector opens at. */
export function firstDifferingPath({ first_difference }: Report): string | undefined {
  const field = first_difference?.fields.find(({ path }) => isPath(path));
  return field && ownerOf(field.path);
}
