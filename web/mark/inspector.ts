// The value at one path of the world, a level at a time. With a patched build, both values.
import { ApiError, mayPass } from "../common/api";
import { oneAtATime, Watched } from "../common/async";
import { badge } from "../common/badges";
import { button, cells, fill, h, messageOf, panel, problem, table } from "../common/dom";
import type { Inspection, Value } from "../common/types";
import { BlameSection } from "./blame";
import { historyOf } from "./history";
import type { Rerun } from "./rerun";
import { type Scene, SIDES } from "./scene";
import { differ, isScalar, isWithin, join, partsOf, preview, stepsOf, withLeftOut } from "./values";

const MOST_ROWS = 200;
const RETRY_MS = 2000;

/** An Error if this side's world has nothing at the path. */
type Answer = Inspection | Error;

function isBadPath(error: unknown): error is ApiError {
  return error instanceof ApiError && (error.status === 400 || error.status === 404);
}

export class Inspector {
  readonly element: HTMLElement;
  readonly pathBox = h("input", { placeholder: "Go to a path, as in list[3].field   /" });
  /** The original's latest, for the step's actions. */
  readonly inspection = new Watched<Inspection | undefined>(undefined);
  readonly blame: BlameSection;
  private readonly verdict = h("span", "");
  private readonly crumbs = h("nav", "crumbs");
  private readonly values = h("div", "values", h("div", "loading"));
  private readonly histories = h("div", "");
  private previous: { path: string; parts: Map<string, Value> } | undefined;
  private historyPath: string | undefined;
  private readonly askForRefresh = oneAtATime(() => this.refresh());
  private retry = 0;

  constructor(private readonly scene: Scene) {
    const { path, playhead } = scene;
    Object.assign(this.pathBox, { ariaLabel: "Path", spellcheck: false });
    this.pathBox.onchange = () => {
      path.set(this.pathBox.value.trim());
      this.pathBox.blur();
    };
    // On the way down: while playing, a row is replaced before a click on it could end.
    this.values.onpointerdown = (event) => {
      const chosen = (event.target as HTMLElement).closest("tr")?.dataset["path"];
      if (chosen) path.set(chosen);
    };
    this.blame = new BlameSection(scene);
    const body = h("div", "scroll", this.values, this.blame.element, this.histories);
    const heading = [h("h2", "", "State"), h("span", "spacer"), this.verdict];
    this.element = panel("inspector", heading, this.pathBox, this.crumbs, body);

    const refresh = this.askForRefresh;
    playhead.step.watch(() => {
      this.element.classList.add("behind");
      refresh();
    });
    scene.lastStep.watch(() => {
      this.historyPath = undefined;
      refresh();
    });
    for (const film of scene.films) film.error.watch(refresh);
    path.watch(() => {
      this.showPath();
      refresh();
    });
  }

  goUp(): void {
    this.scene.path.set(stepsOf(this.scene.path.value).slice(0, -1).join(""));
  }

  private showPath(): void {
    const { path } = this.scene;
    const steps = stepsOf(path.value);
    const crumb = (label: string, depth: number) =>
      button("link", () => path.set(steps.slice(0, depth).join("")), label);
    this.pathBox.value = path.value;
    const labels = ["world", ...steps.map((step) => join("", step))];
    fill(this.crumbs, ...labels.map(crumb));
    this.historyPath = undefined;
    fill(this.histories);
    this.blame.withdraw();
    fill(this.values, h("div", "loading"));
  }

  private tryAgainSoon(): void {
    clearTimeout(this.retry);
    if (!this.scene.signal.aborted) this.retry = setTimeout(this.askForRefresh, RETRY_MS);
  }

