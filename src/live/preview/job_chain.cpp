#include "live/preview/job_chain.h"

#include "client/uploads.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

// A leader that is frozen is replaced in about five seconds.
constexpr std::chrono::seconds kClosingPatience{15};
constexpr std::chrono::seconds kClosingGrace{2};

}  // namespace

pb::SubmitRequest request_for(const LoadedShot& shot, pb::SubmitRequest order) {
  order.set_request_key(draw_request_key());
  order.set_scene(shot.scene->id);
  order.set_scene_name(shot.scene->name);
  order.set_source(shot.scene->source);
  order.set_shot(shot_to_json(shot.shot));
  return order;
}

std::optional<pb::JobInfo> JobChain::submit(const LoadedShot& shot,
                                            const std::function<bool()>& is_wanted) {
  pb::SubmitRequest request = request_for(shot, order_);
  request.set_transient(true);
  const std::lock_guard lock(mutex_);
  if (is_closed_ || !is_wanted()) return std::nullopt;
  request.set_supersedes(last_);
  pb::JobInfo job = submit_job(farm_, std::move(request), *shot.files);
  last_ = job.job();
  return job;
}

std::string JobChain::close() {
  is_closed_ = true;
  // A submit that is under way must first learn its job's number.
  const std::unique_lock lock(mutex_, kClosingPatience);
  if (!lock.owns_lock())
    return "The farm does not answer, so a job may go on. `ferry status` lists it, and `ferry "
           "cancel` ends it.";
  if (last_ == 0) return {};
  pb::ApiRequest request;
  request.mutable_cancel()->set_job(last_);
  try {
    FarmClient({.farm = farm_.options().farm, .patience = kClosingPatience, .grace = kClosingGrace})
        .call(request);
  } catch (const NotOnTheFarm&) {
    return {};  // It has expired.
  } catch (const Error& error) {
    return fmt::format("Job {0} may go on, since {1}. `ferry cancel {0}` ends it.", last_.load(),
                       error.what());
  }
  return {};
}

}  // namespace ferry
