# The second verifier could not hold a large roll

**Found by** a check of the public tools, which a model ran on 0.7.0.

**How it showed.** A roll of 4.5 million took 5.6 GB. A `Map` ends at 2²⁴ keys, and a roll may have 2²⁵.

**Cause.** Each key became a buffer, a hash and a text.

**Fix.** The keys stay in the file's bytes, where they are sorted and can be searched, and the root is made from pieces.

**Test.** `verifier/test/roll.test.js`, with a heap of 32 MB.
