// Calls to the gateway that served this page. docs/api.md has the routes.
import { sleep } from "./async";
import { messageOf, toast } from "./dom";
import {
  beginSignIn,
  endSignIn,
  hasSignedIn,
  isSameSignIn,
  type Renew,
  SIGN_IN_KEY,
  signedInToken,
} from "./renewal";
import { address, type Params, ROOT } from "./router";

const TOKEN_KEY = `tickrec.token${ROOT}`;
const MOST_ATTEMPTS = 4;
const RETRY_MS = 3000;
const SIGN_IN_PATIENCE_MS = 30_000;

export class ApiError extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

/** An integer that a JavaScript number would round, such as a random generator's state. */
export class BigInteger {
  constructor(readonly digits: string) {}
}

export function isSignedOut(error: unknown): error is ApiError {
  return error instanceof ApiError && error.status === 401;
}

export function isForbidden(error: unknown): error is ApiError {
  return error instanceof ApiError && error.status === 403;
}

/** Otherwise it is a refusal, which would only come again, and may take a whole re-run to do so. */
export function mayPass(error: unknown): boolean {
  return error instanceof ApiError && [0, 429, 502, 503, 504].includes(error.status);
}

/** Repeats `call` for as long as it fails in a way that may pass, and tells `waiting` of each. */
export async function persist<T>(
  signal: AbortSignal,
  call: () => Promise<T>,
  waiting: (error: unknown) => void,
): Promise<T> {
  for (;;) {
    signal.throwIfAborted();
    try {
      return await call();
    } catch (error) {
      if (signal.aborted || !mayPass(error)) throw error;
      waiting(error);
    }
    await sleep(RETRY_MS);
  }
}

export function hasToken(): boolean {
  return Boolean(localStorage.getItem(TOKEN_KEY)) || hasSignedIn();
}

/** Takes the token alone, or with any of the settings file that `tickrec token` prints around it. */
function tokenIn(text: string): string {
  return /tickrec1-\w+/.exec(text)?.[0] ?? text.replace(/[^!-~]/g, "?");
}

export function keepToken(text: string): void {
  endSignIn(renew);
  localStorage.setItem(TOKEN_KEY, tokenIn(text));
}

/** A call that needs no token. */
export async function ask<T>(path: string, fields?: object): Promise<T> {
  const init = fields ? { method: "POST", body: JSON.stringify(fields) } : {};
  const signal = AbortSignal.timeout(SIGN_IN_PATIENCE_MS);
  return (await (await request(path, {}, { ...init, signal }, "")).json().catch(noAnswer)) as T;
}

const renew: Renew = (body) => ask("sign-in/renew", body);

export async function keepSignIn(key: string, renewal: string): Promise<void> {
  await beginSignIn(key, renewal, renew);
  localStorage.removeItem(TOKEN_KEY);
}

/**
 * Removes the token from the address, so that a link copied from there gives no access. A guest's
 * is used only if nobody is signed in, and one that is refused replaces none.
 */
export async function takeTokenFromLink(): Promise<void> {
  const fields = new URLSearchParams(location.hash.slice(1));
  const token = fields.get("token") ?? fields.get("guest");
  if (!token) return;
  history.replaceState(null, "", location.pathname + location.search);
  const isWanted =
    fields.has("token") || !hasToken() || (await get("me", {}).then(() => false, isSignedOut));
  if (!isWanted) return;
  if (hasToken() && (await isRefused(tokenIn(token))))
    toast("The link's token is not valid for this page, so it was not used.", "bad");
  else keepToken(token);
}

function isRefused(token: string): Promise<boolean> {
  // A room's or a monitor's token is good, but opens no view.
  const isUseless = (error: unknown) => isSignedOut(error) || isForbidden(error);
  return request("marks", { limit: 1 }, {}, token).then(() => false, isUseless);
}

