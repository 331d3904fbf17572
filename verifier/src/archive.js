// The files of an archive: "The archive" in docs/auditors.md.
import { readFileSync, statSync } from "node:fs";
import { join } from "node:path";
import { about, Missing, must } from "./fault.js";
import { parseManifest } from "./manifest.js";

// The largest file of the format, a roll of 2^25 keys, has 1 GiB.
const largestFile = 1.5 * 2 ** 30;

export class Folder {
  /** @param {string} dir */
  constructor(dir) {
    this.dir = dir;
  }

  /** @param {string} path */
  folder(path) {
    return new Folder(join(this.dir, path));
  }

  /** @param {string} path */
  has(path) {
    return statSync(join(this.dir, path), { throwIfNoEntry: false })?.isFile() ?? false;
  }

  /**
   * Checks a file, and names it in any fault.
   * @template T
   * @param {string} path
   * @param {(file: Buffer) => T} check
   */
  parse(path, check) {
    return about(path, () => {
      if (!this.has(path)) throw new Missing("the archive lacks it");
      must(statSync(join(this.dir, path)).size <= largestFile, "it is too large");
      return check(readFileSync(join(this.dir, path)));
    });
  }
}

/**
 * @param {string} dir
 * @param {Buffer} [trusted] The manifest that the archive must hold.
 */
export function openArchive(dir, trusted) {
  const root = new Folder(dir);
  root.parse("format", (file) => must(file.toString() === "referendum archive 1\n", "it is unknown"));
  const m = root.parse("manifest", (file) => {
    must(!trusted || trusted.equals(file), "it is not the one that you trust");
    return parseManifest(file);
  });
  return { m, offices: root.folder("offices") };
}
