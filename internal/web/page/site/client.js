// Loads the client, which asks for the manifest or for an office's part of it. A page in parts starts with
// a small client that can only cast, and loads the whole one when a voter checks a count.

import { element, part } from "./dom.js";
import { engine } from "./engine.js";
import { text } from "./language.js";
import settings from "./settings.js";
import { scratchShelf, shelf } from "./storage.js";
import { unpack } from "./unpack.js";

/** @type {Promise<void> | undefined} */
let loading;
/** @type {(fingerprint: string) => void} */
let onLoad;
/** @type {Client | undefined} */
let loaded;
/** @type {Promise<WholeClient> | undefined} */
let loadingWhole;

const wholeName = "whole.client";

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
  const { started, fingerprint } = await start(settings.client);
  globalThis.referendumClient = loaded = started;
  onLoad(fingerprint);
}

/** Waits for a client that can check a count. */
export async function wholeClient() {
  if (settings.client === wholeName) return /** @type {WholeClient} */ (await client());
  loadingWhole ??= start(wholeName).then(({ started }) => (globalThis.checkingClient = /** @type {WholeClient} */ (started)), (error) => {
    loadingWhole = undefined;
    throw error;
  });
  return await loadingWhole;
}

/** @type {typeof import("./check.js") | undefined} */
export let checkScreens;
let failures = 0;

/** Waits for the screens for checking, and for their texts. */
export async function loadCheckScreens() {
  if (checkScreens) return;
  try {
    // A browser remembers a module that it failed to load, so each try has another address.
    const [module, words] = await Promise.all([import(failures ? `./check.js?${failures}` : "./check.js"), fetch(new URL("check.json", import.meta.url).href)]);
    for (const [tag, texts] of Object.entries(await words.json())) Object.assign(settings.texts[tag], texts);
    checkScreens = module;
  } catch (error) {
    failures++;
    throw { key: "download", detail: String(error) };
  }
}

/** @param {string} name */
async function start(name) {
  const bar = element("progress", { id: "loaded", max: `${settings.sizes[name]}`, value: "0" });
  const label = element("label", { for: "loaded", class: "quiet" }, text(name === settings.client ? "loading" : "loading.check"));
  part("loading").replaceChildren(label, bar);
  /** @param {string} id */
  const manifest = (id) => download(settings.folder + (id ? `parts/${id}` : "manifest"), bar);
  const amended = document.querySelector("meta[name=amendments]")?.getAttribute("content") !== "0";
  /** @param {boolean} anew */
  const amendments = async (anew) => (amended || anew ? await download("amendments", bar) : new ArrayBuffer(0));
  const go = new Go();
  unchainTimers(go);
  try {
    const packed = await download(new URL(name, import.meta.url).href, bar);
    const { instance } = await WebAssembly.instantiate(unpack(new Uint8Array(packed)), go.importObject);
    void go.run(instance); // it sets startedClient before it first waits
    const started = startedClient, prefix = settings.bridge ? new URL("bridge/", location.href).href : "https://";
    return { started, fingerprint: await started.open(settings.vote, manifest, prefix, shelf, engine, scratchShelf, amendments) };
  } catch (error) {
    throw { key: "download", detail: String(error) };
  } finally {
    label.remove();
    bar.remove();
  }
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
 * Returns a file, which is empty if the server has none of that name.
 * @param {string} name
 * @param {HTMLProgressElement} bar
 */
async function download(name, bar) {
  const response = await fetch(name);
  if (response.status === 404) return new ArrayBuffer(0);
  if (!response.ok) throw new Error(`${name}: ${response.status}`);
  return await new Response(response.body?.pipeThrough(new TransformStream({
    transform(chunk, output) {
      bar.value += chunk.length;
      output.enqueue(chunk);
    },
  }))).arrayBuffer();
}
