#include "coordinator/common/job_numbers.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/error.h"
#include "base/hash.h"
#include "coordinator/common/farm_state.h"
#include "protocol/stages.h"

namespace ferry {

static_assert(JobNumbers::kFirst + JobNumbers::kRuns * JobNumbers::kRunLength < kPilotBit);

JobNumbers::JobNumbers(Runtime& runtime, const Election::Entries& entries) : runtime_(runtime) {
  for (auto entry = entries.lower_bound(kPrefix);
       entry != entries.end() && entry->first.starts_with(kPrefix); ++entry) {
    const std::string_view run = std::string_view(entry->first).substr(strlen(kPrefix));
    given_[number_in<uint32_t>(run)] = number_in<uint32_t>(entry->second);
  }
  // The jobs from before the first draw were numbered by their places.
  pb::FarmRecord farm;
  if (entries.contains(FarmState::kKey)) farm.ParseFromString(entries.at(FarmState::kKey));
  given_.try_emplace(1, std::max(farm.next_job(), 1U) - 1);
}

// A process that comes back from a snapshot of its machine may have given the rest of its run, and
// draws the same random numbers again. Only the time of day tells it apart.
uint32_t JobNumbers::take(Election::Writes& writes) {
  const double apart = runtime_.unix_seconds() - seconds(runtime_.now().time_since_epoch());
  const bool has_leapt = std::abs(apart - clocks_apart_) > seconds(kLeastSilence);
  clocks_apart_ = apart;
  if (current_ == 0) record_the_early(writes);
  if (current_ == 0 || has_leapt || given_.at(current_) == kRunLength) current_ = draw_run();
  const uint32_t number = current_ + given_[current_]++;
  record(current_, writes);
  return number;
}

uint32_t JobNumbers::draw_run() {
  if (given_.size() > kRuns) throw Failure("the farm has no job numbers left; found a new one");
  for (;;) {
    const uint64_t lot = hash_of(runtime_.random(), std::bit_cast<uint64_t>(clocks_apart_));
    const uint32_t run = kFirst + static_cast<uint32_t>(lot % kRuns) * kRunLength;
    if (given_.contains(run)) continue;
    own_.insert(run);
    return run;
  }
}

void JobNumbers::record(uint32_t run, Election::Writes& writes) const {
  writes[kPrefix + std::to_string(run)] = std::to_string(given_.at(run));
}

void JobNumbers::note(uint32_t number) {
  uint32_t& given = given_[run_of(number)];
  given = std::max(given, number + 1 - run_of(number));
}

bool JobNumbers::was_given(uint32_t number) const {
  const auto run = given_.find(run_of(number));
  return run != given_.end() && number >= run->first && number - run->first < run->second;
}

}  // namespace ferry
