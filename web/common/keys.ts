import { h } from "./dom";
import type { Visit } from "./router";

export interface Binding {
  /** As KeyboardEvent.key, with "Shift+" before a key that has a name. */
  keys: string[];
  does: string;
  /** Gets the index of the key that was pressed. */
  run: (index: number) => void;
}

const SYMBOLS: Record<string, string> = {
  ArrowLeft: "←",
  ArrowRight: "→",
  ArrowUp: "↑",
  ArrowDown: "↓",
  " ": "Space",
};

const active = new Set<Binding>();

export function bindKeys({ signal }: Visit, bindings: Binding[]): void {
  if (signal.aborted) return;
  for (const binding of bindings) active.add(binding);
  signal.addEventListener("abort", () => bindings.forEach((binding) => active.delete(binding)));
}

export function showKeys(): void {
  const caption = (key: string) => key.replace(/Arrow\w+| /, (name) => SYMBOLS[name] ?? name);
  const rows = [...active].flatMap(({ keys, does }) => [
    h("dt", "", ...keys.map((key) => h("kbd", "", caption(key)))),
    h("dd", "", does),
  ]);
  const dialog = h("dialog", "keys", h("h2", "", "Keys"), h("dl", "", ...rows));
  dialog.onclose = dialog.onclick = () => dialog.remove();
  document.body.append(dialog);
  dialog.showModal();
}

addEventListener("keydown", (event) => {
  const target = event.target as HTMLElement;
  if (event.ctrlKey || event.metaKey || event.altKey || target.closest("dialog")) return;
  if (target.matches("input, select")) {
    if (event.key === "Escape") target.blur();
    return;
  }
  if (event.key === "Enter" && target.matches("a, button")) return;
  const key = event.shiftKey && event.key.length > 1 ? `Shift+${event.key}` : event.key;
  const binding = [...active].find(({ keys }) => keys.includes(key));
  if (!binding) return;
  event.preventDefault();
  binding.run(binding.keys.indexOf(key));
});
