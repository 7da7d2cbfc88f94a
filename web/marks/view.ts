// The list of marks. The gateway searches, and the page holds one page of the answer at a time.
import { get, request } from "../common/api";
import { poll } from "../common/async";
import { badge, stalenessOf } from "../common/badges";
import { button, fill, h, link, problem, setTitle } from "../common/dom";
import { factKeys, statusChoices } from "../common/facts";
import { clamp, count, time } from "../common/format";
import { bindKeys } from "../common/keys";
import { address, navigate, type Params, type Visit } from "../common/router";
import type { MarkGroups, MarkList, Me } from "../common/types";
import { FilterBar } from "./filters";
import { MarkRows } from "./list";
import { byBug, byRoom, type Section } from "./sections";

const PAGE_MARKS = 200;
/** A search reads every mark that the gateway has, so a slow one is repeated less often. */
const PAUSE_PER_SEARCH_TIME = 200;
const PAUSE_LIMITS_MS = [3000, 30_000] as const;
/** After this, the rows of the last search would be taken for the answer. */
const UNNOTICED_WAIT_MS = 300;

interface Page {
  list: MarkList;
  sections: Section[];
  /** Changes whenever the groups do. Empty for a list by room. */
  grouping: string;
}

/** So that coming back from a mark carries on where triage left off. */
let lastSelected = "";

function nothingFound(params: Params): HTMLElement {
  const filtered = Object.values(params).some(Boolean);
  return h(
    "div",
    "notice",
    h("h1", "", filtered ? "No mark matches" : "No marks yet"),
    filtered
      ? link(address("/"), "", "Clear the filters")
      : h("p", "", "When a tester presses F8, the mark appears here."),
    !/released|any/.test(String(params["state"])) &&
      link(
        address("/", { ...params, after: "", state: "released" }),
        "bin",
        "Look in the bin, among released marks",
      ),
  );
}

class Results {
  readonly summary = h("div", "list-summary");
  readonly body = h("div", "");
  rows: MarkRows | undefined;
  pauseMs: number = PAUSE_LIMITS_MS[0];
  private params: Params = {};
  /** What the gateway was last asked for those. */
  private asked: Params = {};
  private grouping = "";
  /** When the newest mark of the next page may have been made. */
  private nextPageMs = -Infinity;
  private showing = new AbortController();
  private readonly news = h("span", "");
  private readonly newsButton = button("primary", () => void this.show());
  private readonly total = h("strong", "");
  private readonly share = h("span", "dim");
  private readonly age = h("span", "dim age");
  private readonly silence = h("span", "");

  constructor(private readonly signal: AbortSignal) {
    signal.addEventListener("abort", () => {
      this.showing.abort();
      lastSelected = this.rows?.selected?.mark.value.id ?? "";
    });
  }

  async show(params: Params = this.params): Promise<void> {
    if (this.signal.aborted) return;
    const isSameSearch = params === this.params;
    this.params = params;
    if (!isSameSearch) this.rows = undefined; // No key may act on a row of the last search.
    this.showing.abort();
    const { signal } = (this.showing = new AbortController());
    history.replaceState(null, "", address("/", params));
    this.body.ariaBusy = "true";
    const waiting = setTimeout(() => {
      if (signal.aborted) return;
      if (this.rows) return fill(this.age, "searching…");
      fill(this.summary);
      fill(this.body, h("div", "loading", "Searching…"));
    }, UNNOTICED_WAIT_MS);
    try {
      const page = await this.load(signal);
      this.draw(page, signal, isSameSearch ? this.rows : undefined);
    } catch (error) {
      if (signal.aborted) return;
      this.rows = undefined;
      fill(this.summary);
      fill(this.body, problem(error));
    } finally {
      clearTimeout(waiting);
    }
    if (!signal.aborted) this.body.ariaBusy = "false";
  }

  /** Rows never move under the user's hands: new marks wait behind a button. */
  async refresh(): Promise<void> {
    if (this.body.ariaBusy === "true") return;
    const { signal } = this.showing;
    const { rows } = this;
    if (!rows || rows.isEmpty) return this.draw(await this.load(signal), signal);
    const listing = this.search(signal);
    const unshown = await rows.update(listing);
    if (rows !== this.rows) return;
    this.showCounts(await listing, (await listing).marks.length - unshown.length);
    // The others have moved up from the next page.
    const fresh = unshown.filter((mark) => mark.made_unix_ms > this.nextPageMs).length;
    const isRegrouped =
      unshown.length === 0 &&
      this.grouping !== "" &&
      (await this.arrange(await listing, signal)).grouping !== this.grouping;
    if (rows !== this.rows) return;
    const marks = fresh > 0 ? count(fresh, "new mark") : count(unshown.length, "older mark");
    const label = isRegrouped ? "Show new groups" : `Show ${marks}`;
    // It stays in its place, and so keeps the focus.
    fill(this.newsButton, label);
    if (unshown.length === 0 && !isRegrouped) fill(this.news);
    else if (!this.newsButton.isConnected) fill(this.news, this.newsButton);
  }

