// Draws a view, with the camera on the player's car. Its units are cells, except on the dashboard.
import {
  FULL_TURN,
  type Sprite,
  SpriteKind,
  STEPS_PER_SECOND,
  type View,
  VIEW_HEIGHT,
  VIEW_WIDTH,
} from "./wire";

const CELL_PX = 18;
/** A view moves a whole cell at a time, so the screen shows a little less and scrolls within it. */
const COLUMNS = VIEW_WIDTH - 2;
const ROWS = VIEW_HEIGHT - 2;
const WIDTH = COLUMNS * CELL_PX;
const HEIGHT = ROWS * CELL_PX;

const [ASH, DRIFT, ROCK, CLIFF] = ["#2b2724", "#3a3530", "#6b5d52", "#8a7a6c"];
const [BLACK, WHITE, RED, GREEN] = ["#100e0c", "#f0ece2", "#e0533d", "#9ccc3c"];
const [BLUE, TEAL, GOLD] = ["#58a6ff", "#40c8be", "#ffd84d"];
const ENEMY_COLOURS = [RED, GREEN, "#b06ee8", "#f2a33a"];

function cameraOf({ own }: View) {
  const within = (value: number, most: number) => Math.min(Math.max(value, 0), most);
  return {
    x: within(own.x - COLUMNS / 2, VIEW_WIDTH - COLUMNS),
    y: within(own.y - ROWS / 2, VIEW_HEIGHT - ROWS),
  };
}

export class Screen {
  private readonly pen: CanvasRenderingContext2D;

  constructor(private readonly canvas: HTMLCanvasElement) {
    Object.assign(canvas, { width: WIDTH, height: HEIGHT });
    const pen = canvas.getContext("2d", { alpha: false });
    if (!pen) throw new Error("this browser has no canvas");
    this.pen = pen;
  }

  draw(view: View): void {
    const { x, y } = cameraOf(view);
    this.box(0, 0, WIDTH, HEIGHT, ASH);
    this.pen.setTransform(
      CELL_PX,
      0,
      0,
      CELL_PX,
      -Math.round(x * CELL_PX),
      -Math.round(y * CELL_PX),
    );
    this.ground(view);
    for (const sprite of [...view.others].reverse()) this.sprite(sprite, view.step);
    this.vehicle(view.own, BLUE, view.aim);
    this.turned(view.own, view.compass, () => this.arrow());
    this.pen.resetTransform();
    if (view.storm) this.storm(view.step);
    this.dashboard(view);
  }

  aimAt(view: View, { offsetX, offsetY }: PointerEvent): number {
    const { x, y } = cameraOf(view);
    const cells = COLUMNS / this.canvas.clientWidth;
    return Math.atan2(y + offsetY * cells - view.own.y, x + offsetX * cells - view.own.x);
  }

  /** Of what is drawn at the moment of the call. */
  screenshot(): Promise<Blob | null> {
    return new Promise((resolve) => this.canvas.toBlob(resolve, "image/jpeg", 0.8));
  }

  private box(x: number, y: number, width: number, height: number, colour: string): void {
    this.pen.fillStyle = colour;
    this.pen.fillRect(x, y, width, height);
  }

  private disc(x: number, y: number, radius: number, colour: string): void {
    this.pen.fillStyle = colour;
    this.pen.beginPath();
    this.pen.arc(x, y, radius, 0, FULL_TURN);
    this.pen.fill();
  }

  private text(
    text: string,
    x: number,
    y: number,
    align: CanvasTextAlign,
    colour: string,
    px = 20,
  ) {
    Object.assign(this.pen, { font: `700 ${px}px system-ui, sans-serif`, textAlign: align });
    this.pen.fillStyle = colour;
    this.pen.fillText(text, x, y);
  }

  private turned({ x, y }: Sprite, angle: number, draw: () => void): void {
    this.pen.save();
    this.pen.translate(x, y);
    this.pen.rotate(angle);
    draw();
    this.pen.restore();
  }

  private ground({ rockAt, left, top }: View): void {
    for (let y = 0; y < VIEW_HEIGHT; y++) {
      for (let x = 0; x < VIEW_WIDTH; x++) {
        const speckle =
          (Math.imul((left + x) * 73856093 + (top + y) * 19349663, 2654435761 + left + x) >>> 24) %
          12;
        if (!rockAt(x, y)) {
          if (speckle === 0) this.box(x + 0.3, y + 0.4, 0.4, 0.17, DRIFT);
          continue;
        }
        this.box(x + 0.25, y + 0.3, 1, 1, "#1c1916");
        this.box(x, y, 1, 1, speckle < 2 ? "#64574c" : ROCK);
        if (y > 0 && !rockAt(x, y - 1)) this.box(x, y, 1, 0.22, CLIFF);
      }
    }
  }

