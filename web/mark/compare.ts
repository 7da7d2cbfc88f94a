// A patch: sending one to the worker, and what it changes.
import { get, persist, send } from "../common/api";
import { badge, type Tone } from "../common/badges";
import {
  button,
  cells,
  type Child,
  fill,
  h,
  link,
  messageOf,
  panel,
  problem,
  table,
  toast,
} from "../common/dom";
import { shortId, stepsText } from "../common/format";
import { address, navigate, type Params } from "../common/router";
import type { Mark, Report } from "../common/types";
import { OUTLIVED } from "./heading";
import { buildAsPatch, filesAsPatch, folderAsPatch } from "./patch";
import { withProgress } from "./progress";
import type { Scene } from "./scene";
import { addressOf, goTo } from "./stretches";
import { uploaded } from "./upload";

/** The last report, which saves making it again after an upload, or on a move to another stretch. */
let last: { key: string; report: Report } | undefined;

/** A widening makes it another question. */
const keyOf = ({ id, window }: Mark, comparison: Params) =>
  address(id, { ...comparison, ...window });

export async function reportOn(mark: Mark, comparison: Params, signal: AbortSignal) {
  const key = keyOf(mark, comparison);
  if (last?.key === key) return last.report;
  const report = await withProgress(`Mark ${shortId(mark.id)}, with a patch`, (more) =>
    get<Report>(`marks/${mark.id}/rerun/report`, { ...comparison, ...more }, signal),
  );
  last = { key, report };
  return report;
}

/** Says why a link's comparison is not shown, and opens it as soon as it can be. */
export function awaitedBanner(scene: Scene, comparison: Params): HTMLElement {
  const { mark, signal } = scene;
  const banner = h("p", "banner warn awaited", "The comparison cannot be shown yet.");
  const say = (when: string) => (error: unknown) =>
    fill(banner, `The comparison cannot be shown${when}. ${messageOf(error)}`);
  persist(signal, () => reportOn(mark.value, comparison, signal), say(" yet")).then(
    () => signal.aborted || navigate(addressOf(scene), "replace"),
    say(""),
  );
  return h("div", "cautions", banner);
}

/** By mark: the build that is being compared, and what redraws the latest view's button. */
const uploads = new Map<string, { name: string; showState: () => void }>();

const WAYS = [
  { label: "Compare a patched build…", asPatch: buildAsPatch, input: {} },
  { label: "Changed files…", asPatch: filesAsPatch, input: { multiple: true } },
  { label: "A changed folder…", asPatch: folderAsPatch, input: { webkitdirectory: true } },
];

/** Asks for a patch, and compares it as the command does, whatever is on the screen. */
export function patchChooser({ mark }: Scene): HTMLElement {
  const { id } = mark.value;
  const choosers = WAYS.map(({ label, asPatch, input: kind }) => {
    const input = h("input", { type: "file", hidden: true, ...kind });
    input.onchange = () => {
      const files = [...(input.files ?? [])];
      if (files.length > 0) void upload(files, asPatch).then(() => (input.value = ""));
    };
    return { label, input, chooser: button("", () => input.click(), label) };
  });
  const showState = () => {
    const name = uploads.get(id)?.name;
    choosers.forEach(({ label, chooser }, place) => {
      chooser.disabled = name !== undefined;
      fill(chooser, name === undefined || place > 0 ? label : `Re-running with ${name}…`);
    });
  };
  const running = uploads.get(id);
  if (running) running.showState = showState;
  showState();
  const upload = async (files: File[], asPatch: (files: File[]) => Promise<Blob>) => {
    const asked = mark.value;
    const name = files.length > 1 ? `${files.length} files` : (files[0]?.name ?? "");
    const own = { name, showState };
    uploads.set(id, own);
    showState();
    try {
      const patch = await uploaded(await asPatch(files));
      const report = await withProgress(`Mark ${shortId(id)}, with ${name}`, (more) =>
        send<Report>("POST", `marks/${id}/rerun/report`, more, patch),
      );
      last = { key: keyOf(asked, { build: report.build }), report };
      // A move to another stretch ends the visit, but not the wait for this.
      if (location.pathname === address(`/marks/${id}`))
        navigate(address(`/marks/${id}`, { build: report.build }));
      else toast(`Mark ${shortId(id)}, with ${name}: ${report.text.split("\n")[0] ?? ""}`, "bad");
    } catch (error) {
      toast(messageOf(error), "bad");
    }
    uploads.delete(id);
    own.showState();
  };
  return h("span", "patches", ...choosers.flatMap(({ chooser, input }) => [chooser, input]));
}

/** That of an inconclusive re-run may not be the patch's doing, so it is not shown. */
export function differenceIn({ verdict, first_difference }: Report): Report["first_difference"] {
  return verdict === "inconclusive" ? null : first_difference;
}

/** Only a proof is green: "identical" means that the patch did nothing here. */
function toneOf(verdict: string): Tone {
  if (verdict === "proved") return "good";
  return ["crashed", "diverged", "still_fails"].includes(verdict) ? "bad" : "warn";
}