  private async load(signal: AbortSignal): Promise<Page> {
    return this.arrange(await this.search(signal), signal);
  }

  private async arrange(list: MarkList, signal: AbortSignal): Promise<Page> {
    const params = this.asked;
    if (!params["group"] || params["group"] === "false" || list.marks.length === 0)
      return { list, sections: byRoom(list.marks), grouping: "" };
    const whole = { ...params, after: undefined, limit: PAGE_MARKS };
    const found = await get<MarkGroups>("marks", whole, signal);
    return { list, sections: byBug(list.marks, found), grouping: JSON.stringify(found.groups) };
  }

  /** The gateway takes so few digits for a word alone, since a search can also release marks. */
  private async search(signal: AbortSignal): Promise<MarkList> {
    const { params } = this;
    const list = await this.ask(params, signal);
    const id = String(params["text"]).toLowerCase();
    const isById = list.total === 0 && !params["id"] && /^[0-9a-f]{4,7}$/.test(id);
    this.asked = isById ? { ...params, text: undefined, id } : params;
    return isById ? this.ask(this.asked, signal) : list;
  }

  private async ask(filters: Params, signal: AbortSignal): Promise<MarkList> {
    const params = { ...filters, group: undefined, limit: PAGE_MARKS };
    const response = await request("marks", params, { signal });
    const list = (await response.json()) as MarkList;
    const searchMs = Number(
      /answer;dur=([\d.]+)/.exec(response.headers.get("Server-Timing") ?? "")?.[1] ?? 0,
    );
    this.pauseMs = clamp(PAUSE_PER_SEARCH_TIME * searchMs, ...PAUSE_LIMITS_MS);
    fill(this.age, this.pauseMs > PAUSE_LIMITS_MS[0] && `as of ${time(Date.now())}`);
    return list;
  }

  private showCounts({ total, silent_recorders, ledger }: MarkList, shown: number): void {
    const silent = `${count(silent_recorders, "recorder")} silent`;
    fill(this.total, count(total, "mark"));
    fill(this.share, total > shown && `${shown} on this page`);
    fill(
      this.silence,
      silent_recorders > 0 && badge("warn", "Marks that only they hold may be missing", silent),
      stalenessOf(ledger),
    );
  }

  /** The selection of `before` carries over, or none does: a key must never edit another mark. */
  private draw({ list, sections, grouping }: Page, signal: AbortSignal, before?: MarkRows): void {
    const { marks, next } = list;
    const page = (after: string, label: string) =>
      link(address("/", { ...this.params, after }), "button", label);
    const pages = () => [
      Boolean(this.params["after"]) && page("", "← Newest"),
      next && page(next, "Older →"),
    ];
    this.showCounts(list, marks.length);
    this.nextPageMs = (next && marks.at(-1)?.made_unix_ms) || -Infinity;
    this.grouping = grouping;
    this.rows = new MarkRows(sections, signal);
    fill(this.news);
    fill(
      this.summary,
      this.total,
      this.share,
      this.age,
      this.silence,
      this.news,
      h("span", "spacer"),
      ...pages(),
    );
    fill(
      this.body,
      marks.length > 0 ? this.rows.element : nothingFound(this.params),
      h("footer", "row", h("span", "spacer"), ...pages()),
    );
    if (before && !before.isEmpty) {
      this.rows.selectMark(before.selected?.mark.value.id ?? "");
    } else if (this.rows.selectMark(lastSelected)) {
      requestAnimationFrame(() => this.rows?.move(0));
    } else {
      this.rows.selectMark(sections.flatMap((section) => section.marks)[0]?.id ?? "");
    }
  }
}

export function marksView(me: Me, visit: Visit): HTMLElement {
  setTitle("Marks");
  const bar = new FilterBar(me, visit.query);
  const results = new Results(visit.signal);
  let after = visit.query.get("after") ?? "";
  bar.filters.watch((filters) => {
    void results.show({ ...filters, after });
    after = "";
  });
  poll(visit.signal, () => results.pauseMs, results.refresh.bind(results));

  const open = () => {
    const row = results.rows?.selected;
    if (row) navigate(address(`/marks/${row.mark.value.id}`));
  };
  const editorInSight = () => {
    const row = results.rows?.selected;
    row?.element.scrollIntoView({ block: "nearest" });
    return row?.editor;
  };
  bindKeys(visit, [
    { keys: ["/"], does: "Search", run: () => bar.search.focus() },
    { keys: ["j", "ArrowDown"], does: "Select the next mark", run: () => results.rows?.move(1) },
    { keys: ["k", "ArrowUp"], does: "Select the one before", run: () => results.rows?.move(-1) },
    { keys: ["Enter"], does: "Open it", run: open },
    ...factKeys(me, editorInSight),
    { keys: ["r"], does: "Show new marks", run: () => void results.show() },
  ]);
  const head = h("div", "list-head", bar.element, results.summary);
  return h("div", "page marks", head, results.body, statusChoices());
}
