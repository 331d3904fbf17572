# Leads on the voters' clients that changed nothing

**Found by** models that had not written the code.

## A reinstated voter who only looks is sealed as not served

On real processes, two held voters were cancelled and reinstated. One ran `vote` without a choice. The seal had one voter not served, and 11 to 10 had `could_change` true.

That is what the number is defined to count: she asked in time, was entitled, and has no ballot. It can only make a result more doubtful.

**Tried.** She answered the request to lodge with an empty list, and the leader dropped her claim. On a fast line the seal then listed nobody. With a delay of 1.2 s it listed her all the same. By reading, the leader logs a request after 2 s, and nothing takes one back.
Also by reading, a look replaces her earlier joins, so it could erase a true try that had failed. That errs on the unsafe side, so the change was dropped.

## Refused for a minute with one signature

In one storm four voters were refused as *closed* every 3 s, by the leader alone. One of them was traced in the record.

| Second | Event |
| --- | --- |
| 31 | Last call |
| 38 | She begins |
| 48 | The office is still open, and her lodgement leaves |
| 51 | The leader refuses her as late |
| 58 to 100 | She asks each replica in turn, and none seconds that |
| 102.3 | The office seals, within its overtime |
| 102.7 | Her next refusal is seconded |

A door seconds only what its own log says for good, and until the close an extension could still have let her in. A voter whose ballot has left takes no single replica's word. So both ends did as the protocol says, and the wait is the office's overtime.

## Others

| Lead | How it was tried |
| --- | --- |
| A visit that resumes in overtime keeps its date only at the manifest's last call | Read. It is [a recorded cost](old-cast-made-voter-punctual.md): a device that reached nobody knows of no extension. Her notice is dated by the office's hours |
| An added door that was off while all replicas moved hears no majority | Not tried. The page voted all the same |
