# The record of destruction overlooks a directory that `init --replace` made (rank 3)

**Promise.** reference/recovery.md, "Copies that are not named": with `--record` the command "also destroys this vote's secrets in the directories that `init` made at this machine".

**Cause.** `initCmd.noteServing` returns at once for `--replace`, before `setup.NoteMade`. So a replacement, made beside the keys and copied to its machine, is not in `replicas.served`.

**Steps.** `init spare --replace --secrets A/keys/replica-2.secrets`; finish the vote; `secrets destroy A/keys A.backup --record`. It says "no copy left", and `spare/secrets` is whole. CONTROL=1 leaves out `--replace`.

0.11.0 overlooks every unnamed directory, and did not promise otherwise.

**Also seen, by hand.**
- `ReplicasIn` skips a `replica-0` that has become a symbolic link (`entry.IsDir()`), with the same false record.
- With only a backup named, `A/keys` and all of init's directories stay whole under a complete record.
- The record is refused, harmlessly, if a recorded path is now a plain file, if its `secrets` was shredded, or if ANOTHER office's replica of this vote runs there ("stop the replica in ..."): `WithMade` compares offices only after `FindCopies`.
