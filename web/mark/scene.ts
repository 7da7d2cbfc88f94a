import type { Watched } from "../common/async";
import type { Params } from "../common/router";
import type { Mark, Steps, Timeline } from "../common/types";
import type { Film } from "./film";
import type { Playhead } from "./playhead";

/** What a comparison calls each of its films. */
export const SIDES = ["Original", "Patched"];

/** What lies around a mark. It grows for a while after F8, as uploads arrive. */
export interface Surroundings extends Timeline {
  /** False while the mark's holders cannot be asked, so that any list may lack entries. */
  isKnown: boolean;
  /** The session's other marks. */
  neighbours: Mark[];
}

/** As `--from` and `--to`. A patch is not tried on the steps before a chosen `from`. */
export type Ends = Partial<Record<"from" | "to", number>>;

/** All that the panels of one open mark share. */
export interface Scene {
  mark: Watched<Mark>;
  surroundings: Watched<Surroundings>;
  /** All the steps that the mark holds and that can be re-run. The playhead has a stretch of them. */
  held: Watched<Steps>;
  playhead: Playhead;
  /** The playhead's last step, which moves on when a new mark gains its aftermath. */
  lastStep: Watched<number>;
  /** Where the timeline starts: at the playhead's first step, or before it if steps were lost. */
  firstShown: number;
  /** The patched build, in a comparison. */
  build: string | undefined;
  /** How a command is given that patch. */
  patchOptions: string;
  /** A link's comparison that cannot be shown yet. */
  awaited: Params | undefined;
  /** The steps that its verdict is on. It shows no others, so moving about never changes that. */
  compared: Steps | undefined;
  /** The ends that the user chose for it. It takes any other as the command does. */
  chosen: Ends;
  /** Set if its new state starts with no past. */
  afresh: 1 | undefined;
  /** The original's, then the patched build's if there is one whose world can be trusted. */
  films: [Film] | [Film, Film];
  /** The value in the inspector, such as "enemies[412]". Empty for the whole world. */
  path: Watched<string>;
  /** Whose screenshots are shown. */
  client: Watched<number>;
  /** Where the patched build first differs, if there is one and it does. */
  firstDifference: number | undefined;
  /** The paths that differ there. */
  firstDiffering: string[];
  signal: AbortSignal;
}
