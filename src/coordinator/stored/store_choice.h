#pragma once

#include "coordinator/election/election.h"

// Decides whose `--store` counts. A leader moves the farm to the location that it was given, unless
// the farm has left that one, and this coordinator was never given the present one. It has then
// only been overlooked, unless all that were given the present one have been given its own since.
namespace ferry {

// Tells etcd which location this coordinator was given, and goes on trying until it has.
void announce_store(const CoordinatorOptions& options, Runtime& runtime, Metadata& metadata);

std::string choose_store(const CoordinatorOptions& options, const pb::FarmRecord& farm,
                         const Election::Entries& entries);

// A leader that was overlooked goes on reading the announcements, and ends its term once they show
// that the move has been undone, so that the next leader chooses again.
class OverlookedLeader {
 public:
  OverlookedLeader(std::string given, std::string present, Runtime& runtime, Metadata& metadata,
                   Election& election)
      : given_(std::move(given)),
        present_(std::move(present)),
        runtime_(runtime),
        metadata_(metadata),
        election_(election) {
    read_soon();
  }

 private:
  void read_soon();

  const std::string given_;
  const std::string present_;
  Runtime& runtime_;
  Metadata& metadata_;
  Election& election_;
  Lifetime lifetime_;
};

// Forgets who was given the former location, and who was given the present one but no longer has
// it, once the move, which this callback writes, is made.
void leave_store(const std::string& former, const std::string& present,
                 const Election::Entries& entries, Election& election);

}  // namespace ferry
