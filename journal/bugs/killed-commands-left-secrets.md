# A killed `init` or `keygen` could not be repeated, and others left drafts of secrets

**Found by** a test that fails each write of a command in turn, and kills the command there. A model that had not written the code found the full disk, on real processes.

| Command | What went wrong | Fix |
| --- | --- | --- |
| `init` | A second run refused the directories that the first had begun | It takes up a directory that holds only what it would write itself, as `rebuild` did. A replica that has run has more in its log. An `init` that had ended is still refused, but first removes a draft of its last file, which a kill just after naming that file leaves |
| `keygen` | A kill between the two files left a key without its public half, and a second run refused | The public half is written first, as `NAME.pub.being-written`. A second run finishes a key that matches it |
| `office`, `doors`, `roll import`, `passphrase`, `amend request`, `secrets renew`, `secrets backup` | The killed run's draft stayed for good, with keys, codes or a whole backup in it | `durable.Create` and `CreateDir` remove earlier drafts of a secret |
| `init --replace` | It failed if the disk with the secrets was full, since it notes its directory there | A full folder is passed over like one that cannot be written |

`rebuild`, `secrets relock` and `secrets destroy` passed as they were.

**Cost.** Each new secret file lists its directory once.

**What is left.** A draft stays if its command is never repeated. `deploy` uses the same functions, and has no such test of its own. The test stops a command between the steps of `durable`, and does not cut the power.

**Tests.** `TestCommandsThatMakeSecretsCanBeStoppedAtEachWrite` and `vault.TestRelockAndDestroyCanBeStoppedAtEachWrite`.
