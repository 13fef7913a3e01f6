# The store of an earlier release stayed open to all if its nodes were started by hand

**Status:** fixed. **Kind:** security. **Reproductions:** `operator/store_of_the_last_release_stays_open`.

**How it showed.** A secure farm of 0.2.0 was upgraded without `farm up`. Every user of the machine could still read the store's objects, until an operator ran `chmod`.

**Found by.** [The first fix](secure-farms-store-is-open.md) left it as an upgrade step. An independent tester of the operator's tools showed it.

**Cause.** Only `farm up` called `close_store`.

**Fix.** Every worker and coordinator with secrets calls it when it opens a store, on a thread of its own, since a share may hang.

**Test.** `system.private_folders.PrivateFolders.test_a_node_of_either_role_that_is_started_by_hand_closes_it_too`, which was seen to fail without the fix.

**Cost.** One listing of the store's top folder at each start. A store that is not mounted just then is closed by the next node that starts.

**Attempts to break it.** None yet by anyone but its author.
