// The only way in which this page makes elements. A string is always a text node, never markup.
import { visible } from "./format";

export type Child = Node | string | false | null | undefined;

type Tags = HTMLElementTagNameMap;

const TOAST_MS = 4000;

/** `properties` may be just the class names. */
export function h<Tag extends keyof Tags>(
  tag: Tag,
  properties: string | Partial<Tags[Tag]>,
  ...children: Child[]
): Tags[Tag] {
  const element = document.createElement(tag);
  if (typeof properties !== "string") Object.assign(element, properties);
  else if (properties) element.className = properties;
  fill(element, ...children);
  return element;
}

export function fill(element: Element, ...children: Child[]): void {
  const present = children.filter((child): child is Node | string => Boolean(child));
  element.replaceChildren(
    ...present.map((child) => (typeof child === "string" ? visible(child) : child)),
  );
}

export function link(href: string, className: string, ...children: Child[]): HTMLAnchorElement {
  return h("a", { href, className }, ...children);
}

export function button(className: string, onclick: () => void, ...children: Child[]) {
  return h("button", { type: "button", className, onclick }, ...children);
}

/** Keeps right-to-left text from reordering what stands around it. */
export function userText(text: string): HTMLElement {
  return h("bdi", "", text);
}

export function panel(className: string, heading: Child[], ...body: Child[]): HTMLElement {
  return h("section", `panel ${className}`, h("header", "", ...heading), ...body);
}

export function table(headings: string[], rows: HTMLElement[]): HTMLElement {
  const head = h("tr", "", ...headings.map((heading) => h("th", "", heading)));
  return h("table", "", h("thead", "", head), h("tbody", "", ...rows));
}

export function cells(className: string, ...contents: Child[]): HTMLTableRowElement {
  return h("tr", className, ...contents.map((content) => h("td", "", content)));
}

export function messageOf(error: unknown): string {
  const message = error instanceof Error ? error.message : String(error);
  return message.charAt(0).toUpperCase() + message.slice(1);
}

export function problem(error: unknown): HTMLElement {
  return h("p", { className: "problem", role: "alert" }, messageOf(error));
}

const toasts = h("div", "toasts");

/** Word of a failure stays its time, whatever is said after it. */
export function toast(text: string, tone: "good" | "bad" = "good"): void {
  const element = h("div", { className: `toast ${tone}`, role: "status" }, text);
  for (const earlier of toasts.querySelectorAll(".toast")) {
    if (earlier.matches(".good") || earlier.isEqualNode(element)) earlier.remove();
  }
  toasts.append(element);
  if (!toasts.isConnected) document.body.append(toasts);
  setTimeout(() => element.remove(), tone === "bad" ? 2 * TOAST_MS : TOAST_MS);
}

export function copy(text: string): void {
  navigator.clipboard.writeText(text).then(
    () => toast(`Copied ${text}`),
    () => toast(`The browser refused to copy ${text}`, "bad"),
  );
}

export function setTitle(text: string): void {
  document.title = `${visible(text.slice(0, 80))} · tickrec`;
}
