# Fixes that are not in the product yet

Each patch applies with `git am -3`. None has passed all of CI, and nobody but its writer has checked the tests that it changes. Delete each as it lands.

| Patch | What it mends | What is left |
| --- | --- | --- |
| `slow-voters.patch` | Slow voters who are shut out, or pass for an outage, under a last call of some seconds | It passes the simulation and the random closes, and has met only a few scenarios. It lets three tests close 4 s later |

## New bugs without a fix or a test

A model that had not written the code showed each on separate processes.

- A declaration that records no failure leaves ends with the holders, and the town can never be extended.
