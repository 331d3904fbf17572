// Publishes the test federation's archive. Whatever a lie changes, everything above it is signed afresh.
import { digest, sha256 } from "../src/crypto.js";
import { sum, times } from "../src/lists.js";
import { kinds } from "../src/log.js";
import { leafHash, rootOf } from "../src/merkle.js";
import { hashTiles, keyId, tilesOf } from "../src/tiles.js";
import { hex, u16, u8 } from "../src/wire.js";
import { bytes, cat, choiceCount, electorates, keyOf, list, m, manifestFile, optionCount, rollFile, signedList, statement, version } from "./federation.js";
import { Shuffle } from "./shuffle.js";

/**
 * @typedef {object} Story
 * @property {InstanceType<typeof Shuffle>[]} [runs]
 * @property {(transcript: Buffer) => Buffer} [transcript] Changes the first run's.
 * @property {(entries: Buffer[]) => void} [entries]
 * @property {Record<string, (text: string) => string>} [seal] Changes an office's seal.
 * @property {Record<string, (lines: string[]) => string[]>} [slots] Changes a parent's slot lines, before it adds them up.
 * @property {number[]} [signers] Of TOWN's seal.
 * @property {number[]} [officials] Who declare ISLE failed.
 * @property {(body: string) => string} [declaration]
 * @property {Buffer[]} [conflicts] At MID.
 * @property {{run: Buffer, evidence: Buffer, verdict: Buffer}[]} [blames]
 */
/** @typedef {{line: string, filling: Buffer}} Child */

/** Entry 0 is the batch of the first, with 22 ballots, and entry 23 that of the second, with 24. */
export const honestRuns = [new Shuffle({ term: 1, first: 0, absent: [3], missing: [9] }), new Shuffle({ term: 2, first: 24 })];

/**
 * @param {string} id
 * @param {(Buffer | string)[]} entries
 * @param {number[]} total The tokens, the counts, the ballots without an answer, and the voters not served.
 */
export const sealText = (id, entries, [tokens, ...rest]) =>
  `referendum seal v${version >= 3 ? 2 : 1}\nmanifest ${hex(m.hash)}\nreferendum rail\noffice ${id}\nsize ${entries.length}\n` +
  `root ${hex(rootOf(entries))}\nelectorate ${electorates[id]}\ntokens ${tokens}\ncounts ${rest.slice(0, optionCount).join(" ")}\n` +
  (version >= 3 ? `no-answer ${rest[optionCount] ?? 0}\nnot-served ${rest[optionCount + 1] ?? 0}\n` : "");

/** @param {Story} [story] */
export function publish(story = {}) {
  const archive = new Publisher(story);
  const mid = archive.parent("MID", [archive.town(), archive.failedIsle()], story.conflicts);
  archive.parent("TOP", [mid, archive.municipal("EMPTY", [], [])]);
  return archive.files;
}

class Publisher {
  /** @type {Map<string, Buffer>} */
  files = new Map([["format", cat("referendum archive 1\n")], ["manifest", manifestFile]]);

  /** @param {Story} story */
  constructor(story) {
    this.story = story;
  }

  /**
   * @param {string} id
   * @param {string} path
   * @param {Buffer} content
   */
  put(id, path, content) {
    this.files.set(`offices/${id}/${path}`, content);
  }

  town() {
    const { runs = honestRuns, blames = [] } = this.story;
    const entries = runs.flatMap((shuffle, i) => {
      const transcript = (i === 0 && this.story.transcript?.(shuffle.transcript())) || shuffle.transcript();
      this.put("TOWN", `transcripts/${hex(shuffle.run.id)}`, transcript);
      return [shuffle.batch(transcript), ...shuffle.tokens.map((token, n) => shuffle.ballot(token, n % optionCount))];
    });
    this.story.entries?.(entries);
    for (const { run, evidence } of blames) this.put("TOWN", `blame/${hex(run)}`, evidence);
    return this.municipal("TOWN", entries, blames.map((blame) => bytes(blame.verdict)));
  }

  /**
   * @param {string} id
   * @param {Buffer[]} entries
   * @param {Buffer[]} verdicts
   */
  municipal(id, entries, verdicts) {
    this.put(id, "roll", rollFile(id));
    this.put(id, "verdicts", signedList(id, "verdicts", verdicts));
    for (const { first, width, path } of tilesOf("entries", entries.length)) {
      this.put(id, `referenda/rail/${path}`, cat(...entries.slice(first, first + width).flatMap((e) => [u16(e.length), e])));
    }
    for (const { path, content } of hashTiles(entries.map(leafHash))) this.put(id, `referenda/rail/${path}`, content);
    const origin = `referendum/${hex(m.hash)}/${id}/rail`;
    const text = cat(`${origin}\n${entries.length}\n${rootOf(entries).toString("base64")}\n`);
    const notes = times(2, (i) => keyOf(`${id} replica ${i}`)).map(({ key, sign }) => cat(keyId(origin, key), sign(text)));
    this.put(id, "referenda/rail/checkpoint", cat(text, "\n", ...notes.map((note) => `— ${origin} ${note.toString("base64")}\n`)));
    const tokens = sum(entries.filter((e) => e[1] === kinds.batch).map((e) => e.readUInt16BE(66)));
    const counts = times(choiceCount, (choice) => entries.filter((e) => e[1] === kinds.ballot && e[70] % choiceCount === choice).length);
    return this.seal(id, sealText(id, entries, [tokens, ...counts, entries.filter((e) => e[1] === kinds.request).length]));
  }

  /**
   * @param {string} id
   * @param {string} honest
   * @returns {Child}
   */
  seal(id, honest) {
    const text = this.story.seal?.[id]?.(honest) ?? honest;
    const seal = statement(id, "seal", text, id === "TOWN" ? this.story.signers : undefined);
    this.put(id, "referenda/rail/seal", seal);
    const total = [...text.matchAll(/^(?:tokens|counts|no-answer|not-served) (.*)/gm)].map((match) => match[1]);
    return { line: `sealed ${id} ${hex(sha256(text))} ${total.join(" ")}\n`, filling: cat(u8(1), seal) };
  }

  /** @returns {Child} */
  failedIsle() {
    const { officials = [0, 1], declaration = (body) => body } = this.story;
    const body = cat(declaration(`referendum failure v1\nmanifest ${hex(m.hash)}\nreferendum rail\noffice ISLE\nreason È allagato\n`));
    const signatures = officials.map((i) => {
      const signature = keyOf(`MID official ${i}`).sign(digest(m.hash, "failure", body));
      return `signature ${i} ${signature.toString("base64")}\n`;
    });
    return { line: `failed ISLE ${hex(sha256(body))}\n`, filling: cat(u8(2), bytes(cat(body, ...signatures))) };
  }

  /**
   * @param {string} id
   * @param {Child[]} children
   * @param {Buffer[]} [conflicts]
   */
  parent(id, children, conflicts = []) {
    this.put(id, "referenda/rail/slots", cat(u8(1), list(children.map((child) => child.filling))));
    this.put(id, "referenda/rail/conflicts", signedList(id, "referenda/rail/conflicts", conflicts));
    const honest = children.map((child) => child.line);
    const lines = this.story.slots?.[id]?.(honest) ?? honest;
    const total = times(3 + optionCount, (i) => sum(lines.map((line) => Number(line.split(" ")[3 + i] ?? 0))));
    return this.seal(id, `${sealText(id, lines, total)}${lines.join("")}gap ISLE ${electorates.ISLE}\n`);
  }
}
