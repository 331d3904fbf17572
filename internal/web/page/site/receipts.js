// What a voter can do with the receipts that this browser has, whatever becomes of any other ballot.

import { booth } from "./booth.js";
import { client } from "./client.js";
import { button, saveFile } from "./dom.js";
import { check } from "./flow.js";
import { text } from "./language.js";
import settings from "./settings.js";

/** @param {Visit} visit */
export function receiptButtons(visit) {
  const saved = visit.questions.some(({ result }) => result?.state === "saved");
  return visit.receipts === "" ? [] : [
    button("download", text(saved ? "done.download" : "done.downloadHeld"), () => download(visit)),
    button("check", text("done.check"), () => check(visit.receipts))];
}

/**
 * The file's name tells the voters of one household apart, and its first lines say what it is.
 * @param {Visit} visit
 */
async function download({ receipts, wallet, office, testAnswer }) {
  const { code } = booth, kept = await (await client()).toKeep(code, receipts);
  const address = location.origin + location.pathname;
  const about = text("receipts.about", { vote: settings.name, office, address }).replaceAll("-----", "–"); // dashes would begin a PEM block
  const name = `${text("receipts.name")} ${settings.name.slice(0, 40)} ${wallet.slice(0, 6)}`.replace(/[^\p{L}\p{N}]+/gu, "-");
  const ofTest = testAnswer && `${text("test.notice", { option: testAnswer })}\n`;
  saveFile(`${name}.txt`, "text/plain;charset=utf-8", `${ofTest}${about}\n\n${kept}`);
}
