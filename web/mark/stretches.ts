// A long mark is played a stretch at a time. This chooses the stretch, and leads to the others.
import { link, toast } from "../common/dom";
import { clamp, stepsText } from "../common/format";
import { address, navigate, numberIn } from "../common/router";
import type { Mark, Steps } from "../common/types";
import type { Scene } from "./scene";

/** A worker keeps every step that it plays. */
export const MOST_STEPS = 3600;

export const contains = ({ first, last }: Steps, step: number) => step >= first && step <= last;

/** It starts with the mark's window, unless `wanted` is earlier or much later. */
export function stretchAround(wanted: number, mark: Mark, held: Steps): Steps {
  const step = clamp(wanted, held.first, held.last);
  const first = step < mark.window.first ? held.first : mark.window.first;
  const last = Math.min(held.last, Math.max(step + MOST_STEPS / 2, first + MOST_STEPS));
  return { first: Math.max(first, last - MOST_STEPS), last };
}

/** The stretch that a link names, if it does. */
export function stretchIn(query: URLSearchParams, held: Steps): Steps | undefined {
  const [from, to] = [numberIn(query, "from"), numberIn(query, "to")];
  if (from === undefined || to === undefined || from > to) return undefined;
  return { first: clamp(from, held.first, held.last), last: clamp(to, held.first, held.last) };
}

/** The same view at `step`, with the same comparison. */
export function addressOf(scene: Scene, step = scene.playhead.step.value): string {
  const { mark, path, client, build, afresh, chosen, awaited } = scene;
  return address(`/marks/${mark.value.id}`, {
    step,
    path: path.value,
    client: client.value === mark.value.client ? undefined : client.value,
    ...(build ? { build, afresh, ...chosen } : awaited),
  });
}

export const canShow = ({ held, compared }: Scene, step: number) =>
  contains(held.value, step) && contains(compared ?? held.value, step);

/** It opens next to the steps that it leaves. */
export function linkToStretch(scene: Scene, way: "earlier" | "later", label: string) {
  const { first, last } = scene.playhead.steps;
  const step = way === "earlier" ? first - 1 : last + 1;
  return canShow(scene, step) && link(addressOf(scene, step), "", label);
}

export function whyNotShown({ held, compared }: Scene, step: number): string {
  return compared && contains(held.value, step)
    ? `Step ${step} is not in this comparison, of ${stepsText(compared)}.`
    : `This mark has no step ${step}: it holds ${stepsText(held.value)}.`;
}

/** Shows exactly that step, or says why not. */
export function goTo(scene: Scene, step: number): void {
  if (contains(scene.playhead.steps, step)) scene.playhead.seek(step);
  else if (canShow(scene, step)) navigate(addressOf(scene, step));
  else toast(whyNotShown(scene, step), "bad");
}
