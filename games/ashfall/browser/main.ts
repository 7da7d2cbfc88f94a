// Ashfall Rally in a browser: one input goes out for each view that comes in.
import { Connection, type Moment } from "./connection";
import { Controls } from "./controls";
import { element, report } from "./reports";
import { Screen } from "./screen";
import { STEPS_PER_SECOND, type View } from "./wire";

const SCREENSHOT_EVERY_STEPS = STEPS_PER_SECOND / 2;

class Game {
  private readonly canvas = element("screen", HTMLCanvasElement);
  private readonly screen = new Screen(this.canvas);
  private readonly controls = new Controls(this.canvas, this.screen.aimAt.bind(this.screen));
  private readonly connection: Connection;
  private newest: View | undefined;
  private shown: View | undefined;
  private onScreen: Moment | undefined;
  private screenshotDue = 0;

  constructor(name: string) {
    this.connection = new Connection(name, {
      see: (view) => this.see(view),
      trouble: (text) => (element("trouble", HTMLElement).textContent = text),
    });
    element("f8", HTMLElement).onclick = () => this.pressF8();
    addEventListener("keydown", (event) => {
      if (event.key !== "F8") return;
      event.preventDefault();
      this.pressF8();
    });
  }

  private see(view: View): void {
    if (this.newest === this.shown) requestAnimationFrame(() => this.show());
    this.newest = view;
    this.connection.sendInput(this.controls.read(view));
  }

  private show(): void {
    this.shown = this.newest;
    if (!this.shown) return;
    const { step } = this.shown;
    const moment = { session: this.connection.session, step };
    if (moment.session !== this.onScreen?.session) this.screenshotDue = 0;
    this.onScreen = moment;
    this.screen.draw(this.shown);
    this.canvas.dataset["step"] = String(step);
    this.connection.shown(step);
    if (step < this.screenshotDue || this.connection.isBackedUp) return;
    this.screenshotDue = step + SCREENSHOT_EVERY_STEPS;
    void this.screen
      .screenshot()
      .then((image) => image && this.connection.sendScreenshot(moment, image, false));
  }

  private pressF8(): void {
    if (this.onScreen) report(this.connection, this.onScreen, this.screen.screenshot());
  }
}

const join = element("join", HTMLDialogElement);
join.onclose = () => new Game(element("name", HTMLInputElement).value.trim() || "guest");
join.showModal();
