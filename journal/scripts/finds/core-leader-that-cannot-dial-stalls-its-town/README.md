# A leader that cannot open new connections stalls its town for good, and all replicas say that they are well

Rank 2. It takes one ordinary fault at one replica: its machine can open no new connections to other offices, while those that it has go on. A changed stateful firewall does that, and so would a full table at its NAT or proxy.

**Promises.** S17 and "An office goes on" (a minority of replicas is faulty, and all keepers run), C38, and K21 (an office that waits names whom it waits for).

**Steps.** A town takes some lodged ballots. New TCP connections from its leader's machine to other offices are then dropped (`HOW=reject` refuses them; `SIX=1` gives six keepers; all show it). 120 voters come, and then 5 more. In 75 s, 7 of 125 get a receipt. The leader stays, in the same term. All three replicas say `ready`, with no `waiting`, `alarm` or `left_out`. In the control all 125 are saved in 4 s.

**Cause.** A piece of over 32 KiB goes to the keepers on a second connection, which is dialled only when first needed (`keeper/feeder.go`, `transport/peers.go`). That dial fails each time, so the first large entry, and all behind it, never count. The keepers still answer each `Ask` on the old connection, which clears `owes` and `broken` (`receiveKeepersAnswer`). `considerHandover` (`replica/handover.go`) goes only by answers, and `entriesCannotLeave` only by the followers' links. No keeper is late either, since none has the entry (`arrears.go`). So nothing hands over, and nothing is reported. A village's first large entry is its last mix, so there the same fault holds up the whole district: in `village.py` (run it as `repro.sh` runs `repro.py`) there was no total 70 s after the close, and the status named nobody.

**Fix to try.** Hand over, and say why, when a note has not counted for some seconds and the links to the keepers keep breaking.

**Control.** `CONTROL=1` leaves the firewall rule out.
