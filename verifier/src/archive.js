// The files of an archive: "The archive" in docs/auditors.md.
import { existsSync, readdirSync, readFileSync, statSync } from "node:fs";
import { join } from "node:path";
import { isOfAnotherVote, readAmendments } from "./amendments.js";
import { about, Missing, must } from "./fault.js";
import { parseManifest } from "./manifest.js";

// The largest file of the format, a roll of 2^25 keys, has 1 GiB.
const largestFile = 1.5 * 2 ** 30;

/** An archive of another vote than the one that the reader trusts. */
export class OtherVote extends Error {}

/** @param {string} path */
function read(path) {
  try {
    return readFileSync(path);
  } catch (error) {
    throw new Missing(`it cannot be read: ${error}`);
  }
}

export class Folder {
  /** @param {string} dir */
  constructor(dir) {
    this.dir = dir;
  }

  /** @param {string} path */
  folder(path) {
    return new Folder(join(this.dir, path));
  }

  /**
   * Whether anything stands at a path.
   * @param {string} path
   */
  has(path) {
    return existsSync(join(this.dir, path));
  }

  /**
   * What stands in a directory, if that is one.
   * @param {string} path
   */
  names(path) {
    return this.has(path) && statSync(join(this.dir, path)).isDirectory() ? readdirSync(join(this.dir, path)) : [];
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
      const stat = statSync(join(this.dir, path));
      must(stat.isFile() && stat.size <= largestFile, "it is no plain file, or too large");
      return check(read(join(this.dir, path)));
    });
  }
}

/**
 * @param {string} dir
 * @param {Buffer} [trusted] The manifest that the archive must hold.
 * @param {Buffer} [amendments] Those that go with it.
 */
export function openArchive(dir, trusted, amendments) {
  const root = new Folder(dir);
  root.parse("format", (file) => must(file.toString() === "referendum archive 1\n", "it is unknown"));
  const m = root.parse("manifest", parseManifest);
  if (trusted && !parseManifest(trusted).hash.equals(m.hash)) throw new OtherVote("the archive's manifest is not the one that you trust");
  return { m, root, offices: root.folder("offices"), own: amendments && !isOfAnotherVote(m, amendments) ? readAmendments(m, amendments) : [] };
}
