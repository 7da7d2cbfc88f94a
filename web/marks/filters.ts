import { Watched } from "../common/async";
import { h } from "../common/dom";
import { STATUSES } from "../common/facts";
import type { Me } from "../common/types";

/** By their names in the API, which are also their names in the page's address. */
export type Filters = Record<string, string>;

const TYPING_PAUSE_MS = 150;
/** These get a box only when the address has them. */
const RARE = ["id", "session", "build", "holder", "short_without", "older_than"];

function choice(name: string, any: string, options: [value: string, label: string][]) {
  const all = [["", any] as const, ...options];
  const items = all.map(([value, label]) => h("option", { value }, label));
  return h("select", { name, ariaLabel: any }, ...items);
}

function choices(me: Me): HTMLSelectElement[] {
  const plain = (...values: string[]) => values.map((value): [string, string] => [value, value]);
  return [
    choice("owner", "Any owner", [
      [me.name, "mine"],
      ["none", "no owner"],
    ]),
    choice("status", "Any status", [["none", "no status"], ...plain(...STATUSES)]),
    choice("proof", "Any proof", [
      ...plain("verified", "diverged", "failed"),
      ["saved", "not yet verified"],
    ]),
    choice("newer_than", "Any time", [
      ["1h", "past hour"],
      ["1d", "past day"],
      ["7d", "past week"],
    ]),
    choice("state", "Not released", [
      ["short", "short of copies"],
      ["unreachable,lost", "unreachable or lost"],
      ["released", "released"],
    ]),
    choice("group", "By room", [["true", "By bug"]]),
  ];
}

export class FilterBar {
  readonly element: HTMLElement;
  readonly filters = new Watched<Filters>({});
  readonly search = h("input", {
    name: "text",
    type: "search",
    placeholder: "Search notes, stacks, ids…   /",
    ariaLabel: "Search",
  });

  constructor(me: Me, query: URLSearchParams) {
    const exact = ["room", "tester", "tag", ...RARE.filter((name) => query.has(name))].map((name) =>
      h("input", { name, placeholder: name, ariaLabel: name, title: name }),
    );
    const controls = [this.search, ...exact, ...choices(me)];
    for (const control of controls) {
      const value = query.get(control.name) ?? "";
      control.value = value;
      if (control.value === value) continue;
      control.append(h("option", { value }, value));
      control.value = value;
    }

    let typing = 0;
    const read = () => {
      clearTimeout(typing);
      typing = 0;
      for (const control of controls) control.classList.toggle("set", control.value !== "");
      this.filters.set(Object.fromEntries(controls.map(({ name, value }) => [name, value.trim()])));
    };
    this.element = h("div", "filters", ...controls);
    this.element.oninput = () => {
      clearTimeout(typing);
      typing = setTimeout(read, TYPING_PAUSE_MS);
    };
    // Keys act on the list from now on, so it must not be that of the last search.
    this.element.addEventListener("focusout", () => typing && read());
    this.element.onkeydown = (event) => {
      if (event.key === "Enter") (event.target as HTMLElement).blur();
    };
    read();
  }
}
