// The parts of HeldScene that only a farm with a store has.

#include "coordinator/scenes/held_scene.h"

#include "coordinator/scenes/shares.h"

namespace ferry {

size_t HeldScene::review_store(const BlobDirectory& directory) {
  if (!is_readable_ || !context_.store.is_listed()) return 0;
  if (!known_blobs_) {
    const BlobId index = blob_id(record_.index());
    store_check_.judge_by_index(context_.store.has(index), !directory.holders(index).empty());
  }
  const size_t work =
      known_blobs_ ? store_check_.advance(known_blobs_->ids, context_, directory) : 0;
  const std::optional<size_t> lacking = store_check_.lacking();
  if (lacking && context_.farm.set_vouched_for(record_, *lacking == 0) && record_.was_held())
    save();
  if (record_.is_stored() && store_check_.lost() > 0) context_.store.look_again();
  return work;
}

bool HeldScene::is_stored() const {
  const std::optional<size_t> lacking = store_check_.lacking();
  return lacking ? *lacking == 0 : context_.farm.vouches_for(record_);
}

// While a new leader cannot list the store, an earlier one's word on the same store stands.
bool HeldScene::is_saved() const {
  if (!context_.store.exists()) return is_held() && is_fully_copied();
  if (!context_.store.is_listed()) return is_held() && is_stored() && context_.store.is_failing;
  return is_held() && store_check_.has_passed(context_.store);
}

void HeldScene::demand() {
  last_demand_ = context_.runtime.now();
  review_demand();
}

// A push is a demand too.
void HeldScene::review_demand() {
  const Instant now = context_.runtime.now();
  const bool is_being_pushed = record_.state() != pb::SceneRecord::HELD;
  const bool is_in_demand =
      context_.store.exists() && (is_being_pushed || now - last_demand_ < kReportingTime);
  if (is_in_demand != is_in_demand_ && !is_whole()) revision_ = context_.plan.stamp_urgent();
  is_in_demand_ = is_in_demand;
}

// A push leaves two whole copies, so that its frames need no store even after a worker is lost. A
// texture that the store lacks, or may have damaged, is always fetched whole, and so checked.
void HeldScene::review_textures() {
  if (!record_.is_stored()) return;
  if (record_.state() == pb::SceneRecord::HELD && (is_fully_copied() || !is_whole()))
    spare_textures();
  const std::vector<BlobId>& lacking = store_check_.few_lacking();
  const bool on_demand = spares_textures_ && lacking.size() == store_check_.lacking().value_or(0);
  if (on_demand && !sizes_without_textures_.empty())
    copies_.set_sizes(std::exchange(sizes_without_textures_, {}));
  if (on_demand == pages_on_demand_ && lacking == whole_textures_) return;
  pages_on_demand_ = on_demand;
  whole_textures_ = lacking;
  revision_ = context_.plan.stamp_urgent();
}

Duration HeldScene::time_since_whole() const {
  return is_whole() || awaits_reports() ? Duration{} : context_.runtime.now() - last_whole_;
}

void HeldScene::shelve() {
  record_.set_is_shelved(true);
  copies_.move_to(Placement(record_.regions()));
  for (size_t worker = 0; worker < membership_.size(); ++worker)
    forget_worker(static_cast<WorkerNumber>(worker));
  survey();
  server_log_ = {};  // The workers forget their tables with the scene.
  save();
}

void HeldScene::deal(const Placement& placement) {
  revision_ = context_.plan.stamp_urgent();
  if (is_shelved()) {
    first_revision_ = servers_revision_ = revision_;
    for (const WorkerNumber worker : membership_.up()) copies_.hear(worker, {});
  }
  record_.set_is_shelved(false);
  holdup_.clear();
  sharers_ = hash_of_sharers(membership_);
  copies_.move_to(placement);
  survey();
  note_use();
  save();
}

size_t HeldScene::count_first_holders() const {
  std::vector<bool> is_first(size_t{kNoWorker} + 1);
  for (uint32_t region = 0; region < record_.regions(); ++region)
    is_first[min(copies_.servers()[region], copies_.fetcher_of(region))] = true;
  return std::ranges::count_if(membership_.writable(),
                               [&](WorkerNumber one) { return is_first[one]; });
}

std::string HeldScene::describe_wait() const {
  if (!can_be_fetched() || awaits_reports()) return "waiting for the workers to report";
  if (membership_.writable().empty()) return membership_.describe_lack_of_writers();
  std::string why = context_.store.trouble;
  if (!why.empty()) {
    why = ", which is in trouble: " + why;
  } else if (is_shelved() && !holdup_.empty()) {
    why = ", but " + holdup_;
  }
  return fmt::format("waiting for {} of the {} regions of scene {} to come from the store{}",
                     lost_regions().size(), record_.regions(), record_.name(), why);
}

}  // namespace ferry
