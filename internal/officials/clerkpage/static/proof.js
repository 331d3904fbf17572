// Once the program has stopped, another user of this machine can take its port. Only the program has its run's secret key.

/**
 * Reports whether the program with some public key answers on this port. The request gives nothing away.
 * @param {string} identity in hex
 * @returns {Promise<boolean>}
 */
async function stillRuns(identity) {
  const bytes = Uint8Array.from(identity.match(/../g) ?? [], (pair) => parseInt(pair, 16));
  const key = await crypto.subtle.importKey("raw", bytes, { name: "ECDSA", namedCurve: "P-256" }, false, ["verify"]);
  for (let tries = 3; tries > 0; tries--) { // the browser's Stop ends a request too
    const challenge = crypto.randomUUID();
    const proof = await fetch(`/proof?challenge=${challenge}`, { referrerPolicy: "no-referrer" }).then((answer) => answer.arrayBuffer()).catch(() => {});
    if (proof) return await crypto.subtle.verify({ name: "ECDSA", hash: "SHA-256" }, key, proof, new TextEncoder().encode(challenge));
  }
  return false;
}

/**
 * Takes a tab off the port, to an address that only shows some text. Not even a forced reload leads back from there.
 * @param {string} text
 */
function leavePort(text) {
  location.replace(URL.createObjectURL(new Blob([text], { type: "text/plain; charset=utf-8" })));
}
