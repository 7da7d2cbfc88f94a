// The way to the server, through the relay. The last hop is UDP, so requests are repeated.
import {
  decodePacket,
  decodeView,
  encodeInput,
  encodePacket,
  type Input,
  type Packet,
  PacketKind,
  type View,
} from "./wire";

const REPEAT_MS = 200;
const SILENCE_MS = 1500;
/** With this much still unsent, a routine screenshot is not taken. */
const BACKLOG_BYTES = 1 << 20;

export interface Answer {
  /** Missing if it was refused. */
  mark?: string;
  /** Why it was refused or shortened. */
  text?: string;
}

/** What is known of a press. "waiting" and "silent" may still change. */
export type Progress = Answer | "waiting" | "silent" | "unsent" | "unanswered";

/** Steps are counted afresh in each session. */
export interface Moment {
  session: string;
  step: number;
}

export interface Listener {
  see(view: View): void;
  /** Empty once all is well again. */
  trouble(text: string): void;
}

export class Connection {
  private readonly socket = new WebSocket(`ws://${location.host}/`);
  private readonly secret = Math.floor(Math.random() * Number.MAX_SAFE_INTEGER);
  private readonly presses = new Map<number, { request: string; tell(progress: Progress): void }>();
  private pressCount = 0;
  private sequence = 0;
  private step = -1;
  private sessionId = "";
  private client = 0;
  /** A server that was silent may be another one, so nothing of it is shown until it has said. */
  private isWelcome = false;
  private lastF8: { moment: Moment; image: Uint8Array } | undefined;
  private heardAt = -Infinity;
  private drops = "";

  constructor(
    private readonly name: string,
    private readonly listener: Listener,
  ) {
    const repeating = setInterval(() => this.repeatRequests(), REPEAT_MS);
    this.socket.binaryType = "arraybuffer";
    this.socket.onmessage = ({ data }) => this.handle(decodePacket(data as ArrayBuffer));
    this.socket.onclose = () => {
      clearInterval(repeating);
      listener.trouble("The connection has ended. Reload the page to join again.");
      for (const press of this.presses.values()) press.tell("unanswered");
      this.presses.clear();
    };
  }

  get isBackedUp(): boolean {
    return this.socket.bufferedAmount > BACKLOG_BYTES;
  }

  get session(): string {
    return this.sessionId;
  }

  sendInput(input: Input): void {
    this.send(PacketKind.Input, ++this.sequence, encodeInput(input));
  }

  shown(step: number): void {
    this.send(PacketKind.Shown, step, "");
  }

  async sendScreenshot(moment: Moment, blob: Blob, forMark: boolean): Promise<void> {
    const image = new Uint8Array(await blob.arrayBuffer());
    if (moment.session !== this.sessionId) return;
    if (forMark) this.lastF8 = { moment, image };
    this.send(forMark ? PacketKind.F8Screenshot : PacketKind.Screenshot, moment.step, image);
  }

  /** However often it is repeated, it is one mark. */
  press(moment: Moment, note: string, tell: (progress: Progress) => void): void {
    if (this.socket.readyState >= WebSocket.CLOSING) return tell("unsent");
    this.presses.set(++this.pressCount, { request: JSON.stringify({ ...moment, note }), tell });
    this.repeatRequests();
  }

  private send(kind: PacketKind, number: number, body: Uint8Array | string): void {
    if (this.socket.readyState !== WebSocket.OPEN) return;
    this.socket.send(encodePacket(kind, number, body));
  }

  private repeatRequests(): void {
    const silent = performance.now() - this.heardAt > SILENCE_MS;
    if (silent) this.isWelcome = false;
    if (!this.isWelcome) this.send(PacketKind.Hello, this.secret, this.name);
    this.listener.trouble(silent ? "Waiting for the server…" : this.drops);
    for (const [number, press] of this.presses) {
      this.send(PacketKind.Press, number, press.request);
      press.tell(silent ? "silent" : "waiting");
    }
  }

  private join(session: string, client: number): void {
    if (session !== this.sessionId) this.step = -1;
    // After a long silence the player has a new number, under which its press will be saved.
    if (client !== this.client && this.lastF8?.moment.session === session)
      this.send(PacketKind.F8Screenshot, this.lastF8.moment.step, this.lastF8.image);
    [this.sessionId, this.client, this.isWelcome] = [session, client, true];
    this.heardAt = performance.now();
  }

  private handle({ kind, number, body }: Packet): void {
    const text = () => new TextDecoder().decode(body);
    if (kind === PacketKind.Message) {
      this.heardAt = performance.now();
      const view = decodeView(body);
      if (!view || !this.isWelcome || view.step <= this.step) return;
      this.step = view.step;
      this.listener.see(view);
    } else if (kind === PacketKind.Session) {
      this.join(text(), number);
    } else if (kind === PacketKind.Answer) {
      this.presses.get(number)?.tell(JSON.parse(text()) as Answer);
      this.presses.delete(number);
    } else if (kind === PacketKind.Dropped) {
      this.drops = `Screenshots and frames dropped so far: ${number} (${text()})`;
    } else if (kind === PacketKind.Bye) {
      this.socket.close();
    }
  }
}
