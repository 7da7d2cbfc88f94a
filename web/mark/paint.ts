// Draws a frame on a canvas, whose context is already scaled to CSS pixels.
import { centreOf, type Point, type Projection } from "./camera";
import { type Box, boxOf, type Frame, Kind, type Look, type Shape } from "./frame";

const FULL_TURN = 2 * Math.PI;
const SMALLEST_TEXT_PX = 5;
const LARGEST_TEXT_PX = 14;
const SELECTED_COLOUR = "#ffb454";

export class Painter {
  constructor(
    private readonly context: CanvasRenderingContext2D,
    readonly projection: Projection,
    private readonly width: number,
    private readonly height: number,
  ) {}

  toWorld(x: number, y: number): Point {
    const { centre, scale } = this.projection;
    return {
      x: centre.x + (x - this.width / 2) / scale,
      y: centre.y + (y - this.height / 2) / scale,
    };
  }

  sees(box: Box): boolean {
    return (
      this.x(box.right) >= 0 &&
      this.x(box.left) <= this.width &&
      this.y(box.bottom) >= 0 &&
      this.y(box.top) <= this.height
    );
  }

  frame(frame: Frame): void {
    frame.forEach((look, x, y) => {
      const box = boxOf(look, x, y);
      if (look.kind !== Kind.View && this.sees(box)) this.shape(look, x, y, box);
    });
  }

  /** Rings a shape, and names it. */
  select(shape: Shape): void {
    const { context } = this;
    const box = boxOf(shape, shape.x, shape.y);
    const [x, y] = [this.x(centreOf(box).x), this.y(centreOf(box).y)];
    const radius =
      (Math.max(box.right - box.left, box.bottom - box.top) / 2) * this.projection.scale + 7;
    context.lineWidth = 2;
    context.strokeStyle = SELECTED_COLOUR;
    context.beginPath();
    context.arc(x, y, radius, 0, FULL_TURN);
    context.stroke();
    context.font = "600 12px ui-monospace, monospace";
    context.fillStyle = SELECTED_COLOUR;
    context.fillRect(x + radius + 4, y - 9, context.measureText(shape.text).width + 10, 18);
    context.fillStyle = "black";
    context.fillText(shape.text, x + radius + 9, y + 4);
  }

  private x(x: number): number {
    return (x - this.projection.centre.x) * this.projection.scale + this.width / 2;
  }

  private y(y: number): number {
    return (y - this.projection.centre.y) * this.projection.scale + this.height / 2;
  }

  private shape({ kind, colour, a, b, text }: Look, x: number, y: number, box: Box): void {
    const { context } = this;
    const size = a * this.projection.scale;
    context.fillStyle = colour;
    if (kind === Kind.Rectangle) {
      // On whole pixels, or seams would show between tiles.
      const [left, top] = [Math.round(this.x(box.left)), Math.round(this.y(box.top))];
      const [right, bottom] = [Math.round(this.x(box.right)), Math.round(this.y(box.bottom))];
      context.fillRect(left, top, right - left || 1, bottom - top || 1);
    } else if (kind === Kind.Circle) {
      context.beginPath();
      context.arc(this.x(x), this.y(y), Math.max(size, 0.8), 0, FULL_TURN);
      context.fill();
    } else if (kind === Kind.Line) {
      context.strokeStyle = colour;
      context.lineWidth = 1.5;
      context.beginPath();
      context.moveTo(this.x(x), this.y(y));
      context.lineTo(this.x(a), this.y(b));
      context.stroke();
    } else if (kind === Kind.Text && size >= SMALLEST_TEXT_PX) {
      context.font = `600 ${Math.min(size, LARGEST_TEXT_PX)}px system-ui, sans-serif`;
      context.fillText(text, this.x(x), this.y(y));
    }
  }
}
