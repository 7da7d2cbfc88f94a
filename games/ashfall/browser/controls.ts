import type { Input, View } from "./wire";

/** By their place on the keyboard, whatever its layout. */
const KEYS = {
  forward: ["KeyW", "ArrowUp"],
  back: ["KeyS", "ArrowDown"],
  left: ["KeyA", "ArrowLeft"],
  right: ["KeyD", "ArrowRight"],
  fire: ["Space", "Mouse"],
};

export class Controls {
  private readonly held = new Set<string>();
  private pointer: PointerEvent | undefined;

  /** `aimAt` gives the angle from the player's car to the pointer. */
  constructor(
    canvas: HTMLCanvasElement,
    private readonly aimAt: (view: View, pointer: PointerEvent) => number,
  ) {
    addEventListener("keydown", (event) => {
      const isOurs = Object.values(KEYS).flat().includes(event.code);
      if (!isOurs || document.querySelector("dialog[open]")) return;
      event.preventDefault();
      this.held.add(event.code);
    });
    addEventListener("keyup", ({ code }) => this.held.delete(code));
    canvas.addEventListener("pointerdown", () => this.held.add("Mouse"));
    addEventListener("pointerup", () => this.held.delete("Mouse"));
    canvas.addEventListener("pointermove", (event) => (this.pointer = event));
    addEventListener("blur", () => this.held.clear());
  }

  /** Without a mouse, the gun points ahead. */
  read(view: View): Input {
    const down = (keys: string[]) => Number(keys.some((key) => this.held.has(key)));
    return {
      throttle: down(KEYS.forward) - down(KEYS.back),
      steer: down(KEYS.right) - down(KEYS.left),
      aim: this.pointer ? this.aimAt(view, this.pointer) : view.own.heading,
      fire: down(KEYS.fire) === 1,
    };
  }
}
