// Keys that officials have replaced in mid-vote.
import assert from "node:assert/strict";
import { test } from "node:test";
import { digest, sha256 } from "../src/crypto.js";
import { messageOf, readStatement } from "../src/statement.js";
import { decode, u16, u32, u8 } from "../src/wire.js";
import { indexOf, keyOf, m } from "./federation.js";
import { bothSay, flipped, referendum, verifier, written } from "./programs.js";
import { publish } from "./publish.js";
import { bytes, cat } from "./wire.js";

const [town, next] = [m.offices[indexOf("TOWN")], keyOf("a new key")];
const parent = town.path[1];
const seal = "offices/TOWN/referenda/rail/seal";

function amendments(officials = [0, 1], office = town, board = cat()) {
  const body = cat(u16(office.index), u8(1), u32(0), u32(1_900_000_000), bytes("new.example.org:7100"), next.key);
  const message = digest(m.hash, "amendment", body);
  const signatures = officials.map((i) => cat(u8((office === parent ? 0 : office.officials.length) + i), keyOf(i === 0 && board.length > 0 ? "a successor" : `${parent.id} official ${i}`).sign(message)));
  return cat("referendum amendments\n", u8(1), m.hash, u32(1), body, keyOf(`${office.id} replica 1`).sign(message), next.sign(message), u32(officials.length), ...signatures, bytes(board));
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

test("an auditor's own amendments count", (t) => {
  const files = filesWith(0);
  const own = written(t, new Map([["manifest", files.get("manifest") ?? assert.fail()], ["manifest.amendments", amendments()]]));
  const args = [written(t, files), "--manifest", `${own}/manifest`];
  assert.deepEqual([verifier(...args).status, referendum("audit", ...args).status], [0, 0]);
});

// The parent has replaced its official 0.
function parentsBoard(seats = [0, 1]) {
  const successor = keyOf("a successor").key;
  const succession = digest(m.hash, "succession", cat(u32(parent.index), u8(0), parent.officials[0], successor));
  const signatures = seats.map((seat) => cat(u8(seat), keyOf(`${parent.id} official ${seat}`).sign(succession)));
  return cat(u8(1), u32(parent.index), u32(1), u8(0), successor, u32(seats.length), ...signatures, u32(0), u32(0));
}

// The new key of the parent's replica 1 has signed that.
function loggedBoards() {
  const board = parentsBoard();
  const message = messageOf(m, parent, "board", board);
  return cat(u8(1), u32(1), u32(parent.index), bytes(board), u8(2), u8(0), keyOf(`${parent.id} replica 0`).sign(message), u8(1), next.sign(message));
}

test("a new key signs the replacement of an official", (t) => {
  const files = publish({ stamped: 0 }).set(`offices/${parent.id}/officials`, loggedBoards());
  bothSay(written(t, files), 2);
  assert.match(bothSay(written(t, files.set("amendments", amendments([0, 1], parent))), 0), /gave the seat of official 0/);
});

test("a declaration of a replaced official needs a stamp from before the replacement", (t) => {
  for (const stamped of [null, 1]) {
    const files = publish({ stamped }).set(`offices/${parent.id}/officials`, loggedBoards()).set("amendments", amendments([0, 1], parent));
    assert.match(bothSay(written(t, files), 2), /no keeper of MID stamped it/);
  }
});

test("a successor signs an amendment, with the board that has seated them", (t) => {
  for (const office of [town, parent]) {
    assert.match(bothSay(written(t, publish().set("amendments", amendments([0, 1], office, parentsBoard()))), 0), /server 1 got a new key/);
  }
});

test("an amendment that is not properly signed", (t) => {
  for (const list of [amendments([0]), amendments([0, 0]), flipped(amendments(), 80), amendments([0, 1], town, parentsBoard([0]))]) {
    assert.match(bothSay(written(t, publish().set("amendments", list)), 2), /amendments/);
  }
});

test("an office's board stands once in a list", (t) => {
  const board = loggedBoards().subarray(5);
  const files = publish().set("amendments", amendments()).set(`offices/${parent.id}/officials`, cat(u8(1), u32(2), board, board));
  assert.match(bothSay(written(t, files), 2), /repeated or out of order/);
});

// All of the town's keys are replaced, and two keys say which seals the old ones had made.
function cutOff(/** @type {Buffer[]} */ seals, signer = "new", /** @type {Buffer[][]} */ earlier = []) {
  const keys = [0, 1, 2].map((replica) => keyOf(`new ${replica}`));
  const amended = keys.map((key, replica) => {
    const body = cat(u16(town.index), u8(replica), u32(0), u32(1_900_000_000), bytes("new.example.org:7100"), key.key);
    const message = digest(m.hash, "amendment", body);
    const officials = [0, 1].map((i) => cat(u8(town.officials.length + i), keyOf(`${parent.id} official ${i}`).sign(message)));
    return cat(body, keyOf(`TOWN replica ${replica}`).sign(message), key.sign(message), u32(2), ...officials, bytes(cat()));
  });
  const cutoffs = [...earlier, seals].map((kept) => {
    const body = cat(bytes(cat()), digest(m.hash, "keys in force", cat(...keys.map(({ key }) => key))), u32(kept.length), ...kept);
    const signatures = [0, 1].map((replica) => cat(u8(replica), keyOf(`${signer} ${replica}`).sign(messageOf(m, town, "cutoff", body))));
    return cat(u16(town.index), u8(255), body, u8(2), ...signatures);
  });
  return cat("referendum amendments\n", u8(1), m.hash, u32(3 + cutoffs.length), ...amended, ...cutoffs);
}

test("a seal by replaced keys counts unless the keys in force have disowned it", (t) => {
  const { body } = decode(publish().get(seal) ?? assert.fail(seal), readStatement);
  bothSay(written(t, publish().set("amendments", cutOff([sha256(body)]))), 0);
  bothSay(written(t, publish().set("amendments", cutOff([sha256(body)], "new", [[]]))), 0);
  bothSay(written(t, publish().set("amendments", cutOff([], "TOWN replica"))), 0);
  assert.match(bothSay(written(t, publish().set("amendments", cutOff([]))), 2), /disowned/);
});
