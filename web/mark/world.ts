// The top-down view of one re-run. The game says what to draw; nothing here knows any game.
import { beforePaint } from "../common/async";
import { button, fill, h, messageOf, panel } from "../common/dom";
import type { Camera } from "./camera";
import type { Film } from "./film";
import { boxOf, type Frame, Kind, type Shape } from "./frame";
import { Painter } from "./paint";
import type { Scene } from "./scene";

const POINTER_REACH_PX = 5;
const DRAG_PX = 3;

export class WorldPanel {
  readonly element: HTMLElement;
  private readonly canvas = h("canvas", { ariaLabel: "The re-run world" });
  private readonly overlay = h("div", "overlay");
  private readonly caption = h("code", "dim");
  private frame: Frame | undefined;
  private painter: Painter | undefined;

  constructor(
    title: string,
    private readonly film: Film,
    private readonly camera: Camera,
    private readonly scene: Scene,
  ) {
    const heading = [
      h("h2", "", title),
      this.caption,
      h("span", "spacer"),
      button("quiet", () => camera.followPlayer(), "Player"),
      button("quiet", () => camera.fit(), "Whole map"),
    ];
    this.element = panel("world", heading, h("div", "screen", this.canvas, this.overlay));

    const redraw = beforePaint(() => this.draw());
    for (const part of [
      scene.playhead.step,
      camera.aim,
      ...scene.films.map(({ arrivals }) => arrivals),
      film.error,
      film.rerun.end,
    ]) {
      part.watch(redraw);
    }
    scene.path.watch((path) => {
      this.bringIntoSight(path);
      redraw();
    });
    new ResizeObserver(redraw).observe(this.canvas);
    this.listenToPointer();
  }

  zoom(by: number): void {
    if (this.painter) this.camera.zoom(by, this.painter.projection);
  }

  private draw(): void {
    const wanted = this.film.at(this.scene.playhead.step.value);
    const frame = (this.frame = wanted ?? this.frame);
    const area = frame?.area();
    this.element.classList.toggle("stale", !wanted);
    fill(this.overlay, this.remark(Boolean(area)));
    const context = this.canvas.getContext("2d");
    if (!frame || !context) return;

    const { clientWidth: width, clientHeight: height } = this.canvas;
    this.canvas.width = width * devicePixelRatio;
    this.canvas.height = height * devicePixelRatio;
    this.canvas.dataset["step"] = String(frame.step);
    fill(this.caption, `step ${frame.step}`);
    if (!area) return;
    context.scale(devicePixelRatio, devicePixelRatio);
    // Both sides of a comparison go by the same frames, the original's first.
    const step = this.scene.playhead.step.value;
    const leading = this.scene.films.flatMap((film) => film.at(step) ?? []);
    const projection = this.camera.project(leading, leading[0]?.area() ?? area, width, height);
    this.canvas.dataset["view"] = JSON.stringify(projection);
    this.painter = new Painter(context, projection, width, height);
    this.painter.frame(frame);
    const selected = frame.showing(this.scene.path.value);
    if (selected) this.painter.select(selected);
  }

  private remark(drawsSomething: boolean): HTMLElement | false {
    const { error, rerun } = this.film;
    const end = rerun.end.value;
    if (error.value) return h("p", "problem", messageOf(error.value));
    if (end?.stopped && this.scene.playhead.step.value > end.step) {
      return h("p", "problem", `${messageOf(end.stopped)}. This is its last finished step.`);
    }
    if (!this.frame) return h("p", "loading", "Re-running");
    return (
      !drawsSomething && h("p", "", "This game draws nothing. Give its world a draw() method.")
    );
  }

  private bringIntoSight(path: string): void {
    const shape = this.frame?.showing(path);
    if (shape && !this.painter?.sees(boxOf(shape, shape.x, shape.y))) this.camera.follow({ path });
  }

  private shapeUnder({ offsetX, offsetY }: MouseEvent): Shape | undefined {
    if (!this.painter) return undefined;
    const point = this.painter.toWorld(offsetX, offsetY);
    const reach = POINTER_REACH_PX / this.painter.projection.scale;
    return this.frame?.find((look, x, y) => {
      if (look.text === "" || look.kind === Kind.Text) return false;
      const { left, top, right, bottom } = boxOf(look, x, y);
      return Math.max(left - point.x, point.x - right, top - point.y, point.y - bottom) <= reach;
    });
  }

  private listenToPointer(): void {
    const { canvas, camera } = this;
    let grab: { at: PointerEvent; painter: Painter; dragged: boolean } | undefined;
    canvas.onpointerdown = (at) => {
      canvas.setPointerCapture(at.pointerId);
      grab = this.painter && { at, painter: this.painter, dragged: false };
    };
    canvas.onpointermove = (event) => {
      if (!grab) {
        canvas.title = this.shapeUnder(event)?.text ?? "";
        return;
      }
      const [dx, dy] = [event.clientX - grab.at.clientX, event.clientY - grab.at.clientY];
      grab.dragged ||= Math.hypot(dx, dy) > DRAG_PX;
      const { centre, scale } = grab.painter.projection;
      if (grab.dragged) camera.lookAt({ x: centre.x - dx / scale, y: centre.y - dy / scale });
    };
    canvas.onpointerup = (event) => {
      const shape = grab?.dragged ? undefined : this.shapeUnder(event);
      if (shape) this.scene.path.set(shape.text);
      grab = undefined;
    };
    canvas.ondblclick = (event) => {
      const shape = this.shapeUnder(event);
      if (shape) camera.follow({ path: shape.text });
    };
    canvas.onwheel = (event) => {
      event.preventDefault();
      if (!this.painter) return;
      const anchor = this.painter.toWorld(event.offsetX, event.offsetY);
      camera.zoom(Math.exp(-event.deltaY / 400), this.painter.projection, anchor);
    };
  }
}
