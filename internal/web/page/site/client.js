// Loads the client and the manifest. Every visitor asks for the same files, so
// whoever serves the page learns nothing of their office or their code.

import { element, part } from "./dom.js";
import { engine } from "./engine.js";
import settings from "./settings.js";
import { scratchShelf, shelf } from "./shelf.js";
import { text } from "./texts.js";

/** @type {Promise<void> | undefined} */
let loading;
/** @type {(fingerprint: string) => void} */
let onLoad;
/** @type {Client | undefined} */
let loaded;

/** @param {typeof onLoad} then is called once, even if only a later try succeeds */
export async function loadClient(then) {
  onLoad = then;
  await client();
}

/** Returns the client without waiting, if it is there. */
export function loadedClient() {
  return loaded;
}

/** Waits for the client, and downloads it again if that has failed. */
export async function client() {
  loading ??= load().catch((error) => {
    loading = undefined;
    throw error;
  });
  await loading;
  return referendumClient;
}

async function load() {
  const bar = element("progress", { id: "loaded", max: `${settings.download}`, value: "0" });
  part("loading").replaceChildren(element("label", { for: "loaded", class: "quiet" }, text("loading")), bar);
  const go = new Go();
  unchainTimers(go);
  const [manifest, { instance }] = await Promise.all([
    download("manifest", bar).then((body) => new Response(body).arrayBuffer()),
    download(new URL("client.wasm.gz", import.meta.url).href, bar).then((body) => WebAssembly.instantiateStreaming(
      new Response(body?.pipeThrough(new DecompressionStream("gzip")), { headers: { "Content-Type": "application/wasm" } }), go.importObject)),
  ]).catch((error) => {
    throw { key: "download", detail: String(error) };
  }).finally(() => part("loading").replaceChildren());
  void go.run(instance); // it sets referendumClient before it first waits
  const fingerprint = await referendumClient.open(manifest, settings.bridge ? new URL("bridge/", location.href).href : "https://", shelf, engine, scratchShelf);
  loaded = referendumClient;
  onLoad(fingerprint);
}

/**
 * Go sets each timer in the callback of the one before, and in a hidden tab Chromium runs such a chain once
 * a minute. So the client is woken by a message, which ends the chain. Go's loader has no hook for that.
 * @param {Go} go
 */
function unchainTimers(go) {
  /** @type {(() => void)[]} */
  const due = [];
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = () => due.shift()?.();
  const imports = go.importObject.gojs, name = "runtime.scheduleTimeoutEvent";
  const schedule = /** @type {(stack: number) => void} */ (imports[name]);
  imports[name] = (/** @type {number} */ stack) => {
    const plain = setTimeout;
    /** @type {(wake: () => void, ms: number) => number} */
    const unchained = (wake, ms) => plain(() => port2.postMessage(due.push(wake)), ms);
    Object.assign(window, { setTimeout: unchained });
    try {
      schedule(stack);
    } finally {
      window.setTimeout = plain;
    }
  };
}

/**
 * @param {string} name
 * @param {HTMLProgressElement} bar
 */
async function download(name, bar) {
  const response = await fetch(name);
  if (!response.ok) throw new Error(`${name}: ${response.status}`);
  return response.body?.pipeThrough(new TransformStream({
    transform(chunk, output) {
      bar.value += chunk.length;
      output.enqueue(chunk);
    },
  }));
}
