#pragma once

#include <condition_variable>
#include <set>
#include <thread>

#include "client/bake/summary_cache.h"

namespace ferry {

// This process's index among the readers, from zero, and their number.
struct ReaderPlace {
  static constexpr uint32_t kMostReaders = 256;

  uint32_t index = 0;
  // Several readers share the reading of a source: 16 pushed 100 GB at 804 MB/s, and one pushed 6.7
  // GB at 166 MB/s, in one run each. There is one by default because the user must start each,
  // where it can see the files. Give --reader if a source is large and has many files. See
  // journal/many-readers.md.
  uint32_t count = 1;
};

// The readers of one push. They never talk to each other: each writes a heartbeat into the farm's
// summary cache, with all that it has done, and reads those of the others. The cache keeps the
// heartbeats of earlier pushes too. So each reader draws a nonce, which the others echo, and it
// believes only a heartbeat that has that echo.
//
// A reader that has been silent for `kPatience` is absent, and another takes over its share. So
// readers may start at any time, or die and be run again. Any work may be done twice, which costs
// only time. The first reader that is not absent is the driver, which deals the tasks and pushes
// the scene. A reader that is alone writes no heartbeat.
class ReaderGroup final : public Readers {
 public:
  static constexpr std::chrono::seconds kPatience{15};

  // What the driver tells the others.
  struct Notice {
    uint64_t round = 0;  // The one that is under way.
    Bytes scene;         // A SceneInfo, once the scene is held.
  };
  using Warn = std::function<void(const std::string&)>;

  // Readers meet only if they have the same `purpose`.
  explicit ReaderGroup(FarmClient& farm, ReaderPlace place = {}, uint64_t purpose = 0,
                       Warn warn = {});

  uint32_t count() const override { return place_.count; }
  void meet(uint64_t source, uint64_t copy) override;
  uint64_t copy_of(uint32_t share) const override;
  void share_out(uint64_t step, const std::function<void(uint32_t share)>& work) override;
  std::vector<Bytes> look_up(std::span<const BlobId> keys) override {
    return cache_.look_up(keys, /*takes_published=*/true);
  }
  void store(std::span<const Entry> entries) override { cache_.store(entries); }

  // The methods above store entries that only this build of Ferry sees, because they depend on its
  // importers. This cache is shared by all builds.
  SummaryCache& cache_of_all_builds() { return cache_of_all_builds_; }

  // It is the same for all the readers, once they have met.
  uint64_t id() const { return id_; }
  bool drives() const;
  // Does this step for each share that is this reader's, unless someone has done it. Returns
  // whether it has now been done for all shares.
  bool do_own_shares(uint64_t step, const std::function<void(uint32_t share)>& work);
  // Waits until the other readers' heartbeats may have changed.
  void await_news();

  // Call it before asking the farm to take the scene. Only the readers that have been heard by then
  // will believe this one's notice of the scene, since its name may go to another before they
  // start.
  void begin_push();
  // Publishes the notice. The other readers can see it by the time that this returns.
  void post(Notice notice);
  // The driver's round, and the scene from whichever reader has pushed it.
  Notice notice() const;

 private:
  struct Heartbeat {
    uint64_t beat = 0;
    uint64_t copy = 0;
    Notice notice;
    std::set<uint64_t> done;  // Steps, and steps for one share.
  };
  struct Peer {
    uint64_t nonce = 0;  // The last that was heard, whether or not its heartbeat was believed.
    Heartbeat believed;
    FarmClient::Seconds silence{};  // It leaves out any time in which the farm did not answer.
  };

  bool is_absent(uint32_t reader) const { return peers_[reader].silence >= kPatience; }
  std::vector<uint32_t> present() const;
  std::vector<uint64_t> nonces() const;
  uint32_t reader_of(uint32_t share) const;
  bool is_done(uint64_t work) const;
  Heartbeat& own() { return peers_[place_.index].believed; }
  void keep_beating(const std::stop_token& stop);
  void exchange_heartbeats();
  void hear(uint32_t reader, const Bytes& heartbeat);

  const ReaderPlace place_;
  const std::chrono::milliseconds period_;
  const Warn warn_;
  uint64_t id_;
  SummaryCache cache_;
  SummaryCache cache_of_all_builds_;

  std::mutex exchange_mutex_;  // Keeps this reader's heartbeats in order.
  mutable std::mutex mutex_;
  std::condition_variable_any heard_;
  std::vector<Peer> peers_;  // This reader too.
  std::vector<uint64_t> nonces_at_push_;
  std::exception_ptr error_;  // Of the heartbeats' thread.
  std::jthread beating_;      // Last, so that it stops first.
};

}  // namespace ferry
