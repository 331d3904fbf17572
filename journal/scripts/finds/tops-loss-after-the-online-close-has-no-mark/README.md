# A loss that is accepted after the online close has no mark, and the command does not say so

**Rank 2.** It takes the faults for which `--accept-loss` exists, while only the paper polls are open.

**Promise.** guides/backup.md: "The seal and the results then name the town, unless the manifest is older than version 7. The command says if they will not." The changelog says the same.

**Steps.** After the online close, A registers five residents for paper while B, one of its three keepers, is off. A is rebuilt while the other two are off, and goes on by `leave-out --accept-loss`. The command says only "A goes on without P". The five registrations are gone: `voted` says "has not voted", and one of them is handed a second paper ballot. No seal, result or audit has a trace of the loss. In the control the keepers come back, and the second ballot is refused.

**Cause.** `applyLoss` in `ballotbox/loss.go` marks only the lanes that are open online. A closed lane still takes registrations, newcomers and returns. `confirm` in `cmd/referendum/leave_out.go` goes only by the manifest's version and the office's level.
