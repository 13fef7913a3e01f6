#pragma once

#include "coordinator/board/job_board.h"

namespace ferry {

// All that the farm's records needed of the store at one moment: the blobs of scenes, the shots of
// jobs and their images, and the jobs' own images. It compares that with the catalog, a part at a
// time, and asks for whatever is lacking that a worker has.
class StoreNeeds {
 public:
  StoreNeeds(LeaderContext& context, const BlobDirectory& directory, SceneLibrary& library,
             JobBoard& board);

  // Call it once a tick. Returns true once the store has been found to have everything.
  bool advance();
  // What the comparison is stopped by, for people, or an empty string.
  const std::string& lack() const { return lack_; }
  Instant last_headway() const { return std::max(last_headway_, context_.store.last_page); }
  // Packs the ids of all of it, each once.
  void make_pin(const std::function<void(Bytes)>& done) const;

 private:
  using Blobs = std::shared_ptr<const BlobHolds::SceneBlobs>;

  // Blobs of every worth are pinned, even if the store lacks them.
  enum class Worth {
    kVital,
    kSpare,     // It serves only to trace a job again, so one that is lost for good stops nothing.
    kOptional,  // Its push has not ended, or it is a shot that etcd or its client has.
  };
  // A scene's or a job's.
  struct Need {
    std::string scene;  // Its name, or that of the job's.
    uint32_t job = 0;
    Blobs blobs;
    Worth worth = Worth::kVital;              // Of the blobs.
    std::optional<pb::BlobRef> unread_index;  // It names more blobs.
    std::optional<JobId> image;
    uint32_t tiles = 0;  // Zero if the image need not be whole.
  };

  void add(const HeldScene& scene, JobBoard& board);
  void add(const Job& job, JobBoard& board);
  Need& add_shot(const pb::JobRecord& record, Worth worth, JobBoard& board);
  bool lacks(const Need& need, const BlobId& id) const;
  static std::string describe_lack_of_blobs(const Need& need);
  void read_index(Need& need);

  LeaderContext& context_;
  const BlobDirectory& directory_;
  SceneLibrary& library_;
  std::vector<Need> needs_;
  size_t needs_met_ = 0;
  size_t blobs_met_ = 0;  // Of the next need.
  uint64_t losses_ = 0;   // The catalog's, when the comparison began.
  std::string lack_;
  Instant next_reading_;
  Instant last_headway_ = context_.runtime.now();
  Lifetime lifetime_;
};

}  // namespace ferry
