#pragma once

#include <condition_variable>
#include <thread>

#include "live/preview/job_chain.h"
#include "live/preview/picture.h"

namespace ferry {

// One state of the shot that is to be shown.
struct Edit {
  uint64_t number = 0;  // Later ones have higher numbers.
  LoadedShot whole;
  // If the artist has chosen a region, only that is refined.
  std::optional<PixelRect> region;
  bool needs_backdrop = false;  // The rest of the frame needs a coarse picture too.
  // The screen already shows this edit, in a picture of this many paths. Coarser ones are skipped.
  uint64_t paths_shown = 0;
  bool is_solo = false;         // If so, a dark picture says nothing about the shot.
  bool keeps_its_size = false;  // The last picture is not reduced, however large it is.
};

// Renders the newest edit on a farm, as a chain of jobs from coarse to fine.
//
// Edits never queue: one that is overtaken before its turn is dropped. A coarse job is seen through
// even if it is overtaken, or a long drag would show nothing. A finer one is superseded at once,
// and starts only when the edits have paused. Its pixels are fetched on a second thread, so that a
// coarse job never waits for them.
class Previewer {
 public:
  struct News {
    uint32_t job = 0;
    double progress = 0;   // Of the last level.
    bool is_over = false;  // No better picture will come of this edit.
    std::string trouble;   // Why the job waits or has failed, or why its picture is black.
  };

  // These are called from both threads, and may tell of an edit that is no longer the newest.
  struct Listener {
    std::function<void(const Edit&, Picture, bool is_region)> on_picture;
    std::function<void(const Edit&, const News&)> on_news;
  };

  Previewer(FarmClient& farm, pb::SubmitRequest order, Listener listener);
  ~Previewer();

  void render(Edit edit);
  // Cancels its job, for good. Returns what JobChain::close does.
  std::string close();

 private:
  using Clock = std::chrono::steady_clock;
  using EditPointer = std::shared_ptr<const Edit>;

  struct Level {
    LoadedShot shot;
    bool is_region = false;
    bool is_last = false;
    Clock::time_point protected_until;  // A newer edit does not end it before this.
  };

  void run_coarse_jobs();
  void run_finer_jobs();
  // Waits for the slot to be filled, and empties it. Null once the previewer is closed.
  EditPointer take(EditPointer& slot);
  // These two return false if the edit was overtaken first, or has failed.
  bool rest(const Edit& edit, Clock::duration time);
  bool render_level(const Edit& edit, const Level& level);
  void follow_job(const Edit& edit, const Level& level, const pb::JobInfo& job);
  bool is_overtaken(const Edit& edit) const { return edit.number != newest_; }

  FarmClient& farm_;
  JobChain chain_;
  const Listener listener_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::atomic<uint64_t> newest_ = 0;  // The number of an edit. Zero once it is closed.
  bool is_closed_ = false;
  EditPointer to_start_;
  EditPointer to_refine_;
  std::jthread coarse_thread_{[this] { run_coarse_jobs(); }};
  std::jthread finer_thread_{[this] { run_finer_jobs(); }};
};

}  // namespace ferry
