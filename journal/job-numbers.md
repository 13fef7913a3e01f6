# Job numbers are drawn at random, in runs

**Topic:** The control plane and faults. **Question:** How does a restored farm avoid giving a number twice? **Answer:** Each leader draws random runs of nine-digit numbers. **Key number:** One chance in 900,000 for each run

**Decision:** each leader draws runs of 1,000 nine-digit numbers, and a job's order is a separate field. **Date:** 2027-01-08. **Status:** in use.

## The problem

A restored farm gave a forgotten job's number to another job ([the bug](bugs/restore-reuses-job-number.md)). Nothing on a restored farm knows what
happened after the backup, and a restore looks just like a restart. Only the clock and chance are left, and the API's numbers have 32 bits.

## The options

The figures are arithmetic, for a forgotten number that is asked for while 4,096 jobs are kept. None but the last was built.

| Option | It means another job | Against it |
|---|---|---|
| Start from the clock | Never with a right clock, and always with one that was restored too | A clock that is years ahead uses up the numbers |
| Leap ahead by up to 2^21 in each term | 1 in 500 | The numbers last for 4,000 terms, and larger leaps for fewer |
| The counter, and six random digits | 1 in 1,000,000 | It passes 32 bits at the 4,295th job, which breaks version 2 of the API |
| A random number for each job | 1 in 1,000,000 | One farm repeats its own numbers after some 65,000 jobs, unless it records them all |
| **Random runs, which are recorded** | 1 in 900,000 for each run that has a kept job | Numbers are in order only within a run |

The first guess was that the numbers had to stay in order, because workers compared them. They did so in three places. Reports go in pages from the
highest number down, which works in any order. Accounts are kept for the newest jobs, which a worker can tell by their arrival. And an unlisted job was kept if
its number was above the leader's next, which protected nothing: the same heartbeat raised that number first.

etcd keeps one key of about 30 bytes for each run, which is one for each term that took a job, or each thousand jobs.
