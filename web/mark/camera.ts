import { Watched } from "../common/async";
import { clamp } from "../common/format";
import { type Box, boxOf, type Frame, Kind } from "./frame";

/** How much nearer than the whole area a followed shape is first seen. */
const CLOSE_UP = 18;
const ZOOM_LIMITS = [0.5, 2000] as const;

export interface Point {
  x: number;
  y: number;
}

/** A value, or a client: by convention, a game labels a player with its client's number. */
export type Target = { path: string } | { client: number };

interface Aim {
  /** 1 fits the game's whole area. */
  zoom: number;
  centre?: Point;
  target?: Target;
}

/** Where a canvas looks: `centre` is in its middle, and one of the game's units is `scale` pixels. */
export interface Projection {
  centre: Point;
  scale: number;
}

export function centreOf({ left, top, right, bottom }: Box): Point {
  return { x: (left + right) / 2, y: (top + bottom) / 2 };
}

function locate(frame: Frame, target: Target): Point | undefined {
  const shape =
    "path" in target
      ? frame.showing(target.path)
      : frame.find(({ kind, text }) => kind === Kind.Text && text === String(target.client));
  return shape?.kind === Kind.Text ? shape : shape && centreOf(boxOf(shape, shape.x, shape.y));
}

/** Shared by the original and the patched world, so that they always show the same place. */
export class Camera {
  readonly aim = new Watched<Aim>({ zoom: 1 });
  private lastSeen: Point | undefined;

  constructor(private readonly client: Watched<number>) {
    client.watch(() => this.followPlayer());
  }

  followPlayer(): void {
    this.follow({ client: this.client.value });
  }

  fit(): void {
    this.aim.set({ zoom: 1 });
  }

  follow(target: Target): void {
    this.aim.set({ zoom: Math.max(this.aim.value.zoom, CLOSE_UP), target });
  }

  lookAt(centre: Point): void {
    this.aim.set({ zoom: this.zoomShown(), centre });
  }

  /** Keeps `anchor` still on the screen, unless it is following something. */
  zoom(by: number, { centre }: Projection, anchor: Point = centre): void {
    const { target } = this.aim.value;
    const before = this.zoomShown();
    const zoom = clamp(before * by, ...ZOOM_LIMITS);
    if (target && this.lastSeen) return this.aim.set({ zoom, target });
    const towards = (from: number, to: number) => to + ((from - to) * before) / zoom;
    this.aim.set({
      zoom,
      centre: { x: towards(centre.x, anchor.x), y: towards(centre.y, anchor.y) },
    });
  }

  /**
   * It looks for its target in the first of `frames` that has it, or else waits where that was last
   * seen. If never, it shows the player or else everything.
   */
  project(frames: Frame[], area: Box, width: number, height: number): Projection {
    const { zoom, centre, target } = this.aim.value;
    const whole = Math.min(
      width / (area.right - area.left || 1),
      height / (area.bottom - area.top || 1),
    );
    if (!target) return { centre: centre ?? centreOf(area), scale: whole * zoom };
    const find = (wanted: Target) => frames.map((frame) => locate(frame, wanted)).find(Boolean);
    this.lastSeen = find(target) ?? this.lastSeen ?? find({ client: this.client.value });
    return { centre: this.lastSeen ?? centreOf(area), scale: whole * this.zoomShown() };
  }

  private zoomShown(): number {
    const { zoom, target } = this.aim.value;
    return target && !this.lastSeen ? 1 : zoom;
  }
}
