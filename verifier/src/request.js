// A credential's signed wish to vote: "Request" in docs/formats.md.
import { digest, signed } from "./crypto.js";
import { u32 } from "./wire.js";

/** @typedef {ReturnType<typeof readRequest>} Request */

/** @param {import("./wire.js").Reader} r */
export const readRequest = (r) => ({ credential: r.take(32), lanes: r.u32(), rest: r.take(32), signature: r.take(64) });

/**
 * @param {{hash: Buffer}} m
 * @param {{index: number}} office
 * @param {Omit<Request, "signature">} request
 */
export const requestDigest = (m, office, { credential, lanes, rest }) => digest(m.hash, "request", u32(office.index), u32(lanes), credential, rest);

/**
 * @param {{hash: Buffer}} m
 * @param {{index: number}} office
 * @param {Request} request
 */
export const signedByCredential = (m, office, request) => signed(request.credential, requestDigest(m, office, request), request.signature);
