// Publishes the test federation's archive. Whatever a lie changes, everything above it is signed afresh.
import assert from "node:assert/strict";
import { test } from "node:test";
import { digest, sha256 } from "../src/crypto.js";
import { sum, times } from "../src/lists.js";
import { kinds } from "../src/log.js";
import { rootOf } from "../src/merkle.js";
import { hex, u16, u32, u8 } from "../src/wire.js";
import { choiceCount, electorates, keyOf, m, manifestFile, optionCount, rollFile, signedList, signer, statement, version } from "./federation.js";
import { bothSay, written } from "./programs.js";
import { closer, keySet, Shuffle } from "./shuffle.js";
import { bytes, cat, list } from "./wire.js";

/**
 * @typedef {object} Story
 * @property {InstanceType<typeof Shuffle>[]} [runs]
 * @property {(transcript: Buffer) => Buffer} [transcript] Changes the first run's.
 * @property {(n: number) => number} [choose] The choice of the log's nth ballot.
 * @property {Buffer} [keySet] Its body.
 * @property {import("./closer.js").Lie} [close]
 * @property {(entries: Buffer[]) => void} [entries]
 * @property {Record<string, (text: string) => string>} [seal] Changes an office's seal.
 * @property {Record<string, (lines: string[]) => string[]>} [slots] Changes a parent's slot lines, before it adds them up.
 * @property {number[]} [signers] Of TOWN's seal.
 * @property {number[]} [officials] Who declare ISLE failed.
 * @property {number | null} [stamped] How many replacements the stamp of their declaration states, by default none. With null it has no stamp.
 * @property {(body: string) => string} [declaration]
 * @property {Buffer[]} [conflicts] At MID.
 * @property {Buffer[]} [signed] What else a replica of TOWN holds.
 * @property {{run: Buffer, evidence: Buffer, verdict: Buffer}[]} [blames]
 */
/** @typedef {{line: string, filling: Buffer, named?: string}} Child */

/** Entry 0 is the batch of the first, with 22 ballots, and entry 23 that of the second, with 24. */
export const honestRuns = [new Shuffle({ term: 1, first: 0, absent: [3], missing: [9] }), new Shuffle({ term: 2, first: 24 })];

/**
 * @param {string} id
 * @param {(Buffer | string)[]} entries
 * @param {number[]} total Its numbers from the tokens on, in the order of a seal.
 */
export const sealText = (id, entries, [tokens, ...rest]) =>
  `referendum seal v${Math.max(1, Math.min(version, 6) - 1)}\nmanifest ${hex(m.hash)}\nreferendum rail\noffice ${id}\nsize ${entries.length}\n` +
  `root ${hex(rootOf(entries))}\nelectorate ${electorates[id]}\ntokens ${tokens}\ncounts ${rest.slice(0, optionCount).join(" ")}\n` +
  (version >= 3 ? `no-answer ${rest[optionCount] ?? 0}\nnot-served ${rest[optionCount + 1] ?? 0}\n` : "") +
  (version >= 4 ? `paper ${rest[optionCount + 2] ?? 0}\nuncounted ${rest[optionCount + 3] ?? 0}\n` : "") +
  (version >= 5 ? `lodged ${rest[optionCount + 4] ?? 0}\nspoilt ${rest[optionCount + 5] ?? 0}\n` : "");

/** @param {Buffer[]} entries */
const plainCounts = (entries) => times(choiceCount, (choice) => entries.filter((e) => e[1] === kinds.ballot && e[70] % choiceCount === choice).length);

/** @param {Story} [story] */
export function publish(story = {}) {
  const archive = new Publisher(story);
  const town = archive.town();
  const mid = archive.parent("MID", [town, archive.failedIsle()], story.conflicts);
  archive.parent("TOP", [mid, archive.municipal("EMPTY", [], [])], [], version >= 4 ? `area ${town.line}` : "");
  return archive.files;
}

/**
 * Tests that both programs fail a story, and that the verifier says why.
 * @param {string} name
 * @param {RegExp} finding
 * @param {Story} story
 */
export function lie(name, finding, story) {
  test(name, (t) => assert.match(bothSay(written(t, publish(story)), 2), finding));
}

/** @type {(entry: number, text: string) => RegExp} */
export const at = (entry, text) => new RegExp(`wrong: office TOWN, referendum rail, entry ${entry}: .*${text}`);

