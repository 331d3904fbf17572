# A leader whose machine is short of cores

## The question

This was written down before any machine was borrowed. In [one run](power-cut-again.md#what-the-third-run-showed), a city served a third of its voters as they came, because its leader's machine had lost 45% of its time. Does a handover to a replica with idle cores end that, and does it move any lead that should stay?

It takes machines that have a hundred replicas each and differ in their load, so one region on twelve machines is the smallest that can answer it. Four busy loops of the highest priority take half of the cores of the city's first machine.
