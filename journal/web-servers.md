# Serving the page and the results to many

## The page

Release 0.8.0 took 273 new voters a second, since idle browsers held its 4,096 places. The port that closes the longest idle had ended that, but nobody had measured what limits it next.

`BenchmarkArrivals` gives each voter its own address, a full handshake, and all 26 files over HTTP/2. By estimate the floor is about 1 ms of CPU: 0.3 for the handshake, and the rest to encrypt and send 830 kB.

The target of 5,000 a second was not shown. The visitors need about as much CPU as the server, and shared its 32 cores, of whose time the host took a quarter. Each figure is of one run, before the pacing below.

| New voters a second, for 10 s | CPU for a voter | Median wait | Not served within 30 s |
| --- | --- | --- | --- |
| 3,000 | 6.3 ms | 1.9 s | None |
| 5,000 | | 30 s | 30,157 |

At that cost 5,000 need all of 32 cores, and 33 Gbit/s. nginx with the static files took 3.9 ms where the built-in server took 7.0. Several machines or a cache are the way to the full rush.

These were tried on a machine with a load of 70 to 200, whose runs differed by a fifth. Each pair ran one after the other.

| Change | CPU for a voter, before and after | |
| --- | --- | --- |
| Five files in place of 26, as a bundler would give | 5.8 and 4.9 ms | Not worth a bundler |
| Pieces that fill one TLS record each. A full HTTP/2 frame is 9 bytes too long for one | 7.6 and 7.9 ms, with 109 and 71 writes | Dropped: each piece costs a turn between goroutines |
| Also no small first records | 7.9 and 6.7 ms, but 7.2 and 7.1 another time | Dropped |
| HTTP/1.1 with four files | 7.0 and 5.7 ms | Dropped: it takes three handshakes |

## Beyond capacity

The server accepted everybody, and so finished few. A limit on visits under way cannot mend that, since a slow phone's lasts 20 s and costs no more. So the listener waits for one round of the ready connections after every two newcomers a core.
These are single runs on three busy cores, with the visitors.

| New voters a second, for 10 s | Served within 30 s, before and after | Median wait |
| --- | --- | --- |
| 900 | 6,468 and 8,085 | 24 and 18 s |
| 1,400 | 7,740 and 8,935 | 28 and 20 s |

## Caches

Every file had said `no-cache`, so a cache gained nothing, and one that was told to keep them could have mixed old scripts with a new client. The program's folder is now named by its content, and the manifest's by its hash.
Only `index.html` is asked for again. It carries its own policy, so that holds on a host that sends no header.

The results vary by a reader's languages and cookie, which splits a cache's copies, and their script asked with `no-store`. An open page now asks for `?in=` and its language, which is the same for all.
The static files are made by following the pages' own links, so a new download needs no line there.

nginx 1.22 crashed at its first request with `master_process off` and our cache's settings. We did not find out why. The tests run it with a master, as anyone would.

## Open pages of results

50,000 open pages ask 5,000 times a second. Each answer was rendered anew, in 0.6 to 2 ms, and sent whole.

`BenchmarkOpenPages` has a quarter of its readers spread over all 1,953 offices. It showed three faults, of which we had expected only the first.

| Fault | Now |
| --- | --- |
| Each reader had the page rendered, and waited for a silent office | One answer serves for a second, and beyond that while one reader renews it. An unchanged page is not sent |
| The limit on questions about notices went by the towns of one page. So each town with a reader was asked every second, mostly with three new handshakes | It goes by the towns of all pages. A page's CPU fell from 0.63 to 0.39 ms, with the replicas' own. A town's count of notices can now be as old as the country's |
| A full port closed connections that it had yet to read, and made no room when the files ran out | Served connections go first, since a browser replaces those unnoticed |

On that machine of 32 cores, none of the 150,000 requests failed. The p99 was 219 ms, and a page took 0.39 ms of CPU. Three busy cores are too few for the server, its readers and the replicas together: there 9% failed.

The first form of the benchmark had all readers on one address. They ran out of ports, and it measured only the kernel's search for one.

## What remains

Before a town has sealed, its page has its status asked once a second while it has readers. The benchmark has one such town. With readers at all 1,800 that is more than the 1,024 connections that the server keeps, so most questions would cost a handshake.
