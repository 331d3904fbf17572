# After a slip, the voter's commands repeat her code on standard error (rank 3)

**Promise.** "Secrets and guards": no message repeats a secret. `vote` keeps choices off standard error because that "often ends up in a log", and reads the code from standard input so that others cannot see it.

**Steps.** `vote -` with the code on a second line of its input too prints `"A-XQY1-..." is not a choice`. `check-choice --code CODE CHECKCODE` and `verify FILE CODE` print `unexpected argument` with the whole code. So does `verify CODE` (`open A-...: no such file`). In the first case the code had never been in an argument, and the voter has not voted yet. With `CONTROL=1` each code is where it belongs.

**Cause.** `voteCmd.config` quotes whatever is no choice, and the parser's errors are printed as they are. Nothing asks whether the text parses as a code or a check code.
