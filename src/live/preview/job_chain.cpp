#include "live/preview/job_chain.h"

#include "client/uploads.h"
#include "shading/shot_json.h"

namespace ferry {

std::optional<pb::JobInfo> JobChain::submit(const LoadedShot& shot,
                                            const std::function<bool()>& is_wanted) {
  pb::SubmitRequest request = order_;
  request.set_request_key(draw_request_key());
  request.set_shot(shot_to_json(shot.shot));
  request.set_transient(true);
  const std::lock_guard lock(mutex_);
  if (is_closed_ || !is_wanted()) return std::nullopt;
  request.set_supersedes(last_);
  pb::JobInfo job = submit_job(farm_, std::move(request), *shot.files);
  last_ = job.job();
  return job;
}

void JobChain::close() {
  is_closed_ = true;
  // A submit that is under way has a moment to learn its job's number.
  const std::unique_lock lock(mutex_, std::chrono::seconds(1));
  if (last_ == 0) return;
  pb::ApiRequest request;
  request.mutable_cancel()->set_job(last_);
  farm_.ask_once(request);
}

}  // namespace ferry
