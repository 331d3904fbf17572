# What a resident and an observer can check, and where that fell short

Three features were checked by a model that had not written them: `verify --archive` without receipts, `page --check`, and leaving through a proxy. Each fault below was shown by a test before it was fixed.

## "Nobody voted with this code"

| What passed as proof | Why it was none | Now |
| --- | --- | --- |
| An archive without the record of the orders after the close | An audit only notes that lack, and the answer went by findings | Paper is "not known" |
| An archive with an earlier copy of that record | A majority signs each beginning of the record while the paper polls are open, and no copy says that it is the last | The town's returns must state as many residents registered for paper as the log and the record do |
| A spare letter that had no vote in the question | A replacement gets none where the lost letter has voted, so a thief's vote stayed unseen | It says to check the earlier letter |

A test code is now refused, and a question that is not put to the resident's class is left out. A question that was still open also hid the answer about a finished one.

The other option for the second row was to have replicas sign that the record has ended. That needs a new format, and would not help an archive of an earlier release. The returns are in every archive that has a paper count.

In the kept archive of each release, the codes that are shown to have voted are exactly as many as the tokens in the seal.

## The served page

The check asked as Go's client does, and added a slash to the address. So these passed, although every browser would have got them:

- A false page at `/vote`, beside the true one at `/vote/`.
- A false page for requests that accept HTML, name a language, or come from "Mozilla". An ordinary web server can be set to do that.
- A style sheet with a type that browsers ignore, or compressed in two parts, of which browsers read one.
- A character set that Go's parser overrules by a parameter which browsers ignore.

An honest page failed if its address ended in `index.html`. The check now follows the browser's rules for all of these. These cases were tested against Go's web server, and not in a real browser. A server can still recognise the check, for example by its TLS handshake.

## The proxy

A proxy that refused connections looked like peers that hang up. An office takes those for dead machines, and so would have seen no outage of its own links. And `check` dialled the numeric addresses of a server through the proxy, although `NO_PROXY` listed its name.

Through an `https://` or `socks5://` proxy the program cannot ask the kernel how its packets fare, so it learns later that a slow transfer is still moving. That was read in the code, and not measured.
