// The notices of voters who say that they were kept out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { digest, sha256 } from "../src/crypto.js";
import { requestDigest } from "../src/request.js";
import { u32, u8 } from "../src/wire.js";
import { indexOf, keyOf, m, signedList } from "./federation.js";
import { bothSay, flipped, referendum, written } from "./programs.js";
import { publish } from "./publish.js";
import { cat } from "./wire.js";

const voter = (/** @type {number} */ i) => keyOf(`TOWN voter ${i}`);
const name = "referenda/rail/kept-out";

/** @param {import("./federation.js").Key} who */
function notice(who, lanes = 1, office = "TOWN") {
  return cat(who.key, u32(lanes), who.sign(digest(m.hash, "kept out", u32(indexOf(office)), u32(lanes), who.key)));
}

/**
 * Voter 0 has a token, and voter 70 was not served.
 * @param {import("node:test").TestContext} t
 * @param {Buffer} list
 */
function archiveWith(t, list) {
  const [who, rest] = [voter(70), sha256("a join")];
  const request = cat(u8(1), u8(4), who.key, u32(1), rest, who.sign(requestDigest(m, { index: indexOf("TOWN") }, { credential: who.key, lanes: 1, rest })));
  return written(t, publish({ entries: (e) => e.push(request) }).set(`offices/TOWN/${name}`, list));
}

test("both programs count one notice for each voter who is in no count of the seal", (t) => {
  const valid = [notice(voter(60)), notice(voter(61), 3)];
  const invalid = [
    notice(voter(60), 3), notice(voter(0)), notice(voter(70)), notice(keyOf("stranger")), notice(keyOf("TOWN reserve 0")),
    notice(voter(62), 2), notice(voter(63), 1, "ISLE"), flipped(notice(voter(64)), 50),
  ];
  const dir = archiveWith(t, signedList("TOWN", name, [...valid, ...invalid]));
  assert.match(bothSay(dir, 0), / 2 {2}non-voters have signed[^]*has 8 false notices/);
  assert.match(referendum("audit", dir).stdout, /nobody can check: 2\.[^]*has 8 false notices/);
});

test("a list of notices that is not as it was signed", (t) => {
  assert.match(bothSay(archiveWith(t, flipped(signedList("TOWN", name, [notice(voter(60))]))), 2), /kept-out/);
});

test("both programs count notices among those who could have changed the outcome", (t) => {
  for (const count of [0, 30]) {
    const files = publish({ runs: [] }).set(`offices/EMPTY/${name}`, signedList("EMPTY", name, []));
    const dir = written(t, files.set(`offices/TOWN/${name}`, signedList("TOWN", name, Array.from({ length: count }, (_, i) => notice(voter(i))))));
    assert.equal(/could have changed/.test(bothSay(dir, 0)), count > 0);
    assert.equal(JSON.parse(referendum("audit", "--json", dir).stdout).decisions.rail.could_change, count > 0);
  }
});
