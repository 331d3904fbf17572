// Scans two cards 2 s apart. Some processes stand still from before the first until just after the second.
const { sleep, quit } = await import(process.env.OPEN + "/outside/lib/browser.mjs"), { desk } = await import(process.env.OPEN + "/outside/lib/scanner.mjs");
const [first, second, office] = process.argv.slice(2), signal = (name) => office.split(" ").filter(Boolean).forEach((pid) => process.kill(+pid, name));
const t = await desk();
signal("SIGSTOP");
await t.scan(first); await sleep(2);
await t.scan(second); await sleep(0.3);
signal("SIGCONT");
await sleep(6);
await quit(0, JSON.stringify(await t.seen()));
