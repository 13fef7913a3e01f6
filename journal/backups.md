# Carrying a farm to new machines

**Topic:** The control plane and faults. **Question:** How is a farm carried to new machines? **Answer:** A leader stores the records that it read at its election; an empty farm restores them. **Key number:** One election

**Decision:** the leader makes a backup from the records that it read when it was elected, and a new, empty farm restores it into itself.
**Date:** 2027-01-08. **Status:** in use.

## The problem

The store has every blob, but only etcd knows which are scenes, and whose jobs are waiting. A backup needs all the records at one moment, and nothing that they name may be collected while it is made.

## The options

| Option | Verdict |
|---|---|
| `etcdctl snapshot` | Not built. It pins nothing, and restoring it needs the members' addresses and a new cluster token. |
| The command reads etcd itself, behind an "open" pin that stops collection | Planned first, and dropped. The operator would need etcd's certificates and the store's keys, and a command that died would stop collection for good. |
| The leader records its intent and ends its term | Chosen. The next election reads all the records anyway, any later leader finishes the work, and the same record stops collection. It costs one election. |

A restore works the same way: while etcd names a backup, whoever is elected writes its records, and serves nobody.

The restored farm keeps the old one's id, and so its folder. If both ran, each would collect the other's new objects. So a restore first watches the old farm's probe, and then leaves a claim, which stops the old farm's collection if it ever returns.
[A later entry](replacing-a-farm.md) makes that safe against late calls, and stops that farm from acknowledging anything.
