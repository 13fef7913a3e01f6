# Artists could not read the frames in a share of their group

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `operator/systemd_unit_makes_frames_unreadable`, the same in `specs`, `specs/frames_lose_the_shares_group` and `operator/killed_leader_leaves_a_private_folder`.

**How it showed.** Under the shipped unit, a share of 2775 got folders of 2700 and frames of 600. If the coordinator's user was not in the share's group, the frames lost that group. A share of 777 got folders of 775.

**Found by.** The testers of the operator's tools and of outside specifications.

**Cause.** A folder was made under the umask, and then changed with `fchmod`. systemd refuses that call if it has the set-group-id bit, and the kernel clears the bit for a user outside the group.

**Fix.** A thread with a umask of its own makes the folder with the right mode, so the bit is inherited, and a killed leader leaves no private folder. Where a sandbox forbids such a thread, `fchmod` follows. New entries also get the group of a share that lacks the bit. The unit is unchanged.

**Test.** `system.output_access.Shares.test_what_is_new_has_the_permissions_and_the_group_of_the_share`.

**Cost.** None.

**Attempts to break it.** A tester found the modes and groups right under folders of 2770, 1777, 750 and 711, with the coordinator as root.
