# Going back to an earlier release

**Topic:** Clients and operations. **Question:** What does an earlier release do with a farm that a later one has led? **Answer:** It exits before it changes anything. Going back means restoring a backup. **Key number:** Three special cases for old programs are gone

**Decision.** A release that is too old refuses the farm. Ferry no longer writes anything so that an old program can go on running.
**Date:** 2027-01-10. **Status:** in use.

## The problem

Release 0.2.0 let an operator go back to d44ac740 or 289be607 on the same records. Each thing that an old program might then get wrong needed
code in the new one, and six bugs came of it (`bugs/going-back-*.md`, [numbers-after-going-back](bugs/numbers-after-going-back.md)). The worst was a
list of eleven keys of a shot, which were searched for in the shot's JSON text so that d44ac740 would pause such jobs. Every new key had to be added to
that list, and most of the coming features add keys. Layers that are not sums also change what a tile's state holds.

## Options

| Option | For | Against |
|---|---|---|
| Keep going back, with a case for each new feature | An operator can go back in place | Each feature must foresee what three old programs do with it, and no test in the repository can run those programs |
| Refuse by the protocol's version | No new field | The protocol also rises for changes that store nothing |
| **Refuse by a format in the farm's record** | One check, for etcd and for backups | The three releases that exist do not make the check |

The last won, together with a bar for the releases that exist. The bar had three records, which stopped 289be607 on a farm with a store. It is now on every farm, and
has a fourth record: a scene with no format. d44ac740 and 0.2.0 refuse a farm with such a scene and print the scene's name, so the name is the message. The rest
of their message advises starting 289be607, which the other three records stop.

A backup holds the bar too. The other choice was to change the backup's checksum, so that an old release would refuse it before restoring. But an old
release calls such a backup "damaged", and an operator might then delete it. With the bar, 0.2.0 restores the records and exits with the true reason, and the later
release can then lead them.

Both were tried with the real 0.2.0 program: on an upgraded farm, and with a restore of a new backup. Its coordinators exited with that message, and the new program then led each farm with its scene. The programs of
d44ac740 and 289be607 were not run. Their checks were read.

## What was deleted, and what stayed

- Deleted: the list of later keys and the format that it set, the file `.ferry-copies`, and the rise of the jobs' places above all numbers. Their three tests went with them. Jobs that 0.2.0 gave format 2 are still read,
  and `tests/released/98a71f27-farm` has some.
- `Backup::may_be_made_again` stayed, though the design review listed it. An operator can go back to d44ac740 by restoring one of its backups, and make a new backup under a name that was removed meanwhile.
  A tombstone for that name would void the new backup at the next upgrade. So those three lines protect stored data, as the bar does.
- The check for d44ac740's lack of `copies` in `farm.json` is now a plain default.
- `--no-merged-tree` and `merged_rays` are named after a tree that is gone, but users' scripts may rely on them, so they keep their names.
