# Dropping dials under overload

Superseded in part: [window](window.md) replaced the window's tuning.

## The problem

An office whose network filled before its processors never recovered. Each replica had a link for about 400 voters a second. We offered 200, then 800 for 15 s, then 200 again.
Release 0.6.0 served none in the surge, and none in the 30 s after it.

Two loops kept it there. A refusal took a connection, and a refused voter dialled every replica again and again, so being refused cost more packets than being served.
And the office's own links lost packets with the rest, so runs failed and their voters came back as well.

The runs are in network namespaces, with a core for each replica, 90% browsers, an MTU of 1500 and links limited to 12,000 packets a second.
Steady loads of 380 and 400 voters a second pass, and 440 degrades to 310. So we call its capacity 400.

## What was built

| Part | What it does |
| --- | --- |
| The window | Bounds the voters in hand once the office's busiest link has a standing queue or loses packets, or new connections do. It shrinks and grows as TCP's does |
| The pace | Once the lobby's wait reaches 0.6 s, passes only as many dials as leave the lobby. So it serves for processors, descriptors and the network alike |
| The filter | A socket filter drops the other dials' first packets. Dials from replicas and officials carry a mark, and always pass |
| Quiet | A voter whose dials at a large office went unanswered pauses for at least 16 s. The close [makes up for it](lost-time.md) |

Nothing is set by hand. A gate sleeps until 20 voters come within a second.

## What each part gains

Offered 800. Each was taken out by itself, on one or two seeds.

| | Served a second in the surge | Afterwards |
| --- | --- | --- |
| All, five seeds | 159, 199, 208, 242, 245 | The backlog drains at about 330 |
| No gate | 0 | |
| No window | 0 | |
| No filter: close after accepting | 0 | |
| No quiet | 223, 265 | About 260 |

Quiet buys only the faster drain here. With an earlier tuning its absence gave 68 and 188 in the surge. Without it a refused voter sent about 28 first packets.

## Against the targets

We wanted 60% of capacity through that surge, and 80% at three times capacity.

| What fills | Offered | Served meanwhile, of capacity | Then |
| --- | --- | --- | --- |
| Packets | 2 × | 53% (40 to 61%). **Missed** | Drains at 330 a second |
| Packets | 3 × | 20 to 33%. **Missed** | Drains at 270 |
| Bytes: 20 Mbit/s, for 125 to 150 a second | 4 × | About 60% | Drains at 110 |
| Processors: two cores a replica, for 4,800 a second | 2.1 × | 99% or more in every 4 s | Drains at 4,400 to 5,300. Nobody was lost, and the p99 wait was 28 s |
| The same | 3.1 × | 122% over its 12 s, and 78% in the worst 2 s | Drains at 4,500. Nobody was lost, the p99 wait was 47 s, and the total came 18 s after the close |

The runs for processors are on separate machines, one each. Their capacity is the rate at a p99 of 1.35 s, which is why it can be passed.

A dropped packet has crossed the link already. A refused voter still sends about 16: five for its enquiry, and eleven for one round of the replicas, with the kernel's retransmissions.
With 800 refused a second, that is a third of what three such links carry.

## What failed

| Tried | Served in the surge | Why |
| --- | --- | --- |
| A limit on the rate of dials, cut when voters' handshakes suffer | 30, then 9 | Handshakes are light, and it is the leader's link that fills. Most of a voter's packets follow its dial by a second or more, so the control came too late |
| A window that allows a queue of 50 ms, and grows by half each second | 180 | It overshoots, and a run leaves out whoever is 0.1 s late |
| The same with 90 ms; with 130 ms | 190; 75 | We had guessed that a longer queue keeps the link busier. It only voids runs |
| 20 ms once limited, and slow growth | 215 to 240, or 188 with no drain | Linux delays an acknowledgement by 40 ms, which looks like a queue and held the window at its floor |
| The same with immediate acknowledgements inside the office, and 15 ms | As above | Kept |

## Traps in the kernel

- The kernel that we ran on refuses a socket filter to a process without `CAP_NET_ADMIN`. So the sample unit grants it. Without it the replica warns, and closes connections after accepting them, which does not cure this collapse.
- A Multipath TCP listener, which is Go's default, takes no filter. The port is plain TCP.
- With `TCP_DEFER_ACCEPT`, the kernel counts each handshake's last acknowledgement as a drop. The gate allows for those.

## Others who share the port

Clients that waited on `?wait=30` could take every connection for requests. The status, orders and health checks then got 503, which the monitor took for silence.
Waiting clients, bulk requests and downloads now each have a share, and get 429 beyond it. The status is served from a snapshot, with no turn, and all downloads of a roll use one descriptor.

## Noise that comes and goes shuts the gate

This was *noise-shuts-the-gate*, and [window](window.md) ends it. At full size, with 100 replicas on each machine behind a tunnel with bursts of queueing, about 16 healthy offices dropped nearly all dials for two minutes, and 29,000 voters went unserved. Dozens of replicas had windows of 48 to 170.

The model shows how that can happen. One calm verdict resets the count of futile cuts, so only unbroken symptoms are ever taken for usual. Each alarm cuts a fifth and sets the growth back to 3% a second.
With noise for one second in three, a door with no other limit serves 49 or 50 of 280 voters a second, and a large office's leader serves 8.

In ac9714c4 a window had to prove that it helps. One that had held voters back for 10 s was tripled, by a tenth with each calm verdict. It was not cut unless stays grew by half, or an alarm lasted 3 s. We removed that again.
The last five rows are of real replicas, and of one run each. In two of them a small office has 1,660 voters, of whom 900 are on lossy lines.

| | As it is | With that trial | With no window |
| --- | --- | --- | --- |
| The model, 280 offered, noise for one second in three | 18% served | Over 95% | |
| Random bursts of 1 s and pauses of 2 s on average, 30 seeds | 27% | 58% | |
| The same with 3 s and 3 s | 58% | 60% | |
| Lossy lines: served | 1,637 | 1,650 | 1,660 |
| Lossy lines: the longest wait on a perfect line | 33 s | 11 s | 7 s |
| A full link of 20 Mbit/s: served a second | 92 | 98 | |
| A full link of 40 Mbit/s | 206 | 143 | |
| A full link of 8,000 packets a second | 149 | 112 | |

So it cured only regular noise, and cost up to 30% where a link really is full. A long burst looks like a full link, and ends the trial.
Tripling at once and judging by stays alone served only 61 to 70% of capacity in the model's real surges.

A narrower trial kept 97 a second at 20 Mbit/s and 142 at 8,000 packets, and cured the model's followers of regular noise. It went by stays alone, and only for a follower with under 96 in hand.
That leaves out many of the windows that we saw, and we did not try it with random noise.
