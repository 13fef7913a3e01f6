#pragma once

#include "protocol/terms.h"
#include "runtime/runtime.h"

// How long a coordinator waits for workers, disks, copies and other coordinators. These decide only
// how soon it moves on, and never what is right. The assertions are the orderings that it relies
// on.
namespace ferry {

// ---- Reviews.

// What an artist waits for is reviewed in every tick, upkeep less often, and what is costly least.
inline constexpr Duration kLeaderTick = 20ms;
// A tick looks at every worker, so on a very large farm there are fewer.
constexpr Duration leader_tick(size_t workers) {
  return std::max<Duration>(kLeaderTick, kLeaderTick * static_cast<int>(workers) / 1000);
}
inline constexpr Duration kUpkeepPeriod = 200ms;
inline constexpr Duration kCostlyPeriod = 1s;

// ---- A worker's reports.

// After this long, heartbeats show a change to a worker's disk.
inline constexpr Duration kReportDelay = 1s;
// Something that no worker has reported for this long is missing.
inline constexpr Duration kReportingTime = 2s;

// ---- A worker's silence.

// Its port is probed, and it is down at once if its process is gone.
inline constexpr Duration kProbeAfter = 800ms;
// If it is down, its copies are made again elsewhere. A process can be restarted in less.
inline constexpr Duration kRestartTime = 1500ms;
// It is down though its process is there. A call that it answers at once is given up then too.
inline constexpr Duration kLeastSilence = 3s;
// The same on a farm that is short of CPU time. Nor does a lone worker wait longer for the others.
inline constexpr Duration kMostSilence = 30s;

// ---- A worker's absence.

// Repairs wait this long if there is nothing to copy from, or for a worker that a new leader has
// yet to hear, since the whole farm may be starting. What lacked room is tried again after it.
inline constexpr Duration kRepairDelay = 10s;
// It is taken to be booting, and the farm to have its room.
inline constexpr Duration kBootingTime = 10min;

// ---- A worker's troubles.

// Reports of broken links are gathered for this long, so that the machine at fault stands out.
inline constexpr Duration kBlameWindow = 1s;
// A quarantine lasts at least this long, and a disk or link that lags is tried again as often.
inline constexpr Duration kQuarantineTime = 4s;
// A disk that makes a call wait this long hangs, however slow the other disks are.
inline constexpr Duration kMostDiskTimeout = 60s;
// One that is slow, or keeps restarting, is relieved of its work for this long.
inline constexpr Duration kReliefTime = 60s;
// A trouble's effects have passed: a lone worker has got on, and spare copies have been collected.
inline constexpr Duration kRecoveryTime = 90s;

// ---- The store.

// It is listed again, in case it has lost something. While something is missing that is sooner.
inline constexpr Duration kListingPeriod = 1h;

// ---- A leader's silence. All but the first grow by twice what etcd has lately taken.

inline constexpr Duration kLeaderBeat = 350ms;
// A leader whose process still runs is replaced.
inline constexpr Duration kTakeoverSilence = 4600ms;
// Without etcd for longer than its own elections take, a leader sends its clients elsewhere. It
// resigns only later, since its term goes on if etcd answers after all.
inline constexpr Duration kDoubtSilence = 5s;
inline constexpr Duration kResignationSilence = 10s;

static_assert(leader_tick(kMaxWorkers) < kUpkeepPeriod && kUpkeepPeriod < kCostlyPeriod);
static_assert(2 * heartbeat_spacing(kMaxWorkers) <= kProbeAfter, "one late beat is no silence");
static_assert(2 * heartbeat_spacing(kMaxWorkers) < kReportDelay && kReportDelay < kReportingTime);
static_assert(kProbeAfter < kRestartTime && kRestartTime < kLeastSilence);
static_assert(kLeastSilence < kRepairDelay && kRepairDelay < kMostSilence);
static_assert(kBlameWindow < kQuarantineTime && kQuarantineTime < kRepairDelay);
static_assert(kLeastDiskTimeout < kMostDiskTimeout);
static_assert(kMostSilence < kRecoveryTime && kRecoveryTime < kBootingTime);
static_assert(2 * kLeaderBeat < kProbeAfter && kLeastSilence < kTakeoverSilence);
static_assert(kTakeoverSilence < kDoubtSilence && kDoubtSilence < kResignationSilence);

}  // namespace ferry
