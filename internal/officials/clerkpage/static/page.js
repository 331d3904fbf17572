// The page works without this script. It only guards against slips.

// A form is sent once, however often Enter is pressed. The browser would drop the first answer.
let sent = false;
addEventListener("submit", (event) => {
  if (sent) return event.preventDefault();
  sent = true;
  document.getElementById("busy").textContent = document.body.dataset.busy;
  const card = document.getElementById("card");
  if (card) card.readOnly = true;
});

// A page that comes back from the browser's history is usable again, and shows neither a secret nor an old verdict.
addEventListener("pageshow", (event) => {
  if (event.persisted) location.reload();
});

addEventListener("keydown", (event) => {
  const card = document.getElementById("card");
  if (!card || event.ctrlKey || event.metaKey) return;
  if (event.key.length === 1 && event.key !== " ") card.focus(); // a scanner types wherever the focus is
  if (event.key === "Tab" && event.target === card && card.value) { // and some end with Tab
    event.preventDefault();
    card.form.requestSubmit();
  }
});

// Once the next card is being read, the last one's verdict must not pass for its own.
addEventListener("input", () => document.getElementById("verdict")?.remove());

// Once the program has stopped, another user of this machine can take its port, so nothing may lead there any more.
// The text stays, since the clerk may not have read the last answer. Some browsers also close the socket to send a form.
addEventListener("DOMContentLoaded", () => {
  new WebSocket(`ws://${location.host}/running`).onclose = () => {
    if (sent) return;
    for (const way of document.querySelectorAll("form, nav, .button")) way.remove();
    for (const link of document.querySelectorAll("a")) link.removeAttribute("href");
    document.getElementById("stopped").hidden = false;
  };
});
