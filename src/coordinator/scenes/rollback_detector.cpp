#include "coordinator/scenes/rollback_detector.h"

namespace ferry {

void RollbackDetector::hear(const pb::LibraryMark& mark) {
  const FarmState& farm = context_.farm;
  if (mark.scenes_version() <= (mark.farm() == farm.id() ? farm.scenes_version() : 0)) return;
  last_sign_ = context_.runtime.now();
  if (farm.has_forgotten_scenes()) return;
  context_.runtime.warn("the workers know of scenes that etcd does not; push those again");
  record(true);
}

void RollbackDetector::record(bool has_forgotten_scenes) {
  context_.farm.set_has_forgotten_scenes(has_forgotten_scenes);
  context_.election.write({{FarmState::kKey, context_.farm.serialized()}}, [] {});
}

void RollbackDetector::review() {
  const FarmState& farm = context_.farm;
  if (farm.has_forgotten_scenes() &&
      context_.runtime.now() - last_sign_ >= context_.options.keep_unused)
    record(false);
  if (is_confirming_ || (revision_ != 0 && mark_.scenes_version() == farm.scenes_version())) return;
  is_confirming_ = true;
  context_.election.confirm([this, version = farm.scenes_version()] {
    is_confirming_ = false;
    mark_.set_farm(context_.farm.id());
    mark_.set_scenes_version(version);
    revision_ = context_.plan.stamp();
  });
}

void RollbackDetector::add_to_plan(uint64_t since, pb::Plan& plan) const {
  if (revision_ > since) *plan.mutable_library_mark() = mark_;
}

}  // namespace ferry
