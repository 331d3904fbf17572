// Looks at a holder for a batch of lodgements that a sealed log lacks: "Cuts" in docs/lodging.md.
import { must } from "./fault.js";
import { Lane, readBatch } from "./lane.js";
import { parseKeySet } from "./opening.js";
import { readSignatures, readStatement, signedBody } from "./statement.js";
import { decode, hex, Reader, u32, u8 } from "./wire.js";

/**
 * Gives the id of the first batch on a holder's list that is not logged, if there is one. Its office must have signed it.
 * @param {import("./manifest.js").Manifest} m
 * @param {import("./manifest.js").Referendum} referendum
 * @param {import("./manifest.js").Office} office
 * @param {import("./archive.js").Folder} folder The holder's.
 * @param {Set<string>} logged
 */
export function strayCut(m, referendum, office, folder, logged) {
  const pool = `${office.id}/${referendum.id}`;
  const ids = folder.parse(`held-pools/${pool}`, (file) => decode(file, (r) => r.list(() => r.take(32))));
  const stray = ids.find((id) => !logged.has(hex(id)));
  if (!stray) return undefined;
  return folder.parse(`held-batches/${pool}/${hex(stray)}`, (file) => {
    const r = new Reader(file); // What follows the signatures is for holders, which have no roll.
    const lane = new Lane(m, referendum, office, parseKeySet(m, office, decode(r.bytes(), readStatement)));
    r.version();
    must(r.u32() === office.index && r.u32() === referendum.index, "it is of another office or referendum");
    const { batch, first } = readBatch(r);
    must(lane.idOf(batch).equals(stray), "it is another batch");
    const body = Buffer.concat([u8(1), u32(referendum.index), u32(first), stray]);
    signedBody(m, office, "cut", { office: office.index, body, signatures: readSignatures(r) });
    return hex(stray);
  });
}