  private sprite(sprite: Sprite, step: number): void {
    const { kind, x, y, heading } = sprite;
    if (kind === SpriteKind.Vehicle) {
      this.vehicle(sprite, TEAL, heading);
    } else if (kind === SpriteKind.Beacon) {
      this.disc(x, y, 2 + (step % STEPS_PER_SECOND) / 10, `${GOLD}20`);
      this.disc(x, y, 1.4, GOLD);
      this.disc(x, y, 0.9, BLACK);
    } else if (kind === SpriteKind.Shell || kind === SpriteKind.Acid) {
      const colour = kind === SpriteKind.Shell ? GOLD : GREEN;
      this.disc(x, y, 0.45, `${colour}40`);
      this.disc(x, y, 0.22, colour);
    } else {
      this.enemy(sprite);
    }
  }

  private enemy(sprite: Sprite): void {
    const { kind, x, y, heading, healthPercent, hitByYou } = sprite;
    const radius = kind === SpriteKind.Warden ? 0.9 : 0.6;
    this.turned(sprite, heading, () => {
      this.disc(0, 0, radius + (hitByYou ? 0.3 : 0.14), hitByYou ? WHITE : BLACK);
      this.disc(0, 0, radius, ENEMY_COLOURS[kind - SpriteKind.Crawler] ?? RED);
      for (const side of [-1, 1]) this.disc(radius * 0.5, side * radius * 0.38, 0.13, BLACK);
    });
    if (healthPercent === 100) return;
    this.box(x - 0.8, y - radius - 0.6, 1.6, 0.25, BLACK);
    this.box(x - 0.8, y - radius - 0.6, 0.016 * healthPercent, 0.25, GREEN);
  }

  private vehicle(sprite: Sprite, colour: string, aim: number): void {
    this.turned(sprite, sprite.heading, () => {
      for (const axle of [-1, 0.35]) this.box(axle, -0.9, 0.65, 1.8, BLACK);
      this.box(-1.2, -0.62, 2.4, 1.24, sprite.healthPercent > 0 ? colour : ROCK);
      for (const side of [-0.55, 0.25]) this.box(1.02, side, 0.2, 0.3, WHITE);
    });
    this.turned(sprite, aim, () => {
      this.box(0, -0.11, 1.6, 0.22, WHITE);
      this.disc(0, 0, 0.42, BLACK);
    });
  }

  private arrow(): void {
    this.pen.fillStyle = GOLD;
    this.pen.fill(new Path2D("M4.4 0 L3.4 .55 L3.65 0 L3.4 -.55 Z"));
  }

  private storm(step: number): void {
    this.box(0, 0, WIDTH, HEIGHT, "#8a6a4c28");
    for (let flake = 0; flake < 220; flake++) {
      const x = (flake * 7919 + step * (18 + (flake % 9))) % WIDTH;
      this.box(x, (flake * flake * 31 + step * 5) % HEIGHT, 22, 1.5, `${CLIFF}90`);
    }
  }

  private dashboard({ own, score, limpetFuseSteps, step, wrecked, storm }: View): void {
    const line = HEIGHT - 15;
    this.box(0, HEIGHT - 44, WIDTH, 44, `${BLACK}d8`);
    this.box(18, line - 13, 200, 12, DRIFT);
    this.box(18, line - 13, 2 * own.healthPercent, 12, own.healthPercent > 30 ? BLUE : RED);
    this.text(`${score} points`, 240, line, "left", GOLD);
    this.text(`step ${step}`, WIDTH - 18, line, "right", WHITE);
    if (storm) this.text("ASH STORM", WIDTH - 180, line, "right", CLIFF);
    if (limpetFuseSteps > 0) {
      const seconds = Math.ceil(limpetFuseSteps / STEPS_PER_SECOND);
      this.text(`LIMPET: reach a beacon in ${seconds} s`, WIDTH / 2, line, "center", RED);
    }
    if (wrecked) this.text("WRECKED", WIDTH / 2, HEIGHT / 3, "center", RED, 64);
  }
}
