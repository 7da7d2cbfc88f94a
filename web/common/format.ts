import type { SourceFrame, Steps } from "./types";

const DATE_TIME = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
const TIME = new Intl.DateTimeFormat(undefined, { timeStyle: "medium" });

/** Spells out characters that would hide, or reverse the text after them. */
export function visible(text: string): string {
  return text.replace(/(?![\n\t])[\p{Cc}\u202a-\u202e\u2066-\u2069]/gu, (character) => {
    const hex = character.charCodeAt(0).toString(16);
    return hex.length > 2 ? `\\u${hex}` : `\\x${hex.padStart(2, "0")}`;
  });
}

export function count(number: number, noun?: string): string {
  const digits = number.toLocaleString("en");
  return noun ? `${digits} ${noun}${number === 1 ? "" : "s"}` : digits;
}

export function size(bytes: number): string {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const power = clamp(Math.floor(Math.log10(bytes) / 3), 0, units.length - 1);
  return `${Number((bytes / 1000 ** power).toPrecision(3))} ${units[power]}`;
}

export function duration(ms: number): string {
  const seconds = Math.max(0, ms / 1000);
  if (seconds < 90) return `${Math.round(seconds)} s`;
  if (seconds < 90 * 60) return `${Math.round(seconds / 60)} min`;
  if (seconds < 48 * 3600) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86400)} days`;
}

export const dateTime = (unixMs: number) => DATE_TIME.format(unixMs);
export const time = (unixMs: number) => TIME.format(unixMs);
export const shortId = (id: string) => id.slice(0, 10);

export function stepsText({ first, last }: Steps): string {
  return first === last ? `step ${first}` : `steps ${first} to ${last}`;
}

export function frameText({ file, line, function: name }: SourceFrame): string {
  return file ? `${file}:${line || "?"}, in ${name}` : name || "?";
}

export function clamp(value: number, low: number, high: number): number {
  return Math.min(Math.max(value, low), high);
}
