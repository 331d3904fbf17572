// Both programs must hold the time of a close against the interruptions that its seal lists.
import assert from "node:assert/strict";
import { test } from "node:test";
import { judge } from "../src/shutting.js";
import { version } from "./federation.js";
import { bothSay, written } from "./programs.js";
import { change, lie, publish } from "./publish.js";

// Last call is 1 s after the epoch, the closing time 2 s, and the hard stop 62 s. The town has added doors, and so is large.
const at = (/** @type {number} */ seconds) => new Date(seconds * 1000).toJSON();
const second = (/** @type {number} */ seconds) => at(seconds).replace(".000", "");
/** @type {(closed: number, lines: string, mark?: string) => import("./publish.js").Story} */
const evening = (closed, lines, mark = "") => ({ seal: { TOWN: change(/closed .*\n/, `${mark}closed ${second(closed)}\n${lines}`) } });
/** @type {(cause: string, from: number, to: number) => string} */
const interrupted = (cause, from, to) => `interrupted ${cause} ${at(from)} ${at(to)}\n`;
const mark = "cut-short 1\nnon-voters 1 44\n";

if (version >= 6) {
  const down = interrupted("down", 1, 4); // made up 16 s, two dials of 3 s and 6 s later
  for (const [name, story] of Object.entries({
    "an outage that is made up": evening(32, `last-voter ${second(9)}\n${down}`),
    "one that lasts until the hard stop": evening(62, interrupted("cut-off", 0, 62), mark),
    "a cut that meets only latecomers": evening(9, interrupted("cut-off", 2, 9)),
    "a stall behind shut doors": evening(4, interrupted("down", 2.5, 4)),
    "one behind doors that an outage had kept open": evening(34, down + interrupted("down", 32.5, 34)),
  })) {
    test(name, (t) => void bothSay(written(t, publish(story)), 0));
  }
  lie("a close before the closing time", /TOWN.*had to stay open|TOWN.*before the rule/, evening(1, ""));
  lie("a close a second too early", /TOWN.*had to stay open|TOWN.*before the rule/, evening(31, down, mark));
  for (const [name, story] of Object.entries({
    "a stall from the closing time on": evening(4, interrupted("down", 2, 4), mark),
    "a stall in the way back from an outage": evening(34, down + interrupted("down", 32, 34), mark),
    "a full door behind shut doors": evening(4, interrupted("full", 3, 4), mark),
    "a stall and then a full door": evening(5, interrupted("down", 3, 4) + interrupted("full", 5, 5), mark),
  })) {
    lie(`a close just after ${name}`, /TOWN.*had to stay open|TOWN.*before the rule/, story);
  }
  lie("an outage until the hard stop, and no mark", /TOWN.*does not say so/, evening(62, interrupted("cut-off", 0, 62)));
  lie("a voter after the close", /TOWN.*after its close/, evening(2, `last-voter ${second(3)}\n`));
  lie("an interruption that ends before it begins", /TOWN.*end before they begin/, evening(62, interrupted("down", 4, 1)));
  lie("interruptions out of order", /TOWN.*out of order/, evening(62, down + interrupted("full", 0, 1)));
  lie("an unknown cause", /TOWN.*interruption/, evening(62, interrupted("snow", 0, 1)));
}

// These are the cases of TestWhenTheDoorsShut in internal/shutting, in seconds.
test("the rule's numbers", () => {
  const small = { replicas: Array(3), doors: [], electorate: 100 };
  const large = { replicas: Array(5), doors: Array(3), electorate: 100 };
  for (const [office, closes, list, shuts, madeUp] of /** @type {[any, number, [string, number, number][], number, number][]} */ ([
    [small, 8, [], 8, 5],
    [small, 8, [["down", -4, 6]], 30, 30],
    [small, 720, [["down", -4, 6]], 720, 30],
    [small, 720, [["down", 720, 720]], 744, 744],
    [small, 8, [["down", 9, 10]], 8, 5],
    [small, 8, [["down", -4, 6], ["down", 29, 30]], 54, 54],
    [large, 8, [["full", 0, 3]], 37, 37],
    [small, 720, [["cut-off", -1, 900]], 919.2, 919.2],
    [small, 720, [["cut-off", 5, 900]], 720, 5],
    [small, 8, [["down", 0, 0], ["cut-off", 6, 60]], 79.2, 79.2],
    [small, 8, [["cut-off", 6, 60], ["down", 9, 9]], 79.2, 79.2],
    [small, 720, [["down", 720, 720], ["reported", 721, 900]], 744, 744],
    [small, 8, [["reported", -1, 200]], 100, 219.2],
    [small, 720, [["reported", -1, 720]], 720, 739.2],
    [small, 720, [["reported", -1, 900], ["down", 720, 720]], 744, 919.2],
    [small, 720, [["down", 0, 0], ["reported", 1, 900]], 720, 919.2],
    [small, 8, [["down", 0, 0], ["reported", 1, 900]], 108, 919.2],
    [small, 720, [["down", 0, 700], ["reported", 701, 900]], 824, 919.2],
  ])) {
    const verdict = judge(office, closes * 1e9, list.map(([cause, from, to]) => ({ cause, from: from * 1e9, to: to * 1e9 })));
    assert.deepEqual([verdict.shuts / 1e9, verdict.madeUp / 1e9], [shuts, madeUp], JSON.stringify(list));
  }
});
