// What a game drew at one step. The kinds of shape are those of tickrec/game.h.
import { visible } from "../common/format";
import type { Frames, Look as PackedLook } from "../common/types";

export enum Kind {
  View,
  Rectangle,
  Circle,
  Line,
  Text,
}

export interface Look {
  kind: Kind;
  colour: string;
  a: number;
  b: number;
  text: string;
}

export interface Shape extends Look {
  x: number;
  y: number;
}

export interface Box {
  left: number;
  top: number;
  right: number;
  bottom: number;
}

function unpackLook([kind, rgba, a, b, text]: PackedLook): Look {
  return { kind, colour: `#${rgba.toString(16).padStart(8, "0")}`, a, b, text: visible(text) };
}

export function boxOf({ kind, a, b, text }: Look, x: number, y: number): Box {
  switch (kind) {
    case Kind.Circle:
      return { left: x - a, top: y - a, right: x + a, bottom: y + a };
    case Kind.Text:
      return { left: x, top: y - a, right: x + a * text.length, bottom: y };
    default: {
      const [toX, toY] = kind === Kind.Line ? [a, b] : [x + a, y + b];
      const [left, right] = x < toX ? [x, toX] : [toX, x];
      return { left, right, top: Math.min(y, toY), bottom: Math.max(y, toY) };
    }
  }
}

export class Frame {
  private constructor(
    readonly step: number,
    private readonly looks: Look[],
    /** Each has three numbers for a shape: its look, x and y. Frames share the first. */
    private readonly parts: Float32Array[],
  ) {}

  static unpack({ looks: packedLooks, frames }: Frames): Frame[] {
    const looks = packedLooks.map(unpackLook);
    let opening: Float32Array | undefined;
    return frames.map(({ step, shared, shapes }) => {
      const own = new Float32Array(shapes);
      opening ??= own;
      return new Frame(step, looks, [opening.subarray(0, 3 * shared), own]);
    });
  }

  /** In the order of drawing. */
  forEach(visit: (look: Look, x: number, y: number) => void): void {
    for (const part of this.parts) {
      for (let at = 0; at < part.length; at += 3) {
        const look = this.looks[part[at] ?? 0];
        if (look) visit(look, part[at + 1] ?? 0, part[at + 2] ?? 0);
      }
    }
  }

  /** The topmost shape that passes `test`. */
  find(test: (look: Look, x: number, y: number) => boolean): Shape | undefined {
    let found: Shape | undefined;
    this.forEach((look, x, y) => {
      if (test(look, x, y)) found = { ...look, x, y };
    });
    return found;
  }

  /** The shape that shows the value at `path`, or something that contains it. */
  showing(path: string): Shape | undefined {
    const isWithin = (whole: string) =>
      path.startsWith(whole) && /^[.[]?$/.test(path.charAt(whole.length));
    return this.find(({ kind, text }) => kind !== Kind.Text && text !== "" && isWithin(text));
  }

  /** The area that the game asks to show, or else all that it drew. */
  area(): Box | undefined {
    const view = this.find(({ kind }) => kind === Kind.View);
    if (view) return boxOf(view, view.x, view.y);
    let all: Box | undefined;
    this.forEach((look, x, y) => {
      const box = boxOf(look, x, y);
      all = {
        left: Math.min(box.left, all?.left ?? Infinity),
        top: Math.min(box.top, all?.top ?? Infinity),
        right: Math.max(box.right, all?.right ?? -Infinity),
        bottom: Math.max(box.bottom, all?.bottom ?? -Infinity),
      };
    });
    return all;
  }
}
