#include "coordinator/board/job_list.h"

#include <algorithm>

namespace ferry {
namespace {

constexpr size_t kChangesKept = 1024;

}  // namespace

void JobList::add(JobId job) {
  jobs_.insert(std::ranges::lower_bound(jobs_, job), job);
  note(job, true);
}

void JobList::remove(JobId job) {
  std::erase(jobs_, job);
  open_.erase(job_number(job));
  note(job, false);
}

void JobList::note(JobId job, bool is_added) {
  revision_ = context_.plan.stamp();
  changes_.push_back({revision_, job, is_added});
  if (changes_.size() <= kChangesKept) return;
  changes_known_since_ = changes_.front().revision;
  changes_.pop_front();
}

void JobList::set_open(uint32_t number, bool is_open) {
  if (is_open) {
    // Workers act only when a job closes, so an opening need not cause a new plan.
    open_.insert(number);
  } else {
    open_.erase(number);
    revision_ = context_.plan.stamp();
  }
}

// The coordinators may have been given the wrong etcd, and be given the right one again.
bool JobList::may_lack_jobs() const {
  return context_.may_lack_records || context_.farm.keeps_foreign_images();
}

void JobList::review() {
  if (may_have_lacked_jobs_ && !may_lack_jobs()) revision_ = context_.plan.stamp();
  may_have_lacked_jobs_ = may_lack_jobs();
}

void JobList::add_to_plan(uint64_t since, pb::Plan& plan) const {
  if (revision_ <= since) return;
  pb::JobList& list = *plan.mutable_job_list();
  list.set_may_lack_jobs(may_lack_jobs());
  list.mutable_open()->Add(open_.begin(), open_.end());
  if (since < changes_known_since_) {
    list.set_is_whole(true);
    list.mutable_added()->Add(jobs_.begin(), jobs_.end());
    return;
  }
  for (auto change = std::ranges::upper_bound(changes_, since, {}, &Change::revision);
       change != changes_.end(); ++change) {
    (change->is_added ? list.mutable_added() : list.mutable_removed())->Add(change->job);
  }
}

}  // namespace ferry
