// Values of a world, as a worker sends them.
import { BigInteger } from "../common/api";
import type { Value } from "../common/types";

const PREVIEW_LETTERS = 90;

/** The part's own step of a path, such as ".health" or "[3]", and its value. */
export type Part = [step: string, value: Value];

export function isScalar(value: Value): value is null | boolean | number | string | BigInteger {
  return value === null || typeof value !== "object" || value instanceof BigInteger;
}

/**
 * A worker cuts a long list short, and ends it with "... 12 more". If the list's end is in doubt,
 * that is "... 12 to 15 more", or "... up to 3 more, all zeros".
 */
export function elementsLeftOut(value: Value): { least: number; most: number } {
  const last = Array.isArray(value) ? value.at(-1) : undefined;
  const rest = typeof last === "string" ? /^\.\.\. (?:(\d+|up) to )?(\d+) more\b/.exec(last) : null;
  const [, least, most = 0] = rest ?? [];
  return { least: least === "up" ? 0 : Number(least ?? most), most: Number(most) };
}

/** Such as "12", or "12 to 15": `more` and the elements that were left out. */
export function withLeftOut(value: Value, more: number): string {
  const { least, most } = elementsLeftOut(value);
  return least === most ? `${more + most}` : `${more + least} to ${more + most}`;
}

export function partsOf(value: Value): Part[] {
  if (isScalar(value)) return [];
  if (!Array.isArray(value)) {
    // A Lua table's keys that are not names come as "[1]".
    return Object.entries(value).map(([key, part]) => [
      key.startsWith("[") ? key : `.${key}`,
      part,
    ]);
  }
  const elements = elementsLeftOut(value).most > 0 ? value.slice(0, -1) : value;
  return elements.map((element, index) => [`[${index}]`, element]);
}

export function join(path: string, step: string): string {
  return (path + step).replace(/^\./, "");
}

/** "a.b[3]" gives "a", ".b" and "[3]". */
export function stepsOf(path: string): string[] {
  return path.match(/\[[^\]]*\]|\.?[^.[]+/g) ?? [];
}

export function isWithin(path: string, outer: string): boolean {
  return path === outer || path.startsWith(`${outer}.`) || path.startsWith(`${outer}[`);
}

export function preview(value: Value): string {
  if (value instanceof BigInteger) return value.digits;
  if (isScalar(value)) return String(value);
  if (Array.isArray(value)) return `[${withLeftOut(value, partsOf(value).length)}]`;
  const fields = Object.entries(value).map(([name, part]) => `${name}: ${preview(part)}`);
  const text = fields.join(", ");
  return `{${text.length > PREVIEW_LETTERS ? `${text.slice(0, PREVIEW_LETTERS)}…` : text}}`;
}

/** Two lists that were cut short at different places are compared as far as both go. */
export function differ(one: Value | undefined, other: Value | undefined): boolean {
  if (one === undefined || other === undefined) return one !== other;
  if (isScalar(one) || isScalar(other)) return preview(one) !== preview(other);
  if (Array.isArray(one) && preview(one) !== preview(other)) return true;
  const others = new Map(partsOf(other));
  return partsOf(one).some(([step, part]) => others.has(step) && differ(part, others.get(step)));
}
