/** One showing of one view. Its requests, timers and listeners all end with `signal`. */
export interface Visit {
  readonly query: URLSearchParams;
  readonly signal: AbortSignal;
}

export type Params = Record<string, string | number | undefined>;

/** Empty, or the path below which a proxy serves the gateway, such as "/tickrec". */
export const ROOT = new URL(".", import.meta.url).pathname.slice(0, -1);

let begin: ((visit: Visit) => void) | undefined;
let current = new AbortController();

function visit(): void {
  current.abort();
  current = new AbortController();
  begin?.({ query: new URLSearchParams(location.search), signal: current.signal });
}

/** Calls `show` now, and whenever a link or the browser's history changes the address. */
export function onNavigation(show: (visit: Visit) => void): void {
  begin = show;
  addEventListener("popstate", visit);
  addEventListener("click", (event) => {
    const anchor = event.target instanceof Element ? event.target.closest("a") : null;
    const plainClick = !event.ctrlKey && !event.metaKey && !event.shiftKey;
    if (!plainClick || anchor?.origin !== location.origin || anchor.target) return;
    event.preventDefault();
    navigate(anchor.href);
  });
  visit();
}

export function navigate(address: string, how: "push" | "replace" = "push"): void {
  history[`${how}State`](null, "", address);
  visit();
}

/** That of a path of the gateway's. Empty and undefined parameters are left out. */
export function address(path: string, params: Params = {}): string {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(params)) {
    if (value !== undefined && value !== "") query.set(name, String(value));
  }
  const text = query.toString();
  return ROOT + (text ? `${path}?${text}` : path);
}

export function numberIn(query: URLSearchParams, name: string): number | undefined {
  const digits = query.get(name) ?? "";
  return /^\d{1,15}$/.test(digits) ? Number(digits) : undefined;
}
