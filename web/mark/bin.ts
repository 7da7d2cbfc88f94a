// Releasing a mark, and bringing it back from the bin.
import { change, failureText, get, mayPass } from "../common/api";
import { poll, type Watched } from "../common/async";
import { button, h, toast, userText } from "../common/dom";
import { editsSent } from "../common/facts";
import { dateTime, shortId } from "../common/format";
import { onlyReads } from "../common/role";
import { navigate } from "../common/router";
import type { Mark, Release } from "../common/types";

/** Shows the mark afresh, whatever the outcome, unless the user has left it. */
function changeButton(
  id: string,
  label: "Release" | "Restore",
  send: () => Promise<unknown>,
): HTMLElement {
  // With no answer, only the mark itself can tell.
  const isDone = async () => {
    const fresh = await get<Mark>(`marks/${id}`, {}).catch(() => undefined);
    return fresh && Boolean(fresh.released) === (label === "Release");
  };
  const run = async () => {
    element.disabled = true;
    await send().catch(async (error: unknown) => {
      if (mayPass(error) && (await isDone())) return;
      toast(`Mark ${shortId(id)} ${failureText(error, `${label.toLowerCase()}d`)}`, "bad");
    });
    if (element.isConnected) navigate(location.href, "replace");
  };
  const element = button(label.toLowerCase(), () => void run(), label);
  return onlyReads() ? h("span", "") : element;
}

export function releaseButton(mark: Watched<Mark>): HTMLElement {
  const element = changeButton(mark.value.id, "Release", async () => {
    await editsSent(); // Or the user's own edit would count as one that they have not seen.
    await change("DELETE", `marks/${mark.value.id}`, { version: mark.value.version });
  });
  mark.watch(({ released }) => (element.style.display = released ? "none" : ""));
  return element;
}

export function restoreButton({ id, version }: Mark): HTMLElement {
  return changeButton(id, "Restore", () => change("POST", `marks/${id}/restore`, { version }));
}

/** Shows the mark afresh once someone has purged or restored it. */
export function followRelease({ id, released }: Mark, signal: AbortSignal): void {
  poll(
    signal,
    () => 3000,
    async () => {
      const fresh = await get<Mark>(`marks/${id}`, {}, signal);
      const isSame =
        fresh.released &&
        (fresh.released.until_unix_ms === null) === (released?.until_unix_ms === null);
      if (!isSame && !signal.aborted) navigate(location.href, "replace");
    },
  );
}

/** Of a purged mark, only the id may be known. */
export function releasedNotice(mark: Mark, { by, unix_ms, until_unix_ms }: Release): HTMLElement {
  const { session, step, note } = mark;
  const ways =
    until_unix_ms === null
      ? [
          h("p", "", "It has been purged."),
          session && h("p", "", "Until its steps are evicted, they can be marked again:"),
          session && h("pre", "", `tickrec mark ${session} --step ${step}`),
        ]
      : [
          h(
            "p",
            "",
            `It can be restored until ${dateTime(until_unix_ms)}, unless the bin fills up.`,
          ),
          restoreButton(mark),
        ];
  return h(
    "div",
    "notice",
    h("h1", "", "This mark was released"),
    note && h("p", "", userText(note)),
    h("p", "dim", "By ", userText(by), `, ${dateTime(unix_ms)}.`),
    ...ways,
  );
}
