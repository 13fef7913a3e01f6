#pragma once

#include <set>

#include "coordinator/election/election.h"

namespace ferry {

// Gives out the numbers by which people know jobs. They come in runs of up to a thousand, each of
// which one leader draws at random from those that etcd has no record of. So a farm never gives a
// number twice. A farm that was restored, or founded again, cannot know which numbers it gave
// since, and no counter or clock could tell it. It comes upon any one of those runs once in 900,000
// draws.
//
// The numbers therefore say nothing of the jobs' order. `place_of` does.
class JobNumbers {
 public:
  static constexpr const char* kPrefix = "numbers/";
  static constexpr uint32_t kFirst = 100'000'000;
  static constexpr uint32_t kRunLength = 1000;
  static constexpr uint32_t kRuns = 900'000;

  explicit JobNumbers(Runtime& runtime, const Election::Entries& entries = {});

  // Returns a new number, and adds its record to `writes`. Throws Failure if none is left.
  uint32_t take(Election::Writes& writes);
  // Adds the record of how many jobs were numbered by their places. It must be in etcd by the time
  // that the next place has risen.
  void record_the_early(Election::Writes& writes) const { record(1, writes); }
  // Notes the number of a job that the farm has, in case the record of its run was lost.
  void note(uint32_t number);
  bool was_given(uint32_t number) const;
  bool was_drawn_in_this_term(uint32_t number) const { return own_.contains(run_of(number)); }

 private:
  static uint32_t run_of(uint32_t number) {
    return number < kFirst ? 1 : number - number % kRunLength;
  }
  uint32_t draw_run();
  void record(uint32_t run, Election::Writes& writes) const;

  Runtime& runtime_;
  std::map<uint32_t, uint32_t> given_;  // How many numbers of each run, by its first.
  std::set<uint32_t> own_;
  uint32_t current_ = 0;
  double clocks_apart_ = 0;  // The time of day less the steady clock, in seconds, at the last job.
};

}  // namespace ferry
