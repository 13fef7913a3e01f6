# A user of an etcd member's machine can use up etcd's descriptors

**Status:** open. **Kind:** security. **Reproductions:** none but its test.

**How it showed.** [The relay](strangers-use-up-etcds-descriptors.md) keeps strangers on other machines from etcd. But etcd itself listens on loopback, and keeps a silent connection for ever. So whoever can log in on two members' machines can stop the farm. Anyone who reaches a studio's own etcd can too.

**Found by.** The author of that relay.

**Cause.** etcd 3.4 sets no limit on connections that have not finished a handshake, and a loopback port has no owner.

**What was tried.** Unix sockets in a private folder would close it. etcd 3.4.23 was run on `unixs://` addresses, and its JSON gateway took a write. But it makes the sockets in its working folder, and its gateway dials its own by name, so they must stay there for as long as it runs.

| Place | Against |
|---|---|
| The member's data folder | Some programs that copy a folder fail on a socket, and that folder is what operators copy |
| `/tmp` or `/dev/shm` | Cleaners and logouts remove files there, and a full one would keep etcd from starting |
| An abstract socket | It has no permissions |

Each would trade an attack that needs a login for a new way to lose etcd by accident, so none was built. A folder of its own beside the data, made by the package, is the next thing to try. A studio's own etcd is beyond Ferry's reach.

**Test.** `system.etcd_recovery.Strangers.test_a_user_of_a_members_machine_cannot_connect_to_etcd_itself`, which is expected to fail.
