// What follows a log's last ballot: officials' orders, and the requests of voters who were not served.
import assert from "node:assert/strict";
import { test } from "node:test";
import { digest, sha256 } from "../src/crypto.js";
import { requestDigest } from "../src/request.js";
import { hex, u32, u8 } from "../src/wire.js";
import { indexOf, keyOf, m, optionCount, version } from "./federation.js";
import { bothSay, flipped, written } from "./programs.js";
import { honestRuns, publish } from "./publish.js";
import { bytes, cat } from "./wire.js";

// Voters 0 to 47 of TOWN have a token, but for 3 and 9. Its log has 48 entries before the tail.
const voter = (/** @type {number} */ i) => keyOf(`TOWN voter ${i}`);
const reserve = (/** @type {number} */ i) => keyOf(`TOWN reserve ${i}`);

/** @param {import("./federation.js").Key} who */
function request(who, lanes = 1, office = "TOWN") {
  const unsigned = { credential: who.key, lanes, rest: sha256("a join") };
  return cat(u8(1), u8(4), who.key, u32(lanes), unsigned.rest, who.sign(requestDigest(m, { index: indexOf(office) }, unsigned)));
}

/**
 * TOWN has no officials, so those of MID sign for it.
 * @param {string} kind
 * @param {string} rest
 */
function order(kind, rest, signers = "MID", officials = [0, 1]) {
  const body = cat(`referendum ${kind} v1\nmanifest ${hex(m.hash)}\n${rest}`);
  const line = (/** @type {number} */ i) => `signature ${i} ${keyOf(`${signers} official ${i}`).sign(digest(m.hash, "order", body)).toString("base64")}\n`;
  return cat(u8(1), u8(3), bytes(cat(body, ...officials.map(line))));
}

/** @type {(who: {key: Buffer}, cause: string, signers?: string, officials?: number[]) => Buffer} */
const cancel = (who, cause, ...signing) => order("cancellation", `office TOWN\ncredential ${hex(who.key)}\ncause ${cause}\n`, ...signing);
/** @type {(who: {key: Buffer}, by: {key: Buffer}) => Buffer} */
const replace = (who, by) => cancel(who, `lost\nreplacement ${hex(by.key)}`);
/** @type {(office: string, closes: string, signers?: string) => Buffer} */
const extend = (office, closes, signers) => order("extension", `referendum rail\noffice ${office}\ncloses ${closes}\nreason Un giudice\n`, signers);

const sorted = (/** @type {Buffer[]} */ ...entries) => entries.sort(Buffer.compare);

test("both programs count the voters not served, and list the orders", (t) => {
  const [first] = honestRuns;
  const tail = [
    ...[replace(voter(60), reserve(0)), replace(reserve(0), reserve(1)), cancel(voter(61), "paper")],
    ...[extend("TOWN", "1970-01-01T01:00:00Z"), extend("TOP", "1970-01-08T00:00:02Z", "TOP")],
    ...sorted(request(voter(3)), request(voter(70)), request(reserve(1))),
  ];
  const entries = (/** @type {Buffer[]} */ e) => {
    e[1] = first.ballot(first.tokens[0], optionCount);
    e.push(...tail);
  };
  const text = bothSay(written(t, publish({ entries })), 0);
  assert.match(text, /45 {2}ballots, from 46 tokens.*\n +1 {2}gave no answer\n +3 {2}asked in time and were not served/);
  assert.equal(/ 1 {2}vote on paper/.test(text), version >= 4);
  assert.match(text, /cause lost: 2\n.*cause paper: 1\n.*until 1970-01-01T01:00:00Z.*\n.*until 1970-01-08T00:00:02Z/);
});

