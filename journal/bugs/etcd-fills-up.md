# Ordinary use filled etcd, and nothing cleared its alarm

**Status:** fixed. **Kind:** hang. **Reproductions:** `limits/new-worker-fills-etcd`, `coordinator/own-etcd-never-compacted`, `security/etcd-history`.

**How it showed.** A worker joined a farm with many versions of a big scene, or a studio's own etcd ran for long enough. etcd
reached its quota, and nobody could lead again. Many large writes also took a member past 1 GB of memory.

**Found by.** The independent reviews of 50a9a74 that covered the limits and the coordinator and security.

**Cause.** Only `ferry etcd` turned compaction on, and by time, so history had no bound in bytes. Every scene saved its whole
record each second while regions moved. A member keeps its last 10,000 transactions in memory, whatever their size. Nothing
cleared the alarm.

**Fix.** `EtcdMetadata` compacts after each 4 MB that it writes. When etcd says that it is full, it compacts, defragments each
member and clears the alarm. `Election` keeps the mean transaction at 16 KB, by following big ones with small ones. Placements are
saved through `Election::write_at_leisure`, one after another.

**Test.** `system.etcd_upkeep.Full`, which was seen to fail without the fix;
`store.EtcdMetadataTest.KeepsOnlyAFewMegabytesOfHistory`; `coordinator.ElectionTest.AnyTenThousandTransactionsFitAMembersMemory`
and `WritesAtLeisureAllLandAndHoldUpNoOther`, of which the last two were also seen to fail.

**Cost.** After a burst of 32 MB, records are written at 16 KB for each round trip to etcd, which is a few megabytes a second. A
recorded placement may trail the moves by longer than a second, and a new leader then has the workers copy some regions back. A
studio's own etcd is compacted, so it must serve nothing else.

**Attempts to break it.** An independent review reran the three reproductions. `security/etcd-history` held without making one
request, since the farm refuses the index that it builds: an asset's record has grown by 8 bytes. With that mended, 3,003 requests
left a member with a heap of 68 MB and a file of 19 MB. The review also raised the alarm by hand. Submits went on within 2 s, even
with a member dead, and after about 20 s and one election with a member frozen.
