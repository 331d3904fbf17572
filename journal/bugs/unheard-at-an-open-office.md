# An open office refused punctual voters, and sealed clean

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Ten got through a filter just after the closing time, while the office waited for somebody else. They were refused and listed, but nothing said that others might be behind them.

**Cause.** A refusal was no sign.

**Fix.** A lane that has refused a voter's word says `cut-short`. The pulse carries that to the next leader.

**Tests.** `line/testdata/close.txt`, which fails without the fix.

**Cost.** One liar can have the seal of an office marked that is open after its closing time.
