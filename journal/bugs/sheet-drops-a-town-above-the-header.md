# A sheet's town was dropped because it stood above the header

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A sheet of recounts was sorted together with its header. `return` filed the towns below it, said nothing of the one above, and exited with 0.

**Cause.** A line above the header is a title unless its id has the shape of those below it, which a longer name need not.

**Fix.** A sheet is refused if such a line has a town's id and a number of ballots. It costs nothing.

**Test.** `canvass.TestATownAboveTheHeaderIsNotDropped`.
