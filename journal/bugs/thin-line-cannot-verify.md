# A voter on a thin line could not verify her ballot

**Found by** a model that had not written the code.

**How it showed.** On 32 kbit/s, `verify` said that three healthy replicas gave no answer. Her transcript had 125 kB.

**Cause.** A server ended an answer after 10 s for each MiB, however steadily it was being read.

**Fix.** Each 16 KiB of a body or an answer has its own minute. Less would not do, since the kernel takes more only once a third of its buffer has left.

**Cost.** A client that reads nothing keeps its place for a minute, where it was 10 s, and one that reads 300 bytes a second keeps it to the end. Officials can take such a place. Other readers cannot.

**Tests.** `public.TestAnAnswerEndsOnlyForLackOfProgress`.
