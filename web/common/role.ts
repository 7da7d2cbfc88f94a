// What the page offers to whoever is signed in. It is the servers that refuse.
import type { Me } from "./types";

let role = "";

export function actAs(me: Me): void {
  role = me.role;
}

export const onlyReads = () => role === "viewer";
