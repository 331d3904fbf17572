// Loads the client and the manifest. Every visitor asks for the same files, so
// whoever serves the page learns nothing of their office or their code.

import { element, part, show } from "./dom.js";
import { attempt, askCode } from "./screens.js";
import { shelf } from "./shelf.js";
import { chooseLanguage, text } from "./texts.js";

/** @param {string} name */
async function load(name) {
  const response = await fetch(name);
  if (!response.ok) throw new Error(`${name}: ${response.status}`);
  return response;
}

/** @param {HTMLProgressElement} bar */
async function startClient(bar) {
  const counter = new TransformStream({
    transform(chunk, output) {
      bar.value += chunk.length;
      output.enqueue(chunk);
    },
  });
  const packed = await load("client.wasm.gz");
  const unpacked = packed.body?.pipeThrough(counter).pipeThrough(new DecompressionStream("gzip"));
  const go = new Go();
  const { instance } = await WebAssembly.instantiateStreaming(
    new Response(unpacked, { headers: { "Content-Type": "application/wasm" } }), go.importObject);
  void go.run(instance); // it sets referendumClient before it first waits
}

async function start() {
  /** @type {Settings} */
  const settings = await (await load("settings.json")).json();
  chooseLanguage(settings.texts);
  if (!isSecureContext) throw { key: "insecure", detail: "" };
  const bar = element("progress", { max: `${settings.clientSize}`, value: "0", "aria-label": text("loading.title") });
  show("loading", text("loading.title"), bar);
  const [manifest] = await Promise.all([load("manifest").then((file) => file.arrayBuffer()), startClient(bar)]);
  const prefix = settings.bridge ? new URL("bridge/", location.href).href : "https://";
  const vote = await referendumClient.open(manifest, prefix, shelf);
  part("name").textContent = vote.name;
  part("about").append(element("p", {}, text("about.fingerprint", { fingerprint: vote.fingerprint })));
  if (settings.bridge) part("about").append(element("p", {}, text("about.trial")));
  askCode();
}

void attempt(start);