/** @type {(from: string | RegExp, to: string) => (text: string) => string} */
export const change = (from, to) => (text) => text.replace(from, to);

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
    const { runs = honestRuns, blames = [], choose } = this.story;
    let cast = 0;
    const entries = runs.flatMap((shuffle, i) => {
      const transcript = (i === 0 && this.story.transcript?.(shuffle.transcript())) || shuffle.transcript();
      this.put("TOWN", `transcripts/${hex(shuffle.run.id)}`, transcript);
      return [shuffle.batch(transcript), ...shuffle.tokens.map((token, n) => shuffle.ballot(token, choose?.(cast++) ?? n % optionCount))];
    });
    this.story.entries?.(entries);
    if (this.story.signed) this.put("TOWN", "referenda/rail/signed", signedList("TOWN", "referenda/rail/signed", this.story.signed));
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
    for (const { path, content } of signer.log(signer.office(id), "rail", entries)) this.put(id, `referenda/rail/${path}`, content);
    const tokens = sum(entries.filter((e) => e[1] === kinds.batch).map((e) => e.readUInt16BE(66)));
    const { counts, lines } = version >= 4 ? this.close(id, entries) : { counts: plainCounts(entries), lines: "" };
    const requests = entries.filter((e) => e[1] === kinds.request);
    const paper = entries.filter((e) => e[1] === kinds.order && e.includes("cause paper"));
    return this.seal(id, sealText(id, entries, [tokens, ...counts, requests.length, paper.length]) + lines);
  }

  /**
   * @param {string} id
   * @param {Buffer[]} entries
   */
  close(id, entries) {
    const extensions = entries.flatMap((entry) => entry.toString("latin1").match(/\ncloses (\d{4}-\d\d-\d\dT[\d:]{8}Z)\n/)?.[1] ?? []);
    const closed = `closed ${extensions.findLast((time) => new Date(time).toJSON() === time.replace("Z", ".000Z")) ?? "1970-01-01T00:00:02Z"}\n`;
    if (entries.length === 0) return { counts: plainCounts([]), lines: closed };
    const { closing, hash, opening, counts } = closer.open(this.story.keySet ?? keySet, entries, this.story.close);
    this.put(id, "referenda/rail/opening", opening);
    this.put("MID", `held/${id}/rail`, closing);
    return { counts, lines: `${closed}closing ${hex(hash)}\n` };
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
    if (version >= 5) this.put(id, "referenda/rail/paper", Buffer.from(`referendum paper v1\nmanifest ${hex(m.hash)}\nreferendum rail\noffice ${id}\nfilings 0\n`));
    const total = [...text.matchAll(/^(?:tokens|counts|no-answer|not-served|paper|uncounted|lodged|spoilt) (.*)/gm)].map((match) => match[1]);
    total.push(...(text.match(/^(?:cut-short|non-voters) .*/gm) ?? []));
    const isLong = (/** @type {string[]} */ [, from, to]) => Date.parse(to) - Math.max(Date.parse(from), m.referenda[0].opens) >= 1000;
    const own = m.version >= 7 && [...text.matchAll(/^interrupted \S+ (\S+) (\S+)$/gm)].some(isLong) ? [`interrupted-at ${id}\n`] : [];
    const named = (text.match(/^interrupted-at .*\n/gm) ?? own).join("");
    return { line: `sealed ${id} ${hex(sha256(text))} ${total.join(" ")}\n`, filling: cat(u8(1), seal), named };
  }

  /** @returns {Child} */
  failedIsle() {
    const { officials = [0, 1], declaration = (body) => body } = this.story;
    const body = cat(declaration(`referendum failure v1\nmanifest ${hex(m.hash)}\nreferendum rail\noffice ISLE\nreason È allagato\n`));
    const signatures = officials.map((i) => {
      const signature = keyOf(`MID official ${i}`).sign(digest(m.hash, "failure", body));
      return `signature ${i} ${signature.toString("base64")}\n`;
    });
    const text = cat(body, ...signatures);
    return { line: `failed ISLE ${hex(sha256(body))}\n`, filling: cat(u8(2), bytes(cat(text, this.stampLine(text)))) };
  }

  /** @param {Buffer} text A declaration that MID has taken from its own officials. */
  stampLine(text) {
    const { stamped = 0 } = this.story;
    if (stamped === null || m.version < 6) return "";
    const { index, keepers } = signer.office("MID");
    const batch = cat(u8(1), u32(index), u32(index), u8(stamped), u16(1), rootOf([text]));
    return `stamp ${cat(signer.statement(m.offices[keepers[0]], "stamp", batch), u16(0), u8(0)).toString("base64")}\n`;
  }

  /**
   * @param {string} id
   * @param {Child[]} children
   * @param {Buffer[]} [conflicts]
   */
  parent(id, children, conflicts = [], areas = "") {
    this.put(id, "referenda/rail/slots", cat(u8(1), list(children.map((child) => child.filling))));
    this.put(id, "referenda/rail/conflicts", signedList(id, "referenda/rail/conflicts", conflicts));
    const honest = children.map((child) => child.line);
    const lines = this.story.slots?.[id]?.(honest) ?? honest;
    const total = times(7 + optionCount, (i) => sum(lines.map((line) => Number(line.split(" ")[3 + i] ?? 0))));
    const cutShort = sum(lines.map((line) => Number(line.match(/cut-short (\d+)/)?.[1] ?? 0)));
    const [weighed, nonVoters] = [1, 2].map((i) => sum(lines.map((line) => Number(line.match(/non-voters (\d+) (\d+)/)?.[i] ?? 0))));
    const marks = (cutShort ? `cut-short ${cutShort}\n` : "") + (weighed ? `non-voters ${weighed} ${nonVoters}\n` : "");
    return this.seal(id, `${sealText(id, lines, total)}${marks}${children.map(({ named }) => named ?? "").join("")}${lines.join("")}${areas}gap ISLE ${electorates.ISLE}\n`);
  }
}