for (const [name, finding, tail] of /** @type {[string, RegExp, Buffer[]][]} */ ([
  ["a stranger's request", /48: .*not an eligible voter's/, [request(keyOf("stranger"))]],
  ["a request of the reserve", /48: .*not an eligible voter's/, [request(reserve(0))]],
  ["a request of a cancelled credential", /49: .*not an eligible voter's/, [cancel(voter(60), "paper"), request(voter(60))]],
  ["a request of a voter who was served", /48: .*has a token/, [request(voter(0))]],
  ["a request for another lane", /48: .*not for this referendum/, [request(voter(60), 2)]],
  ["a request to another office", /48: .*signature is false/, [request(voter(60), 1, "ISLE")]],
  ["a forged request", /48: .*signature is false/, [flipped(request(voter(60)), 50)]],
  ["a request twice", /49: .*stands twice/, [request(voter(60)), request(voter(60), 3)]],
  ["requests out of order", /49: .*out of order/, sorted(request(voter(60)), request(voter(61))).reverse()],
  ["an order after a request", /49: .*kind is out of order/, [request(voter(60)), cancel(voter(61), "died")]],
  ["a cancelled voter with a token", /has a token, but is cancelled/, [replace(voter(0), reserve(0))]],
  ["a voter cancelled twice", /49: .*not an eligible voter's/, [replace(voter(60), reserve(0)), replace(voter(60), reserve(1))]],
  ["a replacement for nobody", /48: .*not an eligible voter's/, [replace(reserve(0), reserve(1))]],
  ["a replacement issued twice", /49: .*issued before/, [replace(voter(60), reserve(0)), replace(voter(61), reserve(0))]],
  ["a voter as a replacement", /48: .*not of the reserve/, [replace(voter(60), voter(61))]],
  ["a replacement for the dead", /48: .*not a signature/, [cancel(voter(60), `died\nreplacement ${hex(reserve(0).key)}`)]],
  ["an order of one official", /48: .*lacks two officials/, [cancel(voter(60), "died", "MID", [1])]],
  ["an order of other officials", /48: .*official 0 is false/, [cancel(voter(60), "died", "TOP")]],
  ["another office's extension", /48: .*not for this office/, [extend("ISLE", "1970-01-01T01:00:00Z")]],
  ["an extension that shortens", /49: .*not later/, [extend("TOWN", "1970-01-01T02:00:00Z"), extend("MID", "1970-01-01T01:00:00Z")]],
  ["an extension of over a week", /48: .*too late/, [extend("TOWN", "1970-01-08T00:00:03Z")]],
  ["an extension to no time", /48: .*does not exist/, [extend("TOWN", "1970-01-01T24:00:00Z")]],
])) {
  test(name, (t) => assert.match(bothSay(written(t, publish({ entries: (e) => e.push(...tail) })), 2), finding));
}

for (const [name, office, finding] of /** @type {[string, string, RegExp][]} */ ([
  ["an office hides a request from its seal", "TOWN", /TOWN.*not that of the entries/],
  ["a parent hides the voters not served", "TOP", /TOP.*not the sum/],
])) {
  test(name, (t) => {
    const seal = { [office]: (/** @type {string} */ text) => text.replace("not-served 1", "not-served 0") };
    assert.match(bothSay(written(t, publish({ entries: (e) => e.push(request(voter(60))), seal })), 2), finding);
  });
}

test("a withdrawal needs version 5, is the last order, and leaves all who have not voted uncounted", (t) => {
  const withdraw = (office = "TOWN") => order("withdrawal", `office ${office}\nreason Un refuso\n`);
  const uncounted = (/** @type {string} */ text) => text.replace("uncounted 0", "uncounted 44");
  const withdrawn = (/** @type {string} */ text) => text.replace(/uncounted \d+\n(lodged \d+\nspoilt \d+\n)?/, "$&withdrawn 90\n");
  const above = (/** @type {string} */ text) => withdrawn(text).replace("withdrawn 90\n", version >= 7 ? "$&withdrawn-at TOWN\n" : "$&");
  const seal = { TOWN: (/** @type {string} */ text) => withdrawn(uncounted(text)), MID: above, TOP: above };
  const archive = (/** @type {Buffer[]} */ ...tail) => written(t, publish({ entries: (e) => e.push(...tail), seal }));
  const sealedAs = (/** @type {import("./publish.js").Story["seal"]} */ other) => written(t, publish({ entries: (e) => e.push(withdraw()), seal: other }));
  if (version < 5) {
    assert.match(bothSay(sealedAs({ TOWN: uncounted }), 2), /cannot be withdrawn/);
    return;
  }
  assert.match(bothSay(archive(withdraw("MID")), 0), /WITHDRAWN before its close: "Un refuso"/);
  assert.match(bothSay(archive(withdraw()), 0), /undecided, since the vote was withdrawn/);
  assert.match(bothSay(sealedAs({ TOWN: uncounted }), 2), /differ on whether the vote was withdrawn/);
  assert.match(bothSay(sealedAs({ TOWN: seal.TOWN }), 2), /withdrawn voters are not its children's/);
  assert.match(bothSay(archive(withdraw("ISLE")), 2), /48: .*not for this office/);
  assert.match(bothSay(archive(withdraw(), cancel(voter(60), "died")), 2), /49: .*follows the withdrawal/);
  assert.match(bothSay(written(t, publish({ entries: (e) => e.push(withdraw()) })), 2), /not all who have not voted are uncounted/);
});
