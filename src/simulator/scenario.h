#pragma once

#include <array>
#include <bitset>

#include "simulator/timeline.h"

namespace ferry::simulator {

enum class Fault {
  kKillWorker,
  kKillLeader,
  kCrashInWrite,
  kLoseWorker,
  kLoseLeader,
  kLoseRegion,
  kBlackout,
  kPauseWorker,
  kPauseLeader,
  kPartition,
  kOneWayCut,
  kHermit,
  kPacketLoss,
  kSlowWorker,
  kClockSkew,
  kEtcdOutage,
  kEtcdDoubt,
  kOldDisk,
  kEmptyDisk,
  kFullDisk,
  kCorruptDisk,
  kFailingDisk,
  kOutcast,
  kFickleClient,
  kHungDisk,
  kSlowDisk,
  kBusyDisks,
  kGarblingDisk,
  kEtcdRewind,
  kRewindAndLoss,
  kMassLoss,
  kReclaim,
  kChurn,
  kLoseAll,
  kStoreDown,
  kStoreSlow,
  kStoreFull,
  kStoreDoubt,
  kStoreGarbling,
  kStoreCut,
  kStoreRot,
};
inline constexpr auto kFaultNames = std::to_array<std::string_view>(
    {"kill-worker",  "kill-leader",  "crash-in-write", "lose-worker",    "lose-leader",
     "lose-region",  "blackout",     "pause-worker",   "pause-leader",   "partition",
     "one-way-cut",  "hermit",       "packet-loss",    "slow-worker",    "clock-skew",
     "etcd-outage",  "etcd-doubt",   "old-disk",       "empty-disk",     "full-disk",
     "corrupt-disk", "failing-disk", "outcast",        "fickle-client",  "hung-disk",
     "slow-disk",    "busy-disks",   "garbling-disk",  "etcd-rewind",    "rewind-and-loss",
     "mass-loss",    "reclaim",      "churn",          "lose-all",       "store-down",
     "store-slow",   "store-full",   "store-doubt",    "store-garbling", "store-cut",
     "store-rot"});

// The size of a world, its work, and what goes wrong in it. Every seed turns on different faults,
// because a bug that needs a few of them is hidden by the noise of the rest.
struct Scenario {
  bool has(Fault fault) const { return faults[static_cast<size_t>(fault)]; }
  // "kill-worker,blackout", or "none". Throws BadInput.
  void set_faults(std::string_view names);
  std::string describe() const;

  uint64_t seed = 0;

  uint32_t workers = 1;
  uint32_t workers_per_domain = 1;
  uint32_t coordinators = 2;
  uint32_t copies = 2;
  uint64_t memory = 0;
  Duration compute_time{};
  Duration disk_time{};
  Duration latency{};
  uint64_t bytes_per_second = 0;
  uint32_t max_waiting_jobs = 0;
  double replica_percent = 0;
  bool relays = false;  // Its relay grid is a square, however few the workers are.

  uint32_t artists = 1;
  uint32_t orders_per_artist = 1;
  uint32_t most_tiles = 1;
  uint32_t most_rows = 1;  // Of pixels in a frame.
  bool generates_harbor = false;
  bool has_janitor = false;
  bool has_wrangler = false;
  bool has_flood = false;  // The first artist submits many jobs at once, and all use one scene.
  bool has_hoarder = false;
  bool is_cramped = false;
  bool has_store = false;
  bool relights = false;
  bool has_pilots = false;
  bool has_sequences = false;
  bool has_light_caches = false;
  bool is_tight = false;    // Every artist uses the grove, which nearly fills the farm.
  bool has_rivals = false;  // The artists use two scenes, which do not fit in memory together.
  bool bakes = false;       // Every other artist has the farm bake a source.

  std::bitset<kFaultNames.size()> faults;
  Duration storm{};      // How long faults keep coming,
  Duration fault_gap{};  // and about how often.
  bool strikes_once = false;
};

// A seed, and what to change in the scenario that it draws.
struct Variation {
  Scenario scenario() const;
  std::string replay_command() const;

  uint64_t seed = 1;
  uint32_t workers = 0;  // Zero, or empty, leaves the seed's own.
  std::string faults;
  uint64_t memory = 0;
  // Each of these adds a workload, to reach code that a plain seed does not. They are off because
  // each changes the scenario that a seed stands for. Turn one on after a change to what it
  // exercises. The janitor is for collection: its first run failed 106 of 150 seeds
  // (journal/collecting-blobs.md).
  bool janitor = false;
  // For changes to jobs, and drains: it first failed 5 of 500 seeds
  // (journal/joining-and-draining.md).
  bool wrangler = false;
  // For bakes on the farm (journal/baking-on-the-farm.md).
  bool bakes = false;
  // For artists' shares. It found journal/bugs/flood-gets-too-much.md, and no rate was measured.
  bool flood = false;
  // For flow control: it showed a stall in 4 of 60 seeds (journal/flow-control.md).
  bool tight = false;
  // For full disks: all of 12 seeds catch one planted bug, and 5 another
  // (journal/shots-on-disk.md).
  bool hoarder = false;
  // For scenes' turns. It found journal/bugs/rival-scenes-waste-work.md, and no rate was measured.
  bool rivals = false;
  uint32_t copies = 2;
  // For kept hits and claimed pieces: each frame is also ordered under other lights
  // (journal/kept-hits.md).
  bool relights = false;
  // The farm has a store, and the seed also draws from its faults, mass loss and churn
  // (journal/a-durable-store.md).
  bool store = false;
  // For the ledger of room: deep queues on small, unequal and shared disks
  // (journal/one-ledger-of-room.md).
  bool cramped = false;
  // For a job's stages: every frame begins with a pilot, however small it is
  // (journal/job-stages.md).
  bool pilots = false;
  // For sequences: a lighter sends one, whose outputs are at times full or away
  // (journal/sequences.md).
  bool sequences = false;
  // For the training and the fold: every frame has a light cache
  // (journal/light-cache-on-the-farm.md).
  bool caches = false;
};

}  // namespace ferry::simulator
