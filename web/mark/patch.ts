// Chosen files, as the body that a worker takes: docs/formats/patch.md.

type Kind = "B" | "F" | "D" | "M";

const MOST_FILES = 100_000;
const MOST_FILE_BYTES = 512 << 20;
// A browser reads a blob's files in turn, and takes most of a millisecond to open each.
const READERS = 32;

function entry(kind: Kind, path: string, content = new Blob()): BlobPart[] {
  const name = new TextEncoder().encode(path);
  const sizes = new DataView(new ArrayBuffer(8));
  sizes.setUint32(0, name.length, true);
  sizes.setUint32(4, content.size, true);
  return [kind, sizes, name, content];
}

const packed = (entries: BlobPart[][]) => new Blob(["tickrec patch 1\n", ...entries.flat()]);

const isLibrary = async (file: File) => (await file.slice(0, 4).text()) === "\x7fELF";

export function buildAsPatch([file]: File[]): Promise<Blob> {
  if (file && file.size > 0) return Promise.resolve(file);
  throw new Error(`The file ${file?.name ?? ""} is empty. Is it still being built?`);
}

/** A library among them is the patch's build. */
export async function filesAsPatch(files: File[]): Promise<Blob> {
  const areLibraries = await Promise.all(files.map(isLibrary));
  if (areLibraries.filter(Boolean).length > 1) throw new Error("Choose one build at most.");
  if (areLibraries.every(Boolean)) return buildAsPatch(files);
  return packed(files.map((file, at) => entry(areLibraries[at] ? "B" : "F", file.name, file)));
}

/** The same bytes, in memory, so that the files are read once and side by side. */
function inMemory(entries: BlobPart[][]): Promise<ArrayBuffer[]> {
  const each = Math.ceil(entries.length / READERS);
  const read = (place: number) => new Blob(entries.slice(place * each, (place + 1) * each).flat());
  return Promise.all(Array.from({ length: READERS }, (_, place) => read(place).arrayBuffer()));
}

export async function folderAsPatch(files: File[]): Promise<Blob> {
  const members = files
    .map((file) => ({ file, parts: file.webkitRelativePath.split("/").slice(1) }))
    .filter(({ parts }) => !parts.includes(".git"));
  if (members.length > MOST_FILES)
    throw new Error(`The folder has ${members.length} files; the limit is ${MOST_FILES}.`);
  const bytes = members.reduce((sum, { file }) => sum + file.size, 0);
  if (bytes > MOST_FILE_BYTES)
    throw new Error(`The folder has ${bytes} bytes; the limit is ${MOST_FILE_BYTES}.`);
  const entries = members.map(({ file, parts }) => entry("M", parts.join("/"), file));
  return packed([entry("D", ""), await inMemory(entries)]);
}
