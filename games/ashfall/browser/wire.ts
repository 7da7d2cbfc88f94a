// The formats of wire/packet.hpp and wire/view.hpp.

export const STEPS_PER_SECOND = 30;
export const VIEW_WIDTH = 64;
export const VIEW_HEIGHT = 48;
export const FULL_TURN = 2 * Math.PI;

const HEADER_BYTES = 9;
const VIEW_MESSAGE = 1;
const ROCK_OFFSET = 24;
const SPRITES_OFFSET = ROCK_OFFSET + 8 * VIEW_HEIGHT;
const SPRITE_BYTES = 10;
const SPRITE_UNITS_PER_CELL = 32;

export enum PacketKind {
  Hello = 1,
  Input,
  Chat,
  Press,
  Bye,
  Welcome,
  Message,
  Pending,
  Answer,
  Shown,
  Screenshot,
  F8Screenshot,
  Dropped,
  Session,
}

export enum SpriteKind {
  Crawler = 1,
  Spitter,
  Warden,
  Sapper,
  Vehicle,
  Shell,
  Acid,
  Beacon,
}

export interface Packet {
  kind: PacketKind;
  number: number;
  body: DataView;
}

/** `throttle` and `steer` go from -1 to 1. */
export interface Input {
  throttle: number;
  steer: number;
  aim: number;
  fire: boolean;
}

/** `x` and `y` are in cells from the view's corner. */
export interface Sprite {
  kind: SpriteKind;
  x: number;
  y: number;
  heading: number;
  healthPercent: number;
  hitByYou: boolean;
}

export interface View {
  step: number;
  storm: boolean;
  wrecked: boolean;
  compass: number;
  left: number;
  top: number;
  score: number;
  limpetFuseSteps: number;
  aim: number;
  rockAt: (x: number, y: number) => boolean;
  own: Sprite;
  others: Sprite[];
}

export function encodePacket(kind: PacketKind, number: number, body: Uint8Array | string) {
  const bytes = typeof body === "string" ? new TextEncoder().encode(body) : body;
  const packet = new Uint8Array(HEADER_BYTES + bytes.length);
  packet[0] = kind;
  new DataView(packet.buffer).setBigUint64(1, BigInt(number), true);
  packet.set(bytes, HEADER_BYTES);
  return packet;
}

export function decodePacket(bytes: ArrayBuffer): Packet {
  const header = new DataView(bytes);
  const number = Number(header.getBigUint64(1, true));
  return { kind: header.getUint8(0), number, body: new DataView(bytes, HEADER_BYTES) };
}

export function encodeInput({ throttle, steer, aim, fire }: Input): Uint8Array {
  return Uint8Array.of(throttle * 127, steer * 127, Math.round((aim / FULL_TURN) * 256), +fire);
}

/** Undefined for any other message, such as a line of chat. */
export function decodeView(bytes: DataView): View | undefined {
  if (bytes.byteLength < SPRITES_OFFSET || bytes.getUint8(0) !== VIEW_MESSAGE) return undefined;
  const angle = (at: number) => (bytes.getUint8(at) / 256) * FULL_TURN;
  const sprites: Sprite[] = [];
  for (let at = SPRITES_OFFSET; at + SPRITE_BYTES <= bytes.byteLength; at += SPRITE_BYTES) {
    sprites.push({
      x: bytes.getUint16(at + 2, true) / SPRITE_UNITS_PER_CELL,
      y: bytes.getUint16(at + 4, true) / SPRITE_UNITS_PER_CELL,
      kind: bytes.getUint8(at + 6),
      heading: angle(at + 7),
      healthPercent: bytes.getUint8(at + 8),
      hitByYou: bytes.getUint8(at + 9) !== 0,
    });
  }
  const [own, ...others] = sprites;
  if (!own) return undefined;
  return {
    storm: bytes.getUint8(1) !== 0,
    wrecked: bytes.getUint8(2) !== 0,
    compass: angle(3),
    step: bytes.getUint32(4, true),
    left: bytes.getInt16(8, true),
    top: bytes.getInt16(10, true),
    score: bytes.getUint16(12, true),
    limpetFuseSteps: bytes.getUint16(14, true),
    aim: angle(16),
    rockAt: (x, y) => ((bytes.getUint8(ROCK_OFFSET + 8 * y + (x >> 3)) >> (x & 7)) & 1) === 1,
    own,
    others,
  };
}
