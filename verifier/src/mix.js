// The proof that taking a layer off some parcels changed nothing: "Mixes" in docs/lodging.md.
import { digest } from "./crypto.js";
import { allHold } from "./encrypted.js";
import { holds, must } from "./fault.js";
import { challenge, combine, G, Point, readNumber, readPoint } from "./group.js";
import { ascending, times } from "./lists.js";
import { H } from "./parcel.js";
import { decode, u16, u32 } from "./wire.js";

/** @typedef {import("./group.js").Term} Term */
/** @typedef {import("./parcel.js").Input} Input */
/** @typedef {import("./wire.js").Reader} Reader */
/** @typedef {ReturnType<typeof readMix>} Mix */

/** @param {Reader} r */
export const readMix = (r) => ({
  spoilt: r.list(() => ({ index: r.u16(), parcel: r.bytes(), shared: r.bytes() })),
  faces: r.list(() => r.bytes()),
  proof: r.bytes(),
});

/**
 * Checks that each input is either proven spoilt or among the faces.
 * @param {import("./parcel.js").Layer} layer
 * @param {Buffer} batch Its id.
 * @param {Input[]} inputs
 * @param {Mix} mix
 */
export function checkMix(layer, batch, inputs, { spoilt, faces, proof }) {
  const blamed = spoilt.map(({ index }) => index);
  must(ascending([...blamed, inputs.length]), "the spoilt parcels are out of order, or not of the batch");
  for (const claim of spoilt) must(layer.spoilt(inputs[claim.index], claim), `parcel ${claim.index} is called spoilt without proof`);
  must(faces.every((face) => face.length === layer.faceSize), "a face has the wrong size");
  must(faces.every((face, i) => i === 0 || faces[i - 1].compare(face) <= 0), "the faces are not sorted");

  const lists = [inputs.map(({ stub }) => stub), blamed.map(u16), faces.map((face) => Buffer.concat([u32(face.length), face]))];
  const context = digest(layer.scope, "lodging mix", batch, ...lists.flatMap((list) => [u32(list.length), ...list]));
  const sound = inputs.filter((_, i) => !blamed.includes(i));
  must(sound.length === faces.length, "there is not one face for each sound parcel");
  const values = faces.map((face) => layer.numberOf(face));
  must(holds(() => decode(proof, (r) => shuffled(r, context, sound, values))), "the faces are not those of the sound parcels");
}

/**
 * Reads a proof that the inputs' commitments hold these values, in some order.
 * @param {Reader} r
 * @param {Buffer} context
 * @param {Input[]} inputs
 * @param {bigint[]} values
 */
function shuffled(r, context, inputs, values) {
  if (inputs.length === 0) return true;
  const x = challenge(context, "shuffle root");
  const product = values.reduce((so, value) => Point.Fn.create(so * (value - x)), 1n);
  const links = [G, ...times(inputs.length - 1, () => readPoint(r)), combine([[product, G]])];
  const announced = inputs.map(() => [readPoint(r), readPoint(r)]);
  const e = challenge(context, "shuffle challenge", r.since(0));
  const equations = inputs.flatMap(({ stub }, i) => {
    const [C, [T, U]] = [decode(stub.subarray(0, 32), readPoint), announced[i]];
    const [zd, zr, zs] = times(3, () => readNumber(r));
    return /** @type {Term[][]} */ ([
      [[1n, T], [e, C], [-e * x - zd, G], [-zr, H]],
      [[1n, U], [e, links[i + 1]], [-zd, links[i]], [-zs, H]],
    ]);
  });
  return allHold(equations);
}
