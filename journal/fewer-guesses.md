# Fewer guesses about lists, names and addresses

## Names in a paper list

0.8.0 took a name that shared one word with the poll book's. So Bruno Keller with Anna Keller's id cancelled Anna for good, and yet six of six ordinary spellings, such as JOSE GARCIA, were refused.

| Rule | Relatives | Spellings |
| --- | --- | --- |
| A shared word, after dropping accents | Still cancelled | Most pass |
| The shorter name lies within the longer | "John Smith Jr" cancels his father | All pass |
| Every listed word is in the poll book's, whole or as an initial | Refused | All pass |

We took the last. It refuses a middle name that only the list has, which costs the clerk a correction, where the other mistake cannot be undone. A surname alone still fits every relative, as a list without names does, so the command prints each name that it took as short for another.

Two spellings are compared: with the marks of letters dropped, and with them spelt out, as in Mueller. A library for transliteration was not to be had. It would also have merged names in other scripts that differ only in a vowel.

## Titles

A line above the header was taken for a row if it had a digit in its first cell, or as many cells as a row. Five of five ordinary titles had one of those marks. Passing over all such lines would lose the residents of a sheet that was sorted with its header.
It now takes two marks of three. The third is an id with the same punctuation and script as the first below the header. A title with a year and enough commas is still refused, by its line.

## Footers

A short id that equalled the number of rows above was taken for a report's count, which befell 11 of 300 shuffled registers. A report that counts also ends with a count, so such lines are now footers only if the last row is one too.

## Addresses

0.8.0 passed over any address of its name that the machine lacked. On a cloud's machine that left only IPv6, and 25 of 25 voters on IPv4 lost their vote while `check` passed. 0.7.0 had stopped with an error, which is safe, but keeps an office down for a stale record.
Listening on every interface serves both cases. `check` now calls every address of every name, since any check that dials by name is content with the first that answers.
