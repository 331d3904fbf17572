# The monitor judged a paper return by its own machine's clock

CI found this one: `TestPaper` failed. The monitor asked whether returns were still due by the clock of the machine that it ran on, while the office that takes them goes by its own time. The monitor now goes by the later of the two. `TestPaper` failed before the change and passes after it.
