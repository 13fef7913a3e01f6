# Nodes deleted a user's files in `--data-dir`

**Status:** fixed. **Kind:** data loss. **Reproductions:** `operator/nodes_delete_a_users_files`.

**How it showed.** Given the root of a scratch disk, a worker emptied its `incoming`, `blocks`, `chunks` and `charges`, and `ferry etcd` removed `draft`.

**Found by.** An independent tester of the operator's tools.

**Cause.** They took whatever was in those folders for their own leavings.

**Fix.** A worker deletes only names of the forms that it gives. The member's draft is called `ferry-etcd-draft`.

**Test.** `operators_slips.SharedFolder`.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.
