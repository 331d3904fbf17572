# `page --check` prints a proxy's password, and `vote` sends it to the name server (rank 1)

**Promise.** N32, and network.md: every command goes through the proxy of `HTTPS_PROXY`, "with a name and a password, which no message repeats". The changelog: "No message shows a proxy's password, and a Windows login works in `HTTPS_PROXY`", and it names `#` and the backslash as mended.

**Steps.** A plan with a `page`, so with a waiting room. The script runs the proxy and the name server.

1. `HTTPS_PROXY=http://anna:P@ssw0rdOfAnna#1@10.0.0.1:3128`. `vote` reaches the office through the proxy with that login. But at each look at the waiting room it asks the name server, in clear, for `ssw0rdOfAnna`. `page --check` prints `lookup ssw0rdOfAnna on 10.0.0.1:53: no such host`. What shows is the part of the password between an `@` and a `#`.
2. `HTTPS_PROXY=http://TOWN\bert:Winter2031@10.0.0.1:3128`. `vote` reaches the office, but never the waiting room, and says nothing of that. So it would dial a full town out of turn. `page --check` exits with 3 (`lookup http`).

With `CONTROL=1` the logins have no such characters. Both commands then reach the page's server through the proxy, and no name is looked up.

**Cause.** The fix of `proxy-password-is-published` is in `transport.ProxyFor`. Two callers pass it by, and leave the variable to net/http's own parser: `native.Room` in `voter/native/room.go` (`http.DefaultClient`), and `comparePage` in `cmd/referendum/page.go` (`http.DefaultTransport`).
