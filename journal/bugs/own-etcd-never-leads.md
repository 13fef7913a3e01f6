# A farm on a studio's own etcd, or on Slurm's named nodes, never starts

**Status:** fixed. **Kind:** broken promise.

**How it showed.** With `etcdctl auth enable`, or with etcd 3.4 started from a config file, no coordinator ever led, and the doctor said that there was no quorum.
Under Slurm, a node whose name was no host's failed with "none answers".

**Cause.** Ferry had no way to log in, and etcd's gateway refuses any certificate with a common name once it has users. A config file leaves 3.4's gateway off. The doctor
knew only whether a member had served. The Slurm script connected to `NodeName`.

**Fix.** `--etcd-user` and `--etcd-password-file`, with a second certificate that has no common name. `server.pem` keeps its name, since `etcdctl` takes a user from it. A coordinator logs
in only when a member asks for a token, so one path serves the first request, an expired token, and authentication that is enabled later. The doctor is told a member's refusal.
The script asks Slurm for `NodeAddr`.

**Test.** `system.own_etcd.Refusals` and `system.doctor.Deployment`.

**Cost.** None without a user. With one, a request waits for a login when its token has expired.