/** Offered where the verdict's own advice is `--afresh`. */
function afreshButton({ mark, chosen, build, afresh }: Scene, report: Report): Child {
  const advice = [report, report.cut_short, ...report.obstacles].map((one) => one?.advice).join();
  const again = () => navigate(address(`/marks/${mark.value.id}`, { build, afresh: 1, ...chosen }));
  return !afresh && advice.includes("--afresh") && button("afresh", again, "Compare afresh");
}

/** The other question. Its answer stands beside the window's verdict, and never in its place. */
function earlierSteps({ mark, build, afresh, signal }: Scene): HTMLElement {
  const place = h("div", "earlier");
  const ask = async () => {
    fill(place, h("p", "hint", "Playing the session from step 0…"));
    const path = `marks/${mark.value.id}/rerun/report`;
    try {
      const { text } = await withProgress(`Mark ${shortId(mark.value.id)}, from step 0`, (more) =>
        get<Report>(path, { build, afresh, from: 0, quick: 1, ...more }, signal),
      );
      fill(place, h("h3", "", "From step 0"), h("pre", "", text));
    } catch (error) {
      fill(place, problem(error), asking);
    }
  };
  const asking = button("", () => void ask(), "Would it change an earlier step?");
  fill(place, asking);
  return place;
}

const METHODS = {
  graft: "Grafted onto the recorded world",
  script_swap: "Its Lua functions were swapped into the recorded world",
  from_step_0: "The patch was played from step 0",
};

function groundsOf({ method, evidence, obstacles, possible_difference: possible }: Report) {
  return [
    ...(possible ? [`${messageOf(possible.reason)} ${possible.advice}`] : []),
    ...(method ? [`${METHODS[method]}, and judged by ${evidence.join(" and ")}.`] : []),
    ...obstacles.map(({ reason, advice }) => `Obstacle: ${reason}. ${advice}`),
  ];
}

function explanation(report: Report): Child[] {
  const { verdict, proof, reason, advice, text } = report;
  const say = (tone: Tone, ...sentences: (string | null | undefined)[]) =>
    h(
      "p",
      `banner ${tone}`,
      sentences.flatMap((one) => (one ? messageOf(one).replace(/\.?$/, ".") : [])).join(" "),
    );
  if (verdict === "inconclusive") return [say("warn", reason, advice)];
  if (proof) return [say(toneOf(proof.verdict), proof.explanation, proof.advice)];
  if (verdict === "differs") return [];
  const steps = stepsText({ first: report.first_step, last: report.last_step });
  if (verdict === "identical") return [say("warn", `The patch changes nothing in ${steps}`)];
  if (verdict !== "equivalent") return [say("bad", text.split("\n")[0])];
  const bytes = report.first_byte_difference;
  const since = bytes === null ? null : `Its world has other bytes from step ${bytes}`;
  return [say("warn", `The patch changes no value and no message in ${steps}`, since)];
}

export function differencePanel(scene: Scene, report: Report): HTMLElement {
  const { verdict, proof, cut_short: cut } = report;
  const difference = differenceIn(report);
  const rows = (difference?.fields ?? []).map(({ path, original, patched }) => {
    const goThere = () => {
      if (isPath(path)) scene.path.set(ownerOf(path));
      goTo(scene, difference?.step ?? 0);
    };
    return cells("differs", button("link", goThere, path), original, patched);
  });
  const notes = [
    ...(report.outlived_live_room ? [OUTLIVED] : []),
    ...(difference?.more_fields ? ["More fields differ than are listed."] : []),
    ...(difference && cut ? [`Cut short in step ${cut.step}: ${cut.reason} ${cut.advice}`] : []),
    ...groundsOf(report),
    ...(report.confirmed ? ["Confirmed in a room of its own, from step 0."] : []),
    ...report.untried_steps.map(([first, last]) => `Not tried: ${stepsText({ first, last })}.`),
    ...report.started_afresh.map((name) => `Started afresh: ${name}`),
    ...report.carried_over.map((note) => `Carried over: ${note}`),
    ...(report.not_compared ?? []).map((part) => `Not compared: ${part}`),
    ...(report.changed_files ?? []).map((path) => `Changed file: ${path}`),
    ...(report.notes_on_files ?? []),
    ...report.text.split("\n").filter((line) => line.startsWith("Files came from the recording")),
  ];
  const headline = proof?.verdict ?? verdict;
  const heading = [
    h(
      "h2",
      "",
      difference
        ? `${report.possible_difference ? "First sure" : "First"} difference: step ${difference.step}`
        : "Patched build",
    ),
    badge(toneOf(headline), "", headline.replace("_", " ")),
    h("span", "dim compared", stepsText({ first: report.first_step, last: report.last_step })),
    afreshButton(scene, report),
    h("span", "spacer"),
    link(address(`/marks/${scene.mark.value.id}`), "", "Close"),
  ];
  const body = h(
    "div",
    "scroll",
    ...explanation(report),
    rows.length > 0 && table(["Field", "Original", "Patched"], rows),
    ...notes.map((note) => h("p", "hint", note)),
    report.question === "window" && report.method && !report.confirmed && earlierSteps(scene),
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
export function firstDifferingPath(report: Report): string | undefined {
  const field = differenceIn(report)?.fields.find(({ path }) => isPath(path));
  return field && ownerOf(field.path);
}
