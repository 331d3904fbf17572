// The page works without its scripts. They guard against slips, and against whoever takes the port after the program.

const identity = document.documentElement.dataset.identity ?? "";

/** @param {string} id */
function part(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {boolean} busy */
function showBusy(busy) {
  document.getElementById("busy")?.replaceChildren(busy ? document.body.dataset.busy ?? "" : "");
}

/** Reports whether the program runs. If not, the tab leaves its port. It takes the text along, since the clerk may not have read the last answer. */
async function checkProgram() {
  if (await stillRuns(identity)) return true;
  for (const way of document.querySelectorAll("form, nav, .button, #busy")) way.remove();
  part("stopped").hidden = false;
  leavePort(document.body.innerText);
  return false;
}

/** The socket closes when the program stops, but also when the browser freezes the tab, or sends a form. */
function watchProgram() {
  const socket = new WebSocket(`ws://${location.host}/running`);
  socket.onopen = checkProgram;
  socket.onclose = async () => await checkProgram() && setTimeout(watchProgram, 1000);
}

/** A run has one worker, with the words of its first page's language. A browser that replaces a worker can lose the page that it is loading. */
async function postWorker() {
  const [, secret] = location.pathname.split("/");
  const workers = navigator.serviceWorker;
  if (!secret || !workers || await workers.getRegistration()) return;
  const given = new URLSearchParams({ identity, stopped: part("stopped").textContent ?? "" });
  await workers.register(`/guard/worker.js?${given}`, { scope: `/${secret}/`, updateViaCache: "all" });
}

addEventListener("DOMContentLoaded", () => {
  watchProgram();
  void postWorker();
});

// A form goes only to the program, and only once, however often Enter is pressed. The browser would drop the first answer.
let sent = false, proven = false;
addEventListener("submit", async (event) => {
  if (proven || event.defaultPrevented) return;
  event.preventDefault();
  if (sent) return;
  const [form, { submitter }] = [/** @type {HTMLFormElement} */ (event.target), event];
  sent = true;
  showBusy(true);
  proven = await checkProgram();
  if (proven) form.requestSubmit(submitter);
  proven = false;
});

// After the browser's Stop the form can be sent again. Not every browser tells of that, but its user then changes something.
function allowSending() {
  sent = false;
}
window.navigation?.addEventListener("navigateerror", () => (allowSending(), showBusy(false)));
addEventListener("input", allowSending);

// A page that comes back from the browser's history is usable again, and shows neither a secret nor an old verdict.
addEventListener("pageshow", (event) => {
  if (event.persisted) location.reload();
});
