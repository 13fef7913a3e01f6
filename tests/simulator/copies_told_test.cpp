// The farm gives the number of copies that an image really has.

#include "simulator/stored_farm.h"

namespace ferry::simulator {
namespace {

// Leaves no worker the room to copy a tile.
void fill_disks(Farm& farm) {
  for (Machine* machine : farm.remaining(Machine::Role::kWorker))
    machine->disk.set_capacity(machine->disk.used_bytes() + kDiskReserveOfJobs);
}

// The first worker that has tiles.
Machine& a_keeper(Farm& farm) {
  const std::vector<Machine*> workers = farm.remaining(Machine::Role::kWorker);
  return **std::ranges::find_if(
      workers, [](const Machine* machine) { return !machine->disk.list("tiles").empty(); });
}

class ImageOnFullDisks : public CalmFarm {
 protected:
  ImageOnFullDisks() {
    EXPECT_TRUE(finishes(order(), 60s));
    run_for(20s);
    fill_disks(farm_);
    run_for(5s);
  }

  // Unlike a question about the job, this leaves it closed.
  pb::JobInfo listed() { return ask_about_the_farm().jobs(0); }
  pb::JobInfo in_detail() {
    pb::ApiRequest request;
    request.mutable_job()->set_job(job_.job());
    return ask(request).job();
  }
  static void expect_copies(const pb::JobInfo& job, uint32_t copies) {
    EXPECT_EQ(job.copies(), copies);
    EXPECT_EQ(job.short_of_copies(), copies < 2);
    EXPECT_FALSE(job.counting_copies());
  }
};

TEST_F(ImageOnFullDisks, HasOneCopyFromTheLossOfAWorkerUntilItsRepair) {
  expect_copies(listed(), 2);
  farm_.crash(a_keeper(farm_), Farm::Crash::kKill);
  run_for(50s);  // The repair has been given up for now, and the job is closed again.
  expect_copies(listed(), 1);
  expect_copies(in_detail(), 1);

  for (Machine* machine : farm_.remaining(Machine::Role::kWorker))
    machine->disk.set_capacity(kGigabyte);
  run_for(2min);
  expect_copies(listed(), 2);
  expect_copies(in_detail(), 2);
}

TEST_F(ImageOnFullDisks, IsCountedAgainByANewLeader) {
  farm_.crash(a_keeper(farm_), Farm::Crash::kKill);
  restart_coordinators([] {});
  run_for(50s);
  expect_copies(listed(), 1);
}

TEST_F(StoredFarm, CountsTheStoreAsAllTheCopiesOfAnImage) {
  scale_to(1);
  const pb::JobInfo job = info(job_.job());
  EXPECT_EQ(job.copies(), 2);
  EXPECT_FALSE(job.short_of_copies());
}

TEST_F(StoredFarm, ANewLeaderDoesNotCountAStoreThatItHasYetToSee) {
  scale_to(1);
  bucket_.hangs = true;
  restart(farm_.leader());
  for (const Time end = timeline_.now() + 20s; timeline_.now() < end; run_for(100ms)) {
    const pb::JobInfo job = ask_about_the_farm().jobs(0);
    ASSERT_EQ(job.copies(), 0);
    ASSERT_TRUE(job.counting_copies() || job.short_of_copies());
  }
  EXPECT_TRUE(ask_about_the_farm().jobs(0).short_of_copies());
}

TEST_F(StoredFarm, NorDoesItCallAnImageShortOfCopiesWhileASlowStoreAnswers) {
  scale_to(1);
  bucket_.service_time = 300ms;
  restart(farm_.leader());
  for (const Time end = timeline_.now() + 20s; timeline_.now() < end; run_for(100ms))
    ASSERT_FALSE(ask_about_the_farm().jobs(0).short_of_copies());
  EXPECT_EQ(ask_about_the_farm().jobs(0).copies(), 2);
}

}  // namespace
}  // namespace ferry::simulator
