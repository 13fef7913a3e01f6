#include "worker/jobs/known_jobs.h"

#include <gmock/gmock.h>

#include "protocol/stages.h"

namespace ferry {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

JobId job(uint64_t number, uint32_t hash = 0) { return number << 32 | hash; }

TEST(KnownJobs, KeepsAnUnlistedJobForAsLongAsEtcdMayHaveForgottenIt) {
  KnownJobs jobs;
  for (const JobId stored : {job(1), job(2), job(5), job(6, 99)}) jobs.add_stored(stored);
  pb::JobList list;
  list.set_is_whole(true);
  list.add_added(job(2));
  list.add_removed(job(1));
  list.set_may_lack_jobs(true);
  EXPECT_THAT(jobs.apply(list).expired, ElementsAre(job(1)));

  list.Clear();
  list.add_added(job(5));
  list.add_added(job(6));
  EXPECT_THAT(jobs.apply(list).expired, ElementsAre(job(6, 99)));
  EXPECT_THAT(jobs.all(), ElementsAre(job(2), job(5)));
}

TEST(KnownJobs, KeepsAPilotWhileItsJobIsOpen) {
  KnownJobs jobs;
  jobs.add_stored(job(pilot_number(1)));
  jobs.add_planned(job(pilot_number(2)));
  pb::JobList list;
  list.set_is_whole(true);
  for (const uint32_t number : {1, 2}) list.add_added(job(number));
  list.add_open(2);
  KnownJobs::Changes changes = jobs.apply(list);
  EXPECT_THAT(changes.closed, IsEmpty());
  EXPECT_THAT(changes.expired, ElementsAre(job(pilot_number(1))));

  changes = jobs.apply({});
  EXPECT_THAT(changes.closed, ElementsAre(job(pilot_number(2))));
  EXPECT_THAT(changes.expired, ElementsAre(job(pilot_number(2))));
}

TEST(KnownJobs, ClosesAJobThatIsNoLongerOpenAndKeepsItsStates) {
  KnownJobs jobs;
  jobs.add_planned(job(1));
  jobs.add_planned(job(2));
  pb::JobList list;
  list.add_open(2);
  const KnownJobs::Changes changes = jobs.apply(list);
  EXPECT_THAT(changes.closed, ElementsAre(job(1)));
  EXPECT_THAT(changes.expired, IsEmpty());
}

}  // namespace
}  // namespace ferry
