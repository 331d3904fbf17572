# Leads on the operators' tools

**Found by** a model that had not written the code, mostly by reading. Each test below failed without its fix, or did not compile without it where that is said.

| Fault and cause | Fix | Test | Cost |
| --- | --- | --- | --- |
| The keepers of a town's holders could destroy their secrets while it still voted. Only the kept offices' own questions were looked at | The towns that those offices hold for count too | `TestTheKeepersOfATownsHoldersKeepTheirSecretsForItsCount` | An office waits for a few more local totals |
| `--abandon` was taken in the overtime of the longest extension, since its week ran from the closing time | It runs from the hard stop | `TestSecretsStayWhileAnyCountCouldNeedThem`, whose times now count from there | Ten minutes more |
| With `--replaced`, a mistyped `--abandon` was ignored | An id must be in one of the votes | `TestReplaceAnOfficial`; not seen to fail | None |
| Keys and backups that only a corrected vote had used could be destroyed with neither archive | They are looked up in the votes of `--replaced` | `TestKeysThatACorrectionHasRetiredCanBeDestroyed`, which did not compile | None |
| `secrets relock` locked a backup for a successor who had been replaced in turn, since it went by the appointment alone | It asks the offices too | `TestReplaceAnOfficial`, which stopped at the next row's failure | Up to some seconds if they are off |
| With a correction's appointment it said that no key was replaced | It names the cause | The same | None |
| With all offices off, `secrets backup` locked for a replaced key, although `officials.served` lay beside the manifest | It refuses | `TestAReplacedKeyServesNoLaterVote`, which did not compile | None |
| `deploy hosts` refused an inventory without a host that all servers had left, since it went by the frozen addresses | For such a host it goes by the amended ones | `TestAHostThatAllServersHaveLeftCanBeDropped` | None |
| `monitor` said that nothing needs to be done while two followers could not reach each other | That is a warning once it is seen twice | `TestTwoFollowersThatCannotReachEachOtherAreAWarning` | One more round of a single look |
| With an archive from before an official's replacement, the old key signed the record of destruction, and the successor could not | The archive is held against the replacements in the replica's log | `TestSecretsStayWhileTheArchiveLacksAReplacedOfficial` | None |
| A sealed parent on restored disks told its town that its old board was whole | Only a replica that has caught up says so | `TestAReplicaThatServesOnlyItsSealsVouchesForNoBoard` | Half a second for an order meanwhile |

## Left

| Lead | Why |
| --- | --- |
| The replacement of an amended replica needs another amendment | Its key was only on the dead machine. `serve` says so, and the guide now does too |
| A rebuilt office cannot run `secrets renew` | It makes a new entry, as the guide now says |
| The upgrade's `systemctl` line also restarts another vote | Both votes run the one program. The guide now has each judged |
| `secrets destroy`, if killed between replacing a file and zeroing it, leaves the old blocks | The other order can lose the signing key. The guide has the media wiped in any case |
| `secrets relock` takes a replaced official's key | After two replacements nothing else opens the backup, and any program could do the same |