  private async refresh(): Promise<void> {
    const { films, playhead } = this.scene;
    const [step, path] = [playhead.step.value, this.scene.path.value];
    // The path is to blame only if that side's world can be had: its build may be gone.
    const orWhyNot = async (rerun: Rerun, error: unknown) => {
      if (!isBadPath(error) || !path) throw error;
      await rerun.inspect(step, "");
      return error;
    };
    try {
      const asked = films.map(({ rerun }) =>
        rerun.inspect(step, path).catch((error: unknown) => orWhyNot(rerun, error)),
      );
      const answers = await Promise.all(asked);
      if (path === this.scene.path.value) this.show(path, answers);
      const [original] = answers;
      this.showStep(original instanceof Error ? await films[0].rerun.inspect(step, "") : original);
      this.element.classList.toggle("behind", step !== playhead.step.value);
    } catch (error) {
      fill(this.values, problem(error));
      fill(this.verdict);
      delete this.element.dataset["step"];
      this.element.classList.remove("behind");
      this.inspection.set(undefined);
      if (mayPass(error)) this.tryAgainSoon();
    }
  }

  private showStep(inspection: Inspection | undefined): void {
    if (!inspection) return;
    const { step, verified } = inspection;
    this.inspection.set(inspection);
    this.element.dataset["step"] = String(step);
    fill(
      this.verdict,
      verified
        ? badge("good", "The original's hash equals the live room's", `step ${step} matches live`)
        : badge("warn", "The live room left this step unhashed", `step ${step} is unverified`),
    );
  }

  private show(path: string, answers: Answer[]): void {
    // A build that stopped earlier answers with its last step, and has no values at this one.
    const steps = answers.map((answer) => (answer instanceof Error ? -1 : answer.step));
    const step = Math.max(...steps);
    const values = answers.map((answer) =>
      answer instanceof Error || answer.step < step ? undefined : answer.value,
    );
    const stopped = steps.findIndex((each) => each >= 0 && each < step);
    const reported = step === this.scene.firstDifference ? this.scene.firstDiffering : [];
    const value = values.find((each) => each !== undefined);
    if (value === undefined) return fill(this.values, h("p", "hint", messageOf(answers[0])));
    if (isScalar(value)) this.blame.offer();
    if (isScalar(value) && this.historyPath !== path) void this.showHistory(path);

    const sides = values.map(
      (each) => new Map(each === undefined ? [] : isScalar(each) ? [["", each]] : partsOf(each)),
    );
    const names = [...new Set(sides.flatMap((side) => [...side.keys()]))];
    const [parts = new Map<string, Value>(), patched] = sides;
    const before = this.previous?.path === path ? this.previous.parts : parts;
    this.previous = { path, parts };

    const rows = names.slice(0, MOST_ROWS).map((name) => {
      const marked =
        differ(parts.get(name), (patched ?? before).get(name)) ||
        reported.some((field) => isWithin(field, join(path, name)));
      const texts = sides
        .map((side) => side.get(name))
        .map((part) => (part === undefined ? "–" : preview(part)));
      const row = cells(
        marked ? (patched ? "differs" : "changed") : "",
        join("", name) || "value",
        ...texts,
      );
      if (name) row.dataset["path"] = join(path, name);
      return row;
    });
    const hidden = withLeftOut(value, names.length - rows.length);
    fill(
      this.values,
      table(patched ? ["", ...SIDES] : [], rows),
      stopped >= 0 && h("p", "hint", `${SIDES[stopped]}: it stopped after step ${steps[stopped]}.`),
      rows.length === 0 && h("p", "hint", "It is empty at this step."),
      hidden !== "0" && h("p", "hint", `${hidden} more. Type an index into the path above.`),
    );
  }

  private async showHistory(path: string): Promise<void> {
    const { films, playhead } = this.scene;
    this.historyPath = path;
    const failed = (error: unknown) => {
      if (mayPass(error) && this.historyPath === path) {
        fill(this.histories, problem(error));
        this.historyPath = undefined;
        this.tryAgainSoon();
      }
      return problem(error);
    };
    const asked = films.map(({ rerun }, side) =>
      rerun.history(path).then((history) => {
        const title = (films.length > 1 && SIDES[side]) || "History";
        return historyOf(title, history, playhead);
      }, failed),
    );
    const histories = await Promise.all(asked);
    if (this.historyPath === path) fill(this.histories, ...histories);
  }
}
