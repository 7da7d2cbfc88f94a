// Chosen files, as the body that a worker takes: docs/formats/patch.md.

type Kind = "B" | "F" | "D" | "M";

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

export function folderAsPatch(files: File[]): Promise<Blob> {
  const members = files
    .map((file) => ({ file, parts: file.webkitRelativePath.split("/").slice(1) }))
    .filter(({ parts }) => !parts.includes(".git"))
    .map(({ file, parts }) => entry("M", parts.join("/"), file));
  return Promise.resolve(packed([entry("D", ""), ...members]));
}
