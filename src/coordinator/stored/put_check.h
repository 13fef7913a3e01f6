#pragma once

#include "coordinator/common/context.h"
#include "coordinator/membership/membership.h"

namespace ferry {

// A copy of a store has the marker too, and a location names neither a mount nor a server. So a
// worker's word that it has put something counts only once the leader has found one of that
// process's objects for itself. A worker whose object is not there is taken to lack the store, and
// is tried again ever less often.
//
// A mount can change under a process that is believed. So belief in its blobs holds only for the
// volume on which one was found, and an image is listed before its job is done (StoredImage).
class PutCheck {
 public:
  using Verdict = std::function<void(bool is_believed)>;

  PutCheck(LeaderContext& context, Membership& membership)
      : context_(context), membership_(membership) {}

  // The worker says that it has put this object, and for a blob on which volume. The verdict may
  // come before this returns. None comes if the key is already waiting for one.
  void check(WorkerNumber worker, const std::string& key, std::optional<uint64_t> volume,
             Verdict verdict);
  bool believes(WorkerNumber worker, uint64_t volume) const {
    return is_believed({"", worker, membership_[worker].record.session(), volume});
  }
  // Call it once a tick, before the store may be listed. Packs are looked for once they have all
  // the tiles that their image lacks, or after a while.
  void review(const std::function<size_t(JobId)>& tiles_lacking);

 private:
  struct Writer {
    uint32_t session = 0;
    bool is_believed = false;
    uint64_t volume = 0;
    std::optional<Instant> first_miss;
  };
  struct Put {
    std::string key;
    WorkerNumber worker = 0;
    uint32_t session = 0;
    std::optional<uint64_t> volume;

    friend auto operator<=>(const Put&, const Put&) = default;
  };
  struct HeldPacks {
    Instant since;
    size_t tiles = 0;
  };
  using Puts = std::map<Put, Verdict>;

  bool is_believed(const Put& put) const;
  std::string prefix_for(const std::string& key) const;
  void list(const std::string& prefix);
  void conclude(const Puts& puts, const std::vector<ObjectStore::Entry>& listed);
  void note(const Put& put, bool is_there);

  LeaderContext& context_;
  Membership& membership_;
  std::map<WorkerNumber, Writer> writers_;
  // By the prefixes that are being listed: the puts that wait for the next listing.
  std::map<std::string, Puts> waiting_;
  std::map<JobId, HeldPacks> held_;  // The images whose listings have yet to begin.
  Lifetime lifetime_;
};

}  // namespace ferry
