#pragma once

#include <mutex>

#include "base/bytes.h"
#include "client/farm_client.h"
#include "live/loaded_shot.h"

namespace ferry {

// Completes the order, with a new request key.
pb::SubmitRequest request_for(const LoadedShot& shot, pb::SubmitRequest order);

// Submits transient jobs, each of which supersedes the last. So however many it submits, the farm
// traces one and keeps one. It is safe to share between threads.
class JobChain {
 public:
  // `order` has what all the jobs share: their artist and name.
  JobChain(FarmClient& farm, pb::SubmitRequest order) : farm_(farm), order_(std::move(order)) {}

  // Returns once the job is acknowledged. `is_wanted` is asked when no other submit can come
  // between; if it says no, nothing is submitted.
  std::optional<pb::JobInfo> submit(const LoadedShot& shot, const std::function<bool()>& is_wanted);
  // Cancels the last job, and submits no more. It outlasts an election, but gives up on a farm that
  // stays silent, and then returns what the user must do.
  std::string close();

 private:
  FarmClient& farm_;
  const pb::SubmitRequest order_;
  std::timed_mutex mutex_;
  std::atomic<uint32_t> last_ = 0;
  std::atomic<bool> is_closed_ = false;
};

}  // namespace ferry
