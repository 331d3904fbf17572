// Archives that were damaged by somebody who holds no key.
import assert from "node:assert/strict";
import { test } from "node:test";
import { sha256 } from "../src/crypto.js";
import { version } from "./federation.js";
import { bothSay, flipped, written } from "./programs.js";
import { publish } from "./publish.js";
import { Shuffle } from "./shuffle.js";
import { cat } from "./wire.js";

const jammed = new Shuffle({ term: 5, first: 50, size: 20 });
const files = publish({ blames: [jammed.innocent()] });

for (const [path, content] of files) {
  const [top, office] = path.split("/");
  if (top !== "offices") continue;

  test(`${path} is changed, cut, lengthened or missing`, (t) => {
    const anywhere = sha256(path).readUInt32BE() % content.length;
    for (const altered of [flipped(content, anywhere), content.subarray(0, -1), cat(content, "\n")]) {
      assert.match(bothSay(written(t, new Map(files).set(path, altered)), 2), new RegExp(`wrong: office ${office}`));
    }
    const rest = new Map([...files].filter(([other]) => other !== path));
    const bookBeneath = path.endsWith("/paper") && office !== "TOP"; // the district's has all that counts
    if (path.includes("/held/") || bookBeneath) bothSay(written(t, rest), 0);
    else assert.match(bothSay(written(t, rest), 3), new RegExp(`missing: office ${office}`));
  });
}

test("a declaration's stamp is changed or missing", { skip: version < 6 }, (t) => {
  const path = "offices/MID/referenda/rail/slots";
  const slots = Buffer.from(files.get(path) ?? assert.fail());
  const at = slots.indexOf("\nstamp ") + 100;
  slots.write(slots.toString("latin1", at, at + 1) === "A" ? "B" : "A", at);
  for (const altered of [new Map(files).set(path, slots), publish({ stamped: null })]) {
    assert.match(bothSay(written(t, altered), 2), /wrong: office MID/);
  }
});

test("another office's file is refused", (t) => {
  for (const path of ["roll", "verdicts", "referenda/rail/seal", "referenda/rail/checkpoint"]) {
    const swapped = new Map(files).set(`offices/TOWN/${path}`, files.get(`offices/EMPTY/${path}`) ?? assert.fail());
    assert.match(bothSay(written(t, swapped), 2), /wrong: office TOWN/);
  }
});
