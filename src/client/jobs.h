#pragma once

#include "base/error.h"
#include "client/image_assembler.h"

namespace ferry {

pb::FarmInfo look_up_farm(FarmClient& farm);
pb::JobInfo look_up_job(FarmClient& farm, uint32_t job);
// The job that renders this one's frame: itself, unless an upgrade has started it again.
pb::JobInfo look_up_latest(FarmClient& farm, uint32_t job);

// Returns the job once it has changed, or after half a second.
pb::JobInfo await_news(FarmClient& farm, const pb::JobInfo& job);

// Makes the change once, against the job as it is now. Throws RefusedForNow if another comes first.
pb::JobInfo change_job(FarmClient& farm, pb::JobChange change);

// Returns the job that a submit would supersede, or zero. It is the artist's latest job of the same
// shot, on the same scene or on another that was pushed under that one's name. A shot is known by
// its `shot_source` if it has one, and otherwise by its name.
uint32_t previous_try(const pb::FarmInfo& farm, const pb::SubmitRequest& request);
// Returns a sentence that says what a job that has just been accepted has superseded, if anything.
std::string fate_of_previous_try(FarmClient& farm, const pb::JobInfo& job);

// The job was started again as another, which must not be given the pixels that it had.
struct JobRestarted : Failure {
  using Failure::Failure;
};

// Throws Failure, with the reason, if it was cancelled or has failed. That may be JobRestarted.
void check_not_abandoned(const pb::JobInfo& job);
// Throws Failure if a later answer about a job is about another of the same number.
void check_is_the_same_job(const pb::JobInfo& job, const pb::JobInfo& later);
// Throws BadInput if it is a sequence.
void check_has_an_image(const pb::JobInfo& job);
// Returns the job. Throws Failure if its image cannot be had however long one waits.
const pb::JobInfo& fetchable(const pb::JobInfo& job);

struct FinishedJob {
  pb::JobInfo info;
  FarmClient::Clock::time_point first_seen_done;
};

enum class Awaited {
  kImage,  // It does not wait for a store that is in trouble.
  kEnd,
};

// Follows a job from `job`, an answer of `look_up_job`, until it is done, and returns the last
// answer. If there is an image assembler, each tile goes to it as soon as it is final, so that
// little is left to fetch at the end; on return it has every tile at the full count. `on_news` gets
// each answer; its reason also tells of tiles that cannot be had for now.
FinishedJob await_job(FarmClient& farm, pb::JobInfo job, ImageAssembler* assembler,
                      const std::function<void(const pb::JobInfo&)>& on_news,
                      Awaited awaited = Awaited::kImage);

}  // namespace ferry
