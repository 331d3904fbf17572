# The record of destruction overlooked the directories that init had made

**Found by** a model that had not written the code.

**How it showed.** A town copied its replicas' directories to their machines, where the guide says to move them. `secrets destroy --record` then signed "no copy left" beside three whole files of secrets.

**Cause.** The command looked only at its arguments, although `replicas.served`, in the directory of keys, names what `init` made.

**Fix.** With `--record`, it also destroys the office's secrets of this vote, or of one that it replaced, in each of those directories. They pass the same checks as a directory that is named, so a running replica stops the command. One that serves another vote by now is left alone.

**Not covered.** Nothing records where `secrets backup` or `rebuild` wrote, so an unnamed backup or a rebuilt directory is still overlooked. Nor can the command see another machine's disk.

**Tests.** `TestTheLastCopiesIncludeThoseThatInitLeftBehind`, and the last step in the test of the guide to replacing an official.

**Two more cases,** which a model that had not written the fix found. `init --replace` noted no directory, so the record overlooked a replacement that was made beside the keys. It now notes one wherever it can write, and goes on where it cannot (`TestInitNotesWhereItMakesAReplacement`, and the script `guards-record-overlooks-a-replacement`).
A replica's directory that had become a symbolic link was overlooked too. The record now tries the same paths as a correction does, by one function (`TestTheLastCopiesIncludeOneBehindASymbolicLink`).