/** Tabs share the token, so one that went on would act for someone else. */
export function onTokenOfAnotherTab(changed: () => void): void {
  addEventListener("storage", ({ key, oldValue, newValue }) => {
    const isAnother = key === SIGN_IN_KEY && !isSameSignIn(oldValue, newValue);
    if (key === TOKEN_KEY || key === null || isAnother) changed();
  });
}

async function failureOf(response: Response): Promise<ApiError> {
  const body = (await response.json().catch(() => ({}))) as { error?: { message: string } };
  return new ApiError(response.status, body.error?.message ?? `status ${response.status}`);
}

/** Throws ApiError unless the answer is a success. Waits out the rate limit. */
export async function request(
  path: string,
  params: Params,
  init: RequestInit,
  otherToken?: string,
): Promise<Response> {
  const token = otherToken ?? (await signedInToken(renew)) ?? localStorage.getItem(TOKEN_KEY);
  const headers: HeadersInit = token ? { Authorization: `Bearer ${token}` } : {};
  for (let attempt = 1; ; attempt++) {
    const response = await fetch(address(`/api/v1/${path}`, params), { ...init, headers }).catch(
      noAnswer,
    );
    if (response.ok) return response;
    if (response.status !== 429 || attempt === MOST_ATTEMPTS) throw await failureOf(response);
    await sleep(1000);
  }
}

/** A connection can break in the middle of an answer too. */
const noAnswer = () =>
  Promise.reject(new ApiError(0, "the gateway does not answer; any other one will do"));

export async function get<T>(
  path: string,
  params: Params,
  signal: AbortSignal | null = null,
): Promise<T> {
  return (await (await request(path, params, { signal })).json().catch(noAnswer)) as T;
}

export async function send<T>(
  method: string,
  path: string,
  params: Params,
  body: BodyInit,
): Promise<T> {
  return (await (await request(path, params, { method, body })).json().catch(noAnswer)) as T;
}

/** One whose answer is lost is sent again with the same id, and so gets its first outcome. */
export async function change<T>(method: string, path: string, fields: object): Promise<T> {
  const id = crypto.getRandomValues(new Uint32Array(4)).join("-");
  const body = JSON.stringify({ ...fields, request_id: id });
  for (let attempt = 1; ; attempt++) {
    try {
      return await send<T>(method, path, {}, body);
    } catch (error) {
      if (!mayPass(error) || attempt === MOST_ATTEMPTS) throw error;
    }
    await sleep(1000);
  }
}

/** As in "was not saved. Why". That a gateway changed nothing is said only of the last attempt. */
export function failureText(error: unknown, done: string): string {
  if (!mayPass(error)) return `was not ${done}. ${messageOf(error)}`;
  const why = messageOf(error).replace(/^Nothing was changed: /, "");
  return `may not be ${done}. ${messageOf(why)}`;
}

/** As `get`, but long integers arrive as BigInteger. */
export async function getExact<T>(path: string, params: Params, signal: AbortSignal): Promise<T> {
  const text = await (await request(path, params, { signal })).text().catch(noAnswer);
  // A Lua table can have any key, so this is one that the text lacks.
  let key = "#";
  while (text.includes(`"${key}"`)) key += "#";
  // Strings are matched only to be skipped.
  const boxed = text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g, (token) =>
    /^-?\d{16,}$/.test(token) ? `{"${key}":"${token}"}` : token,
  );
  return JSON.parse(boxed, (_key, value: Partial<Record<string, string>> | null) => {
    const digits = value?.[key];
    return digits ? new BigInteger(digits) : value;
  }) as T;
}

/** The address of an image, for as long as `signal` lasts. An <img> cannot send the token. */
export async function getImage(path: string, signal: AbortSignal): Promise<string> {
  const url = URL.createObjectURL(
    await (await request(path, {}, { signal })).blob().catch(noAnswer),
  );
  signal.addEventListener("abort", () => URL.revokeObjectURL(url));
  return url;
}
