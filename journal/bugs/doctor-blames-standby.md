# The doctor blamed a sound standby for a frozen etcd member

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** Just after one member was frozen, `ferry doctor farm` said that no standby answered. If that member had led
etcd, it also said that there was no quorum.

**Found by.** An independent reviewer, in an attempt to break [another fix](doctor-passes-dead-member.md).

**Cause.** Since [the doctor asks the members afresh](doctor-passes-dead-member.md), its request can take seconds. A client gave
up any slow request to a coordinator that did not lead. And a member counted as down if it refused a read because etcd had just
elected a leader.

**Fix.** The client waits for any coordinator that is there to describe itself. A read that an election has refused is made once
more.

**Test.** `system.etcd_recovery.Doctor.test_it_blames_no_coordinator_for_a_member_that_has_just_frozen`, which was seen to fail
without the fix. The second part has no test, and was checked by freezing etcd's leader five times.

**Cost.** None.

**Attempts to break it.** An independent review froze each member in turn, two at once, each coordinator, and a member together with the leader. The doctor
named what was frozen, within 5 s, and blamed no sound coordinator. With two members frozen it said that there was no quorum.
