// The parts of Job that only a farm with a store has.

#include "coordinator/jobs/job.h"

namespace ferry {

// A transient job's image is looked at once, and a cancelled job has no finished image.
bool Job::is_for_the_store() const {
  return context_.store.exists() && !record_.transient() &&
         (!has_ended() || record_.ending() == pb::JobRecord::DONE);
}

bool Job::is_stored() const {
  if (image_) return image_->is_whole();
  return record_.is_stored() && context_.store.has_image(id_, record_.tiles())
                                    .value_or(context_.farm.vouches_for(record_));
}

bool Job::store_may_have_more() const {
  if (!is_for_the_store()) return false;
  const bool is_listed =
      image_ ? image_->is_listed() : context_.store.has_image(id_, record_.tiles()).has_value();
  return !is_listed || context_.store.has_hope_for(id_);
}

// A store that has been moved probably has the image, so none of it is put or traced again yet.
bool Job::awaits_its_listing() const {
  return image_ && record_.ending() == pb::JobRecord::DONE && !image_->is_listed() &&
         !image_->is_whole() && !context_.store.is_failing;
}

size_t Job::count_unstored_tiles() const { return image_ ? image_->count_lacking() : 0; }

void Job::add_pack(const std::string& key) {
  if (image_) image_->add(key);
}

void Job::doubt_pack(const std::string& key) {
  if (!image_ || !key.starts_with(context_.store.keys().image(id_))) return;
  image_->doubt(key);
  next_mending_ = {};
}

bool Job::awaits_the_store() const {
  return image_ && !has_ended() && has_all_samples(record_) && !lacks_final_states_;
}

bool Job::is_held_up_by_the_store() const {
  return awaits_the_store() && !context_.store.trouble.empty() &&
         context_.runtime.now() - last_recorded_ >= kReportingTime;
}

void Job::review_stored_image() {
  image_->review(has_ended());
  if (record_.least_samples() < record_.samples() || intended_counts_) return;
  const bool ends = is_stored() && !is_ending();
  if (claim_check_.passes(context_.claim, context_.runtime.now(), ends) != ends) return;
  if (ends) intend_ending(pb::JobRecord::DONE);
  if (context_.farm.set_vouched_for(intended_, is_stored()) || ends) save(std::nullopt);
}

void Job::evict() {
  FERRY_ASSERT(!is_open() && is_stored());
  reports_ = {};
  ++states_revision_;
  is_evicted_ = true;
  audited_at_ = counted_at_ = 0;
}

bool Job::returns_to_the_workers() {
  if (!is_evicted_ || (is_stored() && !needs_tracing())) return false;
  is_evicted_ = false;
  return true;
}

}  // namespace ferry
