#include "coordinator/jobs/pilot.h"

#include "protocol/stages.h"
#include "shading/lights/light_groups.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

// A frame has a pilot only if it has so many times the pilot's pixels, and so many times its paths.
// So the pilot comes clearly before the first preview, and adds under 2% to the work.
constexpr uint64_t kLeastPixelsForAPilot = 4;
constexpr uint64_t kLeastPathsForAPilot = 64;
// Once a pilot has a tile, the frame waits this long for each further one, or as long as the pilot
// has taken until then. That is time enough to trace again the tiles of a worker that has died.
constexpr Duration kPatienceWithAPilot = 3s;

// Its size is part of its id, so that no other rule's pilot of the same job is taken for it.
JobId pilot_id(JobId job, const Shot& shot) {
  return uint64_t{pilot_number(job_number(job))} << 32 |
         hash_of(job, shot.width, shot.height) >> 32;
}

}  // namespace

// A transient job is one of a chain from coarse to fine, and a refinement starts with an image.
std::unique_ptr<Pilot> Pilot::make(LeaderContext& context, const Membership& membership,
                                   const RecordedJob& job, const Shot& frame) {
  const CoordinatorOptions& options = context.options;
  const uint32_t shown = frame.crop ? frame.crop->width() : frame.width;
  if (job.record().transient() || job.record().refines() != 0 || shown <= options.pilot_width)
    return nullptr;
  const uint32_t width = divide_up(frame.width * options.pilot_width, shown);
  const uint32_t height = max((frame.height * width + frame.width / 2) / frame.width, 1U);
  const Shot shot = bare_shot(pilot_shot(frame, width, height));
  const uint64_t ratio = frame.window().area() / shot.window().area();
  const bool pays = ratio >= kLeastPixelsForAPilot && ratio * frame.samples >= kLeastPathsForAPilot;
  if (!pays && !options.pilots_small_frames) return nullptr;
  return std::make_unique<Pilot>(context, membership, job, shot);
}

Pilot::Pilot(LeaderContext& context, const Membership& membership, const RecordedJob& job,
             const Shot& shot)
    : runtime_(context.runtime),
      stage_(context, membership, job, pilot_id(job.id(), shot), shot, {}) {
  stage_.film().keep_one_copy();
}

// If the failure is the shot's, the frame fails too. But it may be that of one of the pilot's rays.
void Pilot::hear(WorkerNumber worker, const pb::JobReport& report) {
  stage_.film().hear(worker, report);
  stage_.note_new_states();
  stage_.hear(worker, report);
  is_given_up_ |= !report.failure().empty();
}

void Pilot::review() {
  if (was_whole_) return;
  const Instant now = runtime_.now();
  const FilmLedger& film = stage_.film();
  if (std::vector<uint32_t> counts = film.recordable(); counts != film.recorded()) {
    stage_.set_recorded(std::move(counts));
    last_tile_at_ = now;
  }
  was_whole_ = film.is_final(std::ranges::min(film.recorded())) && film.lost_tiles().empty();
  if (!stage_.is_traced()) {
    traced_since_ = now;
    last_tile_at_.reset();
  } else if (last_tile_at_) {
    is_given_up_ |= now - *last_tile_at_ >
                    std::max<Duration>(kPatienceWithAPilot, *last_tile_at_ - traced_since_);
  }
}

}  // namespace ferry
