#include "coordinator/scenes/rollback_detector.h"

#include "coordinator/stored/restorer.h"

namespace ferry {
namespace {

constexpr uint32_t kMaxForgottenJobs = 1 << 20;

}  // namespace

RollbackDetector::RollbackDetector(LeaderContext& context, const Election::Entries& entries)
    : context_(context) {
  if (const auto entry = entries.find(Restorer::kFoundedAsKey); entry != entries.end())
    founded_as_ = number_in<uint64_t>(entry->second);
}

void RollbackDetector::hear(const pb::Heartbeat& heartbeat) {
  FarmState& farm = context_.farm;
  const pb::LibraryMark& mark = heartbeat.library_mark();
  if (founded_as_ != 0 && mark.farm() == founded_as_) return;
  const bool is_ours = mark.farm() == context_.lineage();
  const uint32_t marked_job = is_ours ? mark.next_job() : 0;
  // Even a farm that had no scene may have been keeping those of another.
  const bool is_a_sign = is_ours ? mark.scenes_version() > farm.scenes_version() ||
                                       marked_job > farm.next_job() ||
                                       !context_.history.has(mark.serial())
                                 : mark.farm() != 0 || mark.scenes_version() > 0;
  if (is_a_sign) {
    last_sign_ = context_.runtime.now();
    if (!farm.has_forgotten_scenes())
      context_.runtime.warn("the workers know of scenes or jobs that etcd does not");
    const bool is_later = context_.clock.read() > farm.last_sign();
    if (is_later) farm.set_last_sign(context_.clock.read(kRepairDelay));
    if (is_later || !farm.has_forgotten_scenes() ||
        !(is_ours ? farm.lacks_keepers() : farm.keeps_foreign_images())) {
      farm.set_has_forgotten_scenes(true);
      if (is_ours) {
        farm.set_has_gone_back(true);
        farm.set_lacks_keepers(true);
        context_.may_lack_records = true;
      } else {
        farm.set_keeps_foreign_images(true);
      }
      save();
    }
  }
  // New jobs come after those that may yet be taken back.
  if (marked_job > farm.next_job() && marked_job - farm.next_job() < kMaxForgottenJobs) {
    context_.runtime.warn("worker {} knows of {} job(s) that etcd does not",
                          LogField("worker", heartbeat.worker().name()),
                          marked_job - farm.next_job());
    farm.raise_next_job(marked_job);
    save();
  }
}

void RollbackDetector::save() { context_.save_farm(); }

void RollbackDetector::review() {
  FarmState& farm = context_.farm;
  const Instant now = context_.runtime.now();
  if (farm.has_forgotten_scenes() && now - last_sign_ >= context_.options.keep_unused) {
    farm.set_has_forgotten_scenes(false);
    farm.set_has_gone_back(false);
    farm.set_keeps_foreign_images(false);
    save();
  }
  pb::LibraryMark mark;
  mark.set_farm(context_.lineage());
  mark.set_scenes_version(farm.scenes_version());
  mark.set_next_job(farm.next_job());
  mark.set_serial(context_.history.last_serial());
  const bool is_behind = mark_.next_job() != mark.next_job() || mark_.serial() != mark.serial();
  const bool is_due = revision_ == 0 || mark_.scenes_version() != mark.scenes_version() ||
                      (is_behind && now - last_marked_ >= kCostlyPeriod);
  if (is_confirming_ || !is_due) return;
  is_confirming_ = true;
  last_marked_ = now;
  context_.election.confirm([this, mark] {
    is_confirming_ = false;
    mark_ = mark;
    revision_ = context_.plan.stamp();
  });
}

void RollbackDetector::add_to_plan(uint64_t since, pb::Plan& plan) const {
  if (revision_ > since) *plan.mutable_library_mark() = mark_;
}

}  // namespace ferry
