# The power cut on many machines

## The questions

These were written down before any machine was borrowed. At a third of the full size, 0.11.0 collapsed when two of 19 machines lost power for 60 s while a few others were slow.
[Single dials](single-dials.md) and [a budget for refills](refills.md) end that collapse on one machine, at a hundredth of the load. But there the links are pretended, a machine has a handful of replicas in place of a hundred, and nothing loses unsynced writes.

1. How short of packets must a few machines be for 0.11.0 to collapse, and what does today's code do on the same machines?
2. Why are the slowest towns slow, with a waiting room and without?
3. Does a third of the federation meet the targets for a power cut at the peak?
4. With fewer machines and a longer cut, does the service level off, and recover when the load falls?

One region at nearly the same density is the smallest federation that can answer 1, 2 and 4. It takes twelve machines of eight cores. Question 3 takes 37.
