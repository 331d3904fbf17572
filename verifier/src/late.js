// What follows a close, and what goes from one office to another: "Late orders" and "Departures" in docs/formats.md.
import { NotSeated } from "./board.js";
import { Fault, Missing } from "./fault.js";
import { majority, parseSignedList, readStatement } from "./statement.js";
import { decode } from "./wire.js";

/** @typedef {import("./orders.js").Orders} Orders */

const [ordersPerPage, mostPages] = [1024, 1024];

/** @type {(r: import("./wire.js").Reader) => Buffer} It skips the replica's count of cards, which the recount works out. */
const readOrder = (r) => {
  const text = r.bytes();
  r.u16();
  return text;
};

/**
 * From manifest 6 on, paper polls that were to close with the online ones can be extended.
 * @type {(m: Orders["m"], referendum: Orders["referendum"]) => boolean}
 */
export const mayHaveLateOrders = (m, referendum) => referendum.paperCloses > (m.version >= 6 ? 0 : referendum.closes);

/**
 * Carries a sealed log's orders on past the close. Gives how many of the late ones are false or do not fit,
 * or undefined if the office owes a record of them and the archive has none that a majority of its replicas signed.
 * @param {Orders} orders
 * @param {import("./archive.js").Folder} folder The referendum's.
 */
export function addLateOrders(orders, folder) {
  const { m, office, referendum } = orders;
  orders.close();
  if (!mayHaveLateOrders(m, referendum)) return 0;
  /** @type {Buffer[]} */
  const texts = [];
  for (let page = 0; texts.length === page * ordersPerPage && page < mostPages; page++) {
    const name = `late-orders/${page}`;
    if (!folder.has(name)) return undefined;
    texts.push(...folder.parse(name, (file) => parseSignedList(m, office, `referenda/${referendum.id}/${name}`, file, readOrder)));
    if (folder.parse(name, (file) => decode(file, readStatement)).signatures.length < majority(office)) return undefined;
  }
  return texts.filter((text) => !addIfItFits(orders, text)).length;
}

/**
 * An order that is false is only left out. One whose signer is not known to have had a seat is a fault.
 * @param {Orders} orders
 * @param {Buffer} text
 */
function addIfItFits(orders, text) {
  try {
    orders.add(text);
    return true;
  } catch (error) {
    if (!(error instanceof Fault) || error instanceof Missing || error instanceof NotSeated) throw error;
    return false;
  }
}

/**
 * Gives each departure that an office has signed and whose cancellation its own record lacks.
 * @param {import("./recount.js").Part[]} parts
 */
export function falseDepartures(parts) {
  const byPlace = new Map(parts.map((part) => [`${part.office.id}/${part.referendum.id}`, part]));
  return parts.flatMap(({ office, referendum, moves }) =>
    (moves?.arrived ?? []).flatMap(({ from, credential, late }) => {
      const part = byPlace.get(`${from.id}/${referendum.id}`);
      const text = `it signed that the credential ${credential} has moved to ${office.id}, but its own record has no such cancellation`;
      return part?.moves && part.moves.left.get(credential) !== office && !part.moves.unasked?.(credential) ? [{ part, late, text }] : [];
    }),
  );
}
