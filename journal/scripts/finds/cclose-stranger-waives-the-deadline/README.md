# Two abandoned handshakes waive a calm town's deadline (rank 2, new since 081a4de1)

1. A town with a `deadline` has a calm evening.
2. After its last punctual voter, somebody without a credential sends two TLS hellos and acknowledges no answer.
3. Every latecomer now counts until the closing time. The seal has no mark, and lists a `reported` interruption.

"Latecomers do not count" holds to the letter, since the interruption is listed. But nobody was kept out, and the documents gave the cost only as a needless mark. With `CONTROL=1` there is one handshake, and the latecomer is refused.

One last dropout with a shared address does the same, and so does one voter whose packets stop while a scanner leaves connections idle.

Cause: two stuck dials are a hush (`line/hush.go`), and `weighDeadline` waives the deadline for any such sign.
