#include "worker/jobs/known_jobs.h"

#include <algorithm>

#include "protocol/stages.h"

namespace ferry {

void KnownJobs::add_planned(JobId job) {
  all_.insert(job);
  open_.insert(job);
}

KnownJobs::Changes KnownJobs::apply(const pb::JobList& list) {
  const auto early_stages = all_.lower_bound(JobId{kPilotBit} << 32);
  const auto is_listed_as_open = [&](JobId job) {
    return std::ranges::binary_search(list.open(), owner_of(job_number(job)));
  };
  if (list.is_whole()) unlisted_ = {all_.begin(), early_stages};
  for (const JobId job : list.added()) unlisted_.erase(job);
  unlisted_.insert(list.removed().begin(), list.removed().end());

  Changes changes;
  for (const JobId job : open_) {
    if (unlisted_.contains(job) || !is_listed_as_open(job)) changes.closed.push_back(job);
  }
  for (const JobId job : changes.closed) open_.erase(job);
  for (const JobId job : unlisted_) {
    const bool may_come_back = list.may_lack_jobs() && std::ranges::count(list.removed(), job) == 0;
    if (!may_come_back) changes.expired.push_back(job);
  }
  std::remove_copy_if(early_stages, all_.end(), std::back_inserter(changes.expired),
                      is_listed_as_open);
  for (const JobId job : changes.expired) {
    unlisted_.erase(job);
    all_.erase(job);
  }
  return changes;
}

}  // namespace ferry
