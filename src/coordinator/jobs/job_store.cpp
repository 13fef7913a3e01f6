// The parts of Job that only a farm with a store has.

#include "coordinator/jobs/job.h"

namespace ferry {

// A transient job's image is looked at once, and a cancelled job has no finished image.
bool Job::is_for_the_store() const {
  return context_.store.exists() && !record_.transient() &&
         (!has_ended() || record_.ending() == pb::JobRecord::DONE);
}

bool Job::is_stored() const {
  return image_ ? image_->is_whole() : record_.is_stored() && context_.store.may_have_image(id_);
}

void Job::doubt_pack(const std::string& key) {
  if (!image_ || !key.starts_with(context_.store.keys().image(id_))) return;
  image_->doubt(key);
  next_mending_ = {};
}

bool Job::awaits_the_store() const {
  return image_ && !has_ended() && record_.least_samples() == record_.samples() &&
         !lacks_final_states_;
}

bool Job::is_held_up_by_the_store() const {
  return awaits_the_store() && !context_.store.trouble.empty() &&
         context_.runtime.now() - last_recorded_ >= kReportingTime;
}

void Job::review_stored_image() {
  if (record_.least_samples() < record_.samples() || intended_counts_) return;
  const bool ends = is_stored() && !is_ending();
  if (claim_check_.passes(context_.claim, context_.runtime.now(), ends) != ends) return;
  if (intended_.is_stored() == is_stored() && (is_ending() || !is_stored())) return;
  intended_.set_is_stored(is_stored());
  if (is_stored() && !is_ending()) intend_ending(pb::JobRecord::DONE);
  save(std::nullopt);
}

void Job::evict() {
  FERRY_ASSERT(!is_open() && is_stored());
  reports_ = {};
  is_evicted_ = true;
  audited_at_ = 0;
}

}  // namespace ferry
