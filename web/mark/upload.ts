// A patch that is too large for one request goes in parts: docs/formats/patch.md.
import { send } from "../common/api";

const MIB = 1 << 20;
const MOST_IN_ONE_REQUEST = 63 * MIB;
const MOST_BYTES = 3072 * MIB;
const PART_BYTES = 4 * MIB;
const AT_ONCE = 4;

async function entryOf(part: Blob): Promise<BlobPart[]> {
  const size = new DataView(new ArrayBuffer(4));
  size.setUint32(0, part.size, true);
  return [await crypto.subtle.digest("SHA-256", await part.arrayBuffer()), size];
}

/** Gives the body that stands for `patch`. Only parts that the gateway lacks are sent. */
export async function uploaded(patch: Blob): Promise<Blob> {
  if (patch.size <= MOST_IN_ONE_REQUEST) return patch;
  if (patch.size > MOST_BYTES)
    throw new Error(`The patch is ${patch.size} bytes; the limit is ${MOST_BYTES}.`);
  if (!isSecureContext)
    throw new Error("A patch of over 63 MiB needs HTTPS. Or use 'tickrec upload'.");
  const partAt = (place: number) => patch.slice(place * PART_BYTES, (place + 1) * PART_BYTES);
  const entries: BlobPart[] = ["tickrec parts 1\n"];
  for (let place = 0; place * PART_BYTES < patch.size; place++)
    entries.push(...(await entryOf(partAt(place))));
  const list = new Blob(entries);

  const { missing } = await send<{ missing: number[] }>("POST", "uploads", {}, list);
  const sendRest = async () => {
    for (let place; (place = missing.pop()) !== undefined;)
      await send("POST", "uploads/parts", {}, partAt(place));
  };
  await Promise.all(Array.from({ length: AT_ONCE }, sendRest));
  return list;
}
