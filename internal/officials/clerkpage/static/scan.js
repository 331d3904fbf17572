// A scanner beeps for every card, and a browser drops the keys that come while it changes the page.
// So this page stays, sends the cards in turn, and replaces only its answers.

const card = /** @type {HTMLInputElement} */ (part("card"));
const cardForm = /** @type {HTMLFormElement} */ (card.form);

/** @type {string[]} the cards that are not sent yet */
const unsent = [];
let working = false;

cardForm.addEventListener("submit", (event) => {
  event.preventDefault();
  unsent.push(card.value);
  card.value = "";
  if (!working) void work();
});

async function work() {
  working = true;
  showBusy(true);
  let whole = true;
  const interrupted = () => void (whole = false);
  while (unsent.length > 0 && await checkProgram()) {
    const body = new URLSearchParams({ card: unsent.shift() ?? "", once: "" });
    await fetch("scan", { method: "POST", body, redirect: "manual" }).then((answer) => answer.type === "opaqueredirect" || interrupted(), interrupted);
    if (unsent.length === 0) await showAnswers().catch(interrupted);
  }
  // A verdict stands out only if it is that of the last card that the scanner has read.
  if (!whole || card.value || unsent.length > 0) document.getElementById("verdict")?.remove();
  [working, part("broken").hidden] = [false, whole];
  showBusy(false);
}

async function showAnswers() {
  const page = new DOMParser().parseFromString(await (await fetch("scan")).text(), "text/html");
  if (unsent.length > 0) page.getElementById("verdict")?.remove();
  part("answers").replaceChildren(.../** @type {HTMLElement} */ (page.getElementById("answers")).childNodes);
  document.getElementById("problem")?.remove();
  const problem = page.getElementById("problem");
  if (problem) cardForm.before(problem);
}

addEventListener("keydown", (event) => {
  if (event.ctrlKey || event.metaKey) return;
  if (event.key.length === 1 && event.key !== " ") card.focus(); // a scanner types wherever the focus is
  if (event.key === "Tab" && event.target === card && card.value) { // and some end with Tab
    event.preventDefault();
    cardForm.requestSubmit();
  }
});

// Once the next card is being read, the last one's verdict must not pass for its own.
card.addEventListener("beforeinput", ({ inputType }) => {
  if (inputType === "insertLineBreak") return; // some scanners press Enter twice
  document.getElementById("verdict")?.remove();
  if (working || !card.value) part("overlap").hidden = !working;
});

addEventListener("beforeunload", (event) => unsent.length > 0 && card.isConnected && event.preventDefault());
