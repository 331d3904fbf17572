// This service worker stays in the browser when the program stops. It lets a tab load an address of its run only from
// that very program, whether by a link, by Back, by a reload, or because the browser brings the tab back.

const given = new URLSearchParams(location.search);
const identity = given.get("identity") ?? "";
importScripts(`proof.js?identity=${identity}`);

addEventListener("install", () => skipWaiting());
addEventListener("activate", (event) => event.waitUntil(clients.claim()));
addEventListener("fetch", (event) => {
  const { request } = event;
  if (request.mode !== "navigate" || request.method !== "GET") return; // the tab asks for the proof before it sends a form
  const words = JSON.stringify(given.get("stopped")).replaceAll("<", "\\u003c");
  const refusal = () => new Response(`<!doctype html><script>(${leavePort})(${words})</script>`, { headers: { "Content-Type": "text/html; charset=utf-8" } });
  event.respondWith(stillRuns(identity).then((runs) => runs ? fetch(request) : refusal()));
});
