// The parts of the API's answers that this page reads. docs/api.md explains them.
import type { BigInteger } from "./api";

export interface Steps {
  first: number;
  last: number;
}

export interface Me {
  name: string;
  role: string;
}

export interface Release {
  by: string;
  unix_ms: number;
  /** Null once it is purged. */
  until_unix_ms: number | null;
}

/** Unless it is confirmed, an answer may lack the changes of `stale_ms`, or of any time if null. */
export interface LedgerPlace {
  confirmed: boolean;
  stale_ms: number | null;
}

export interface Mark {
  released?: Release;
  ledger?: LedgerPlace;
  version: number;
  id: string;
  session: string;
  step: number;
  window: Steps;
  asked: Steps;
  shortened: string;
  state: "held" | "short" | "unreachable" | "lost" | "released";
  proof: "saved" | "verified" | "diverged" | "failed";
  origin: "press" | "command" | "crash" | "hang" | "import";
  note: string;
  tester: string;
  client: number;
  tags: string[];
  made_unix_ms: number;
  facts: Partial<Record<string, string>>;
  room: string;
  map: string;
  build: string;
  revision: string;
  steps_per_second: number;
  bytes: number;
  holders: { machine: string }[];
  signal?: number;
  backtrace?: string;
}

export interface MarkList {
  marks: Mark[];
  total: number;
  next: string;
  ledger: LedgerPlace;
  silent_recorders: number;
}

export interface MarkGroup {
  kind: "crash" | "hang" | "check" | "duplicates" | "other";
  title: string;
  stack: SourceFrame[];
  /** Their ids, newest first. */
  marks: string[];
}

export interface MarkGroups {
  groups: MarkGroup[];
  total_groups: number;
  total: number;
  /** How many of those marks were looked at. */
  grouped: number;
}

export interface Screenshot {
  step: number;
  client: number;
  image: string;
}

export interface Timeline {
  runnable: Steps | null;
  checkpoints: { step: number; kind: string }[];
  gaps: Steps[];
  unhashed: Steps[];
  screenshots: Screenshot[];
  drops: { kind: string; steps: Steps; client: number; count: number; cause: string }[];
}

export type Value =
  null | boolean | number | string | BigInteger | Value[] | { [_: string]: Value };

export interface Traffic {
  client: number;
  hex: string;
  text?: string;
}

export type Action = Traffic & { kind_name: string; sequence: number };

export interface Inspection {
  step: number;
  verified: boolean;
  value: Value;
  actions: Action[];
  messages: Traffic[] | null;
  /** How many the answer had no room for. An older worker does not say. */
  more_messages?: number;
  /** The next step, if the game stopped in it. */
  unfinished: { step: number; actions: Action[] } | null;
}

export interface History {
  first_step: number;
  last_step: number;
  changes: { step: number; value: Value; absent?: boolean }[];
  more: boolean;
}

export interface SourceFrame {
  function: string;
  file: string | null;
  line: number | null;
}

export interface Write {
  step: number;
  old: string;
  new: string;
  /** The innermost frame of the game's own source. */
  at: SourceFrame | null;
  /** It was to a pointer, a container or a table that leads to the value. */
  on_path: boolean;
  /** Empty if the write was not seen. */
  stack: SourceFrame[];
}

export interface Blame {
  first_step: number;
  last_step: number;
  value: string | null;
  unverified_steps: [first: number, last: number][];
  silent_recorders: number;
  writes: Write[];
}

export type Look = [kind: number, rgba: number, a: number, b: number, text: string];

export interface Frames {
  looks: Look[];
  frames: { step: number; shared: number; shapes: number[] }[];
  last_step: number;
  stopped: string | null;
}

export interface Report {
  verdict: "identical" | "equivalent" | "differs" | "diverged" | "crashed" | "inconclusive";
  /** Why it is inconclusive, and what to do about that. */
  reason: string | null;
  advice: string | null;
  question: "window" | "session";
  method: "graft" | "script_swap" | "from_step_0" | null;
  evidence: string[];
  /** What ruled out a quicker method. */
  obstacles: { reason: string; advice: string }[];
  first_byte_difference: number | null;
  /** The first difference may lie anywhere from there on. */
  possible_difference: { step: number; reason: string; advice: string } | null;
  /** Whether the patch mends a recorded crash. */
  proof: { verdict: string; explanation: string; advice: string | null } | null;
  first_step: number;
  last_step: number;
  outlived_live_room: boolean;
  confirmed?: boolean;
  untried_steps: [first: number, last: number][];
  text: string;
  build: string;
  first_difference: {
    step: number;
    fields: { path: string; original: string; patched: string }[];
    more_fields: boolean;
  } | null;
  /** A later step, in which the patch wanted what the recording cannot give. */
  cut_short?: { step: number; reason: string; advice: string } | null;
  patched: { stop: { step: number } | null } | null;
  carried_over: string[];
  started_afresh: string[];
  not_compared?: string[];
  changed_files?: string[];
  notes_on_files?: string[];
  /** What the patch has. An older worker's is always a library alone. */
  has_library?: boolean;
  has_files?: boolean;
}

export interface Recorder {
  machine: string;
  address: string;
  zone: string;
  up: boolean;
  silent_ms: number;
  draining: boolean;
  fenced: boolean;
  awaits_admission: boolean;
  trouble: string;
  live_sessions: number;
  budget_bytes: number;
  used_bytes: number;
  share_bytes: number;
  held_bytes: number;
  oldest_unix_ms: number;
}

export interface Status {
  warnings: string[];
  ledger: LedgerPlace & { keepers: string[] };
  copies: number;
  marks: Partial<Record<Mark["state"], number>>;
  sessions: number;
  live_sessions: number;
  silent_recorders: number;
  repair: Record<"waiting" | "running" | "done" | "failed", number>;
  ticks: {
    rooms: number;
    steps: number;
    steps_over_2ms: number;
    unhashed_steps: number;
    unlogged_steps: number;
    screenshots_dropped: number;
    added_p999_us: number;
    added_max_us: number;
  };
  gateways: string[];
  workers: string[];
  recorders: Recorder[];
}
