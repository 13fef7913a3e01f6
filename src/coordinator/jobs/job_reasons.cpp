// What is said of a job: its state, and why it waits or cannot be delivered.

#include "coordinator/jobs/job.h"
#include "protocol/stages.h"
#include "render/image/allowed_attribute.h"
#include "render/proof.h"
#include "shading/shot/shot_json.h"

namespace ferry {

// Workers that have a lost blob in memory go on with it, unless another cannot.
bool Job::lacks_a_blob() const {
  const auto is_up = std::bind_front(&Membership::is_up, &membership_);
  return !loss_.why.empty() && (!is_tracing() || std::ranges::any_of(stuck_, is_up));
}

bool Job::is_paused() const {
  if (awaits_the_store()) return record().paused();
  return !has_ended() && (record().paused() || !is_of_this_version() || host().is_missing_blobs() ||
                          lacks_a_blob() || (host().is_whole() && membership_.writable().empty()));
}

bool Job::awaits_a_client() const {
  return (host().is_readable() && host().is_missing_blobs()) || lacks_a_blob();
}

bool Job::is_of_this_version() const {
  return record().kernel() == context_.farm.kernel() && is_readable();
}

// Only its index shows whether a scene can be read.
bool Job::needs_restart() const {
  if (is_ending() || record().kernel() == context_.farm.kernel() || !is_readable()) return false;
  const bool may_have_its_image =
      has_all_samples(record()) && !image_.has_lost_tiles_for_good(kRecoveryTime);
  return !may_have_its_image && scene().knows_its_blobs() && scene().is_readable();
}

bool Job::is_held_up_by_the_store() const {
  return awaits_the_store() && !context_.store.trouble.empty() &&
         context_.runtime.now() - last_recorded_ >= kReportingTime;
}

std::string Job::why_unfetchable() const {
  const bool can_trace_again = is_of_this_version() && !(has_ended() && loss_.is_final);
  if (!unreadable_.empty() || can_trace_again) return unreadable_;
  if (!image_.has_lost_tiles_for_good(membership_.longest_wait())) return {};
  if (is_of_this_version()) return "it has lost tiles, and cannot trace them again: " + loss_.why;
  return "it has lost tiles that only the version of Ferry that rendered it could trace again; "
         "submit it again";
}

std::string Job::obstacle() const {
  if (!unreadable_.empty()) return unreadable_;
  if (!is_of_this_version()) {
    if (!has_ended()) {
      return "it was begun by another version of Ferry, and no image may mix two; " +
             (host().is_readable()
                  ? "it starts again as a new job once a worker of this version has its scene"
                  : host().describe_loss() + ", and submit the job again");
    }
    return "it has lost tiles that only the version of Ferry that rendered it could trace again; "
           "it waits for the workers that are down, until they are back or forgotten";
  }
  if (record().paused() && !has_ended()) {
    if (host().is_readable() && host().is_missing_blobs()) {
      return fmt::format("{}, but only after `ferry resume {}`, since it was paused by request",
                         host().describe_loss(), record().number());
    }
    return fmt::format("it was paused by request; `ferry resume {}` lets it go on",
                       record().number());
  }
  if (host().is_missing_blobs() && lacks_a_blob())
    return fmt::format("{}. Besides, {}", host().describe_loss(), loss_.why);
  if (!host().is_whole())
    return host().is_missing_blobs() ? host().describe_loss() : host().describe_wait();
  if (membership_.writable().empty()) return membership_.describe_lack_of_writers();
  if (lacks_a_blob()) return loss_.why;
  if (stalls_.is_resting()) return stalls_.reason();
  return {};
}

std::string Job::describe_restart(uint32_t successor) {
  return fmt::format(
      "started again as job {}, since another version of Ferry began it, and no image may mix two",
      successor);
}

std::string Job::reason() const {
  if (record().restarted_as() != 0) return describe_restart(record().restarted_as());
  if (record().ending() == pb::JobRecord::FAILED) return record().failure();
  if (record().superseded_by() != 0)
    return fmt::format("superseded by job {}", record().superseded_by());
  if (is_paused()) return obstacle();
  if (!is_open() && is_done() && image_.has_lost_tiles()) {
    const std::string why = loss_.why.empty() ? obstacle() : loss_.why;
    return "some tiles have lost both their copies, and must be traced again" +
           (why.empty() ? "" : ": " + why);
  }
  if (awaits_the_store()) {
    const std::string& trouble = context_.store.trouble;
    return "it has all its samples, and waits for the store to take them" +
           (trouble.empty() ? "" : ": " + trouble);
  }
  if (!needs_tracing()) return "";
  if (!is_tracing() || !waiting_for_.empty()) return waiting_for_;
  const std::string& trouble = context_.store.trouble;
  if (context_.store.is_failing || (!trouble.empty() && stalls_.is_stalled()))
    return "it may be waiting for texture pages from the store, which is in trouble: " + trouble;
  if (is_training() && training_->is_folding() && stalls_.is_stalled() && !stalls_.has_trouble())
    return "its training is traced, and the workers are still adding that up into its light cache";
  const std::string stall = stalls_.reason();
  const std::string shortage = host().shortage();
  return stall + (stall.empty() || shortage.empty() ? "" : "; ") + shortage;
}

pb::JobInfo Job::info(bool in_detail) const {
  pb::JobInfo info;
  info.set_job(record().number());
  info.set_unfetchable(why_unfetchable());
  const bool is_spoilt = is_done() && !info.unfetchable().empty();
  info.set_reason(is_spoilt ? info.unfetchable() : reason());
  info.set_stalled(needs_tracing() && !is_paused() &&
                   (stalls_.is_in_trouble() || room_.is_too_large));
  info.set_progress(record().progress());
  info.set_bad_input(record().bad_input());
  switch (record().ending()) {
    case pb::JobRecord::DONE: info.set_state(pb::JobInfo::DONE); break;
    case pb::JobRecord::CANCELLED: info.set_state(pb::JobInfo::CANCELLED); break;
    case pb::JobRecord::FAILED: info.set_state(pb::JobInfo::FAILED); break;
    default:
      info.set_state(is_paused() ? pb::JobInfo::PAUSED
                     : is_tracing() || awaits_the_store() ||
                             (!host().is_whole() && film().is_started())
                         ? pb::JobInfo::RUNNING
                         : pb::JobInfo::QUEUED);
  }
  info.set_stored(record().is_stored() && image_.is_stored());
  info.set_awaits_store(is_held_up_by_the_store());
  image_.describe_copies(info);
  info.set_artist(record().artist());
  info.set_priority(record().priority());
  info.set_scene(record().scene());
  info.set_scene_name(record().scene_name().empty() ? scene().record().name()
                                                    : record().scene_name());
  info.set_submitted_as(record().scene_name());
  info.set_source(record().source());
  const std::string allowed = allowed_in(scene().record().allowed(), record().lacks_motion());
  if (!allowed.empty()) info.set_allowed(allowed);
  info.set_samples(record().samples());
  info.set_least_samples(record().least_samples());
  info.set_paths(record().pixels() * record().samples());
  info.set_inherited_paths(record().pixels() * record().inherited_samples());
  info.set_submitted_at(record().submitted_at());
  info.set_piloted_at(intended().piloted_at());
  if (pilot_ && pilot_->is_whole()) info.set_pilot(pilot_number(record().number()));
  info.set_trained_at(intended().trained_at());
  if (training_ && training_->is_needed() && needs_tracing())
    info.set_training(training_->progress());
  info.set_previewed_at(record().previewed_at());
  info.set_nearly_done_at(record().nearly_done_at());
  info.set_ended_at(record().ended_at());
  if (estimate_ && !has_ended()) {
    info.set_starts_in_s(is_tracing() ? 0 : estimate_->start);
    info.set_ends_in_s(estimate_->end);
  }
  info.set_shot_name(record().shot_name());
  info.set_shot_source(record().shot_source());
  info.set_version(record().version());
  info.set_paused_by_request(record().paused() && !has_ended());
  info.set_superseded_by(record().superseded_by());
  info.set_previous_try(record().supersedes());
  info.set_next_try(next_try_);
  info.set_of_sequence(record().sequence());
  info.set_restarted_as(record().restarted_as());
  if (!record().restarts().empty()) info.set_restarts(*record().restarts().rbegin());
  if (!in_detail) return info;

  info.set_bare_shot(record().bare_shot());
  *info.mutable_index() = scene().record().index();
  *info.mutable_shot() = record().shot();
  *info.mutable_images() = record().images();
  if (intended().has_light_cache()) *info.mutable_light_cache() = intended().light_cache();
  info.set_kernel(record().kernel());
  for (const std::string& layer : layers_of(shot())) info.add_layers(layer);
  info.mutable_counts()->Add(film().recorded().begin(), film().recorded().end());
  for (const uint32_t tile : film().lost_tiles()) info.add_lost_tiles(tile);
  if (info.reason().empty() && !info.lost_tiles().empty() &&
      record().ending() != pb::JobRecord::CANCELLED) {
    info.set_reason(fmt::format("{} tiles have lost both their copies{}", info.lost_tiles_size(),
                                needs_tracing() ? ", and are being traced again" : ""));
  }
  if (needs_tracing() && host().is_missing_blobs() && host().is_readable())
    info.mutable_lost_regions()->Add(host().lost_regions().begin(), host().lost_regions().end());
  accounts_.add_counters(info);
  return info;
}

const Stage& Job::stage_to_fetch(uint32_t number) const {
  if (!is_a_pilot(number)) return *frame_;
  if (pilot_ && pilot_->is_whole()) return pilot_->stage();
  throw RefusedForNow("job {} has no pilot picture now", record().number());
}

pb::JobInfo Job::pilot_info() const {
  const Stage& pilot = stage_to_fetch(pilot_number(record().number()));
  const pb::JobInfo frame = info(false);
  pb::JobInfo info;
  info.set_job(frame.pilot());
  info.set_state(pb::JobInfo::DONE);
  info.set_reason(fmt::format("it is the pilot picture of job {}", frame.job()));
  info.set_progress(1);
  info.set_artist(frame.artist());
  info.set_scene(frame.scene());
  info.set_scene_name(frame.scene_name());
  if (frame.has_allowed()) info.set_allowed(frame.allowed());
  info.set_samples(pilot.shot().samples);
  info.set_least_samples(pilot.shot().samples);
  info.set_paths(pilot.shot().window().area() * pilot.shot().samples);
  info.set_submitted_at(frame.submitted_at());
  info.set_ended_at(frame.piloted_at());
  info.set_copies(1);
  info.set_bare_shot(shot_to_json(pilot.shot()));
  for (const std::string& layer : layers_of(pilot.shot())) info.add_layers(layer);
  info.mutable_counts()->Add(pilot.film().recorded().begin(), pilot.film().recorded().end());
  return info;
}

pb::Explanation Job::explain() const {
  return accounts_.explain(intended(), shot().window().area() * shot().samples, host());
}

}  // namespace ferry
