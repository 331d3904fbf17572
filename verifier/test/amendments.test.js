// Keys that officials have replaced in mid-vote.
import assert from "node:assert/strict";
import { test } from "node:test";
import { digest } from "../src/crypto.js";
import { messageOf, readStatement } from "../src/statement.js";
import { decode, u16, u32, u8 } from "../src/wire.js";
import { indexOf, keyOf, m } from "./federation.js";
import { bothSay, flipped, written } from "./programs.js";
import { publish } from "./publish.js";
import { bytes, cat } from "./wire.js";

const [town, next] = [m.offices[indexOf("TOWN")], keyOf("a new key")];
const seal = "offices/TOWN/referenda/rail/seal";

function amendments(officials = [0, 1]) {
  const body = cat(u16(town.index), u8(1), u32(0), u32(1_900_000_000), bytes("new.example.org:7100"), next.key);
  const message = digest(m.hash, "amendment", body);
  const signatures = officials.map((i) => cat(u8(town.officials.length + i), keyOf(`${town.path[1].id} official ${i}`).sign(message)));
  return cat("referendum amendments\n", u8(1), m.hash, u32(1), body, keyOf("TOWN replica 1").sign(message), next.sign(message), u32(officials.length), ...signatures);
}

// The town's seal is signed by the new key of replica 1, and by the frozen key of some replica.
function filesWith(/** @type {number} */ other) {
  const files = publish();
  const { body } = decode(files.get(seal) ?? assert.fail(seal), readStatement);
  const message = messageOf(m, town, "seal", body);
  return files.set(seal, cat(u32(town.index), bytes(body), u8(2), u8(1), next.sign(message), u8(other), keyOf(`TOWN replica ${other}`).sign(message)));
}

test("a new key counts only with its amendment, and gives its replica no second voice", (t) => {
  assert.match(bothSay(written(t, filesWith(0).set("amendments", amendments())), 0), /server 1 got a new key/);
  bothSay(written(t, filesWith(0)), 2);
  bothSay(written(t, filesWith(1).set("amendments", amendments())), 2);
});

test("an amendment that is not properly signed", (t) => {
  for (const list of [amendments([0]), amendments([0, 0]), flipped(amendments(), 80)]) {
    assert.match(bothSay(written(t, publish().set("amendments", list)), 2), /amendments/);
  }
});
