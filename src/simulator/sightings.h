#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace ferry::simulator {

// Rare turns of events. Seeds that pass mean little unless some of them come this way.
enum class Sighting {
  kFrame,
  kPauseByRequest,
  kConflict,
  kSuccession,
  kRivalry,
  kDrain,
  kRetirement,
  kMove,
  kPreview,
  kProof,
  kCancel,
  kRefusal,
  kRepeatedSubmit,
  kTakeover,
  kHop,
  kReplica,
  kAssignedReplica,
  kFetchedPage,
  kPageReferral,
  kRetry,
  kDeadline,
  kReturn,
  kShedding,
  kSteal,
  kSpeculation,
  kShortOfMemory,
  kLostTile,
  kPause,
  kLongPause,
  kResumption,
  kShortOfCopies,
  kDamageFound,
  kCrashInWrite,
  kHungDisk,
  kThawedDisk,
  kSlowDisk,
  kBusyDisks,
  kQuarantine,
  kHarbor,
  kBakedTask,
  kFailedTask,
  kReceipt,
  kSceneGone,
  kCollection,
  kTurn,
  kNewIdentity,
};
inline constexpr auto kSightingNames =
    std::to_array<std::string_view>({"a whole frame",
                                     "a pause by request",
                                     "a change that came late",
                                     "a superseded job",
                                     "artists sharing the farm",
                                     "a drained worker",
                                     "a retired worker",
                                     "regions for a newcomer",
                                     "a preview",
                                     "a proof",
                                     "a cancelled job",
                                     "a refused submit",
                                     "a repeated submit",
                                     "a new leader",
                                     "a forwarded ray",
                                     "a replica from a peer",
                                     "an assigned replica taking rays",
                                     "a page from a peer",
                                     "a referral for a page",
                                     "a retried attempt",
                                     "an attempt's deadline",
                                     "rays returned to their home",
                                     "shedding",
                                     "a stolen piece",
                                     "speculation",
                                     "a worker short of memory",
                                     "a lost tile",
                                     "a paused job",
                                     "a pause held to the rule",
                                     "a resumed job",
                                     "a region short of copies",
                                     "damage found on a disk",
                                     "a crash in a write",
                                     "a hung disk",
                                     "a worker back from a hang",
                                     "a slow disk kept in use",
                                     "busy disks kept in use",
                                     "a worker sitting out",
                                     "a generated harbor",
                                     "a baked task",
                                     "a failed task",
                                     "a receipt",
                                     "a scene leaving",
                                     "blobs being collected",
                                     "a scene waiting its turn",
                                     "a worker starting afresh"});

struct Sightings {
  void note(Sighting sighting, bool seen = true) { counts[static_cast<size_t>(sighting)] += seen; }
  uint64_t operator[](Sighting sighting) const { return counts[static_cast<size_t>(sighting)]; }

  std::array<uint64_t, kSightingNames.size()> counts{};
};

}  // namespace ferry::simulator
