// The short token of someone who has signed in at the provider, and its renewal. Tabs share both.
import { sleep } from "./async";
import { ROOT } from "./router";

export const SIGN_IN_KEY = `tickrec.sign-in${ROOT}`;
const LONGEST_PAUSE_MS = 30_000;
/** One tab sees another's storage a little late, and a provider may take a renewal only once. */
const SETTLING_MS = 500;

export interface Renewed {
  renewal: string;
  token: string;
  left_ms: number;
  trouble: string;
}
export type Renew = (body: { renewal: string; key: string; end?: true }) => Promise<Renewed>;

/** Its times are by this computer's calendar. */
interface Kept {
  key: string;
  renewal: string;
  token: string;
  lifeMs: number;
  endsAt: number;
  triedAt: number;
  trouble: string;
}

function parse(text: string | null): Kept | undefined {
  return text ? (JSON.parse(text) as Kept) : undefined;
}

const read = () => parse(localStorage.getItem(SIGN_IN_KEY));
const write = (kept: Kept) => localStorage.setItem(SIGN_IN_KEY, JSON.stringify(kept));

export const hasSignedIn = () => read() !== undefined;
export const isSameSignIn = (one: string | null, other: string | null) =>
  parse(one)?.key === parse(other)?.key;

async function renewed(kept: Kept, renew: Renew): Promise<Kept> {
  const askedAt = Date.now();
  const { renewal, token, left_ms, trouble } = await renew({
    renewal: kept.renewal,
    key: kept.key,
  });
  if (!token) return { ...kept, renewal, trouble, triedAt: Date.now() };
  return { ...kept, renewal, token, trouble, lifeMs: left_ms, endsAt: askedAt + left_ms };
}

export async function beginSignIn(key: string, renewal: string, renew: Renew): Promise<void> {
  const empty = { token: "", lifeMs: 0, endsAt: 0, triedAt: 0, trouble: "" };
  const kept = await renewed({ ...empty, key, renewal }, renew);
  if (!kept.token) throw new Error(kept.trouble);
  write(kept);
}

/** The provider is told, if it can be. */
export function endSignIn(renew: Renew): void {
  const kept = read();
  localStorage.removeItem(SIGN_IN_KEY);
  if (kept) void renew({ renewal: kept.renewal, key: kept.key, end: true }).catch(() => undefined);
}

function isDue({ lifeMs, endsAt, triedAt }: Kept): boolean {
  const isPaused = Math.abs(Date.now() - triedAt) < Math.min(LONGEST_PAUSE_MS, lifeMs / 8);
  return Date.now() > endsAt - lifeMs / 2 && !isPaused;
}

let renewing: Promise<void> | undefined;

function renewOnce(renew: Renew): Promise<void> {
  const attempt = async () => {
    const kept = read();
    if (!kept || !isDue(kept)) return;
    const failed = (error: Error) => ({ ...kept, trouble: error.message, triedAt: Date.now() });
    const next = await renewed(kept, renew).catch(failed);
    if (read()?.key === kept.key) write(next); // Unless its user has signed out meanwhile.
  };
  return (renewing ??= new Promise<void>((resolve) => {
    void navigator.locks.request(SIGN_IN_KEY, async () => {
      await attempt().finally(() => {
        renewing = undefined;
        resolve();
      });
      await sleep(SETTLING_MS);
    });
  }));
}

/** Past half its life it is renewed in the background. Only one that has run out is waited for. */
export async function signedInToken(renew: Renew): Promise<string | undefined> {
  const kept = read();
  if (!kept || !isDue(kept)) return kept?.token;
  const done = renewOnce(renew);
  if (Date.now() > kept.endsAt - kept.lifeMs / 20) await done;
  return read()?.token;
}

/** Why the last renewal failed, if it did. */
export const renewalTrouble = () => read()?.trouble ?? "";
