import type { Watched } from "../common/async";
import { badgesOf, noteOf, stalenessOf, tagsOf } from "../common/badges";
import { type Child, fill, h, link, userText } from "../common/dom";
import { dateTime, shortId } from "../common/format";
import { address } from "../common/router";
import type { Mark } from "../common/types";

export const OUTLIVED =
  "The re-run passes the point at which the live room died or hung, so the cause was outside the game.";

/** Things to read before trusting what the page shows. */
function cautions({ facts, shortened, backtrace, proof, window, asked }: Mark): Child[] {
  const isWhole = window.first === asked.first && window.last === asked.last;
  const lack = isWhole ? "cannot be verified at every step" : "holds less than was asked for";
  const detail = proof !== "verified" && facts["proof_detail"];
  return [
    detail && h("p", "banner bad", detail),
    shortened && h("p", "banner warn", `This mark ${lack}: ${shortened}`),
    backtrace && h("details", "banner bad", h("summary", "", "Backtrace"), h("pre", "", backtrace)),
  ];
}

export function heading(mark: Watched<Mark>, ...controls: HTMLElement[]): HTMLElement {
  const { tester, room, map, made_unix_ms, id, revision, build } = mark.value;
  const badges = h("div", "badges");
  const banners = h("div", "cautions");
  const staleness = h("span", "");
  let shown = "";
  mark.watch((now) => {
    fill(staleness, stalenessOf(now.ledger));
    const condition = [now.state, now.proof, now.facts["proof_detail"]].join();
    if (condition === shown) return;
    shown = condition;
    fill(badges, ...badgesOf(now));
    fill(banners, ...(now.released ? [] : cautions(now)));
  });
  const byline = h(
    "div",
    "byline",
    tester && link(address("/", { tester }), "tester", userText(tester)),
    link(address("/", { room }), "", userText(room)),
    map && h("span", "", userText(map)),
    h("span", "", dateTime(made_unix_ms)),
    h("code", { title: `Mark ${id}` }, shortId(id)),
    h("code", { title: `Build ${build}` }, `@${revision || shortId(build)}`),
    ...tagsOf(mark.value),
  );
  const title = h("div", "row", h("h1", "note", noteOf(mark.value)), badges, staleness);
  return h("header", "mark-head", h("div", "summary", title, byline), ...controls, banners);
}
