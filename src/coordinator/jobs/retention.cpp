#include "coordinator/jobs/retention.h"

namespace ferry {
namespace {

// A job that was cancelled or has failed has no image, but whoever waits for it must hear why.
constexpr Duration kKeptWithoutImage = 5min;
// There are two copies of a tile, and two states of each while it is traced.
constexpr uint64_t kDiskBytesPerImageByte = 4;
// A job may be cancelled at any time, so it is worth asking again after this.
constexpr double kMostSecondsGuessed = 60;

bool never_started(const Job& job) { return job.has_ended() && job.record().started_at() == 0; }
uint64_t image_bytes(const Job& job) { return never_started(job) ? 0 : job.record().film_bytes(); }
uint64_t tiles_of(const Job& job) { return never_started(job) ? 0 : job.record().tiles(); }

}  // namespace

Duration Retention::kept_for(const Job& job) const {
  const pb::JobRecord& record = job.record();
  if (record.ending_order() <= context_.farm.kept_long_enough()) return {};
  Duration promised = context_.options.limits.keep_images;
  if (record.ending() != pb::JobRecord::DONE) promised = std::min(promised, kKeptWithoutImage);
  return std::max(Duration{}, job.ended_since() + promised - context_.runtime.now());
}

JobLimits Retention::limits() const {
  JobLimits limits = context_.options.limits;
  // Without its workers, the farm knows nothing of their disks.
  if (!membership_.can_take_new_data()) return limits;
  std::map<uint64_t, uint64_t> volumes;
  for (const WorkerNumber worker : membership_.writable())
    volumes[membership_[worker].volume] =
        min(membership_[worker].free_bytes, limits.image_bytes * kDiskBytesPerImageByte);
  uint64_t room = 0;
  for (const auto& entry : volumes) room += entry.second / kDiskBytesPerImageByte;
  for (const auto& entry : jobs_) room += entry.second.has_ended() ? image_bytes(entry.second) : 0;
  limits.image_bytes = min(limits.image_bytes, room);
  // Second copies are spread evenly, so the smallest worker stands for all.
  const std::vector<WorkerNumber>& keepers = membership_.writable();
  for (const WorkerNumber worker : keepers)
    limits.tiles = min(limits.tiles, membership_[worker].budget().kept_tiles * keepers.size() /
                                         membership_.copies());
  return limits;
}

void Retention::check_room_for(const pb::JobRecord& record, uint32_t superseded,
                               const std::map<uint32_t, pb::JobRecord>& arriving) const {
  const JobLimits& stated = context_.options.limits;
  if (record.film_bytes() > stated.image_bytes) {
    throw BadInput("the image would take about {}, and the farm keeps {} of images at most",
                   format_size(record.film_bytes()), format_size(stated.image_bytes));
  }
  const auto guess = [](double seconds) {
    return Duration(static_cast<int64_t>(1e6 * min(seconds, kMostSecondsGuessed)));
  };
  std::vector<Tenant> tenants;
  for (const auto& [number, job] : jobs_) {
    Tenant tenant{job.record().artist(), image_bytes(job), std::nullopt, stated.keep_images,
                  tiles_of(job)};
    if (job.has_ended()) {
      tenant.kept_for = kept_for(job);
      if (tenant.kept_for == Duration{}) continue;
    } else if (number != superseded && !job.is_ending()) {
      tenant.ends_in = guess(job.estimate() ? job.estimate()->end : kMostSecondsGuessed);
    }
    tenants.push_back(tenant);
  }
  for (const auto& [number, other] : arriving) {
    tenants.push_back({other.artist(), other.film_bytes(), guess(kMostSecondsGuessed),
                       stated.keep_images, other.tiles()});
  }
  check_room(tenants, record.artist(), record.film_bytes(), record.tiles(), limits());
}

std::vector<uint32_t> Retention::review() {
  std::vector<const Job*> ended;
  for (const auto& entry : jobs_) {
    if (entry.second.has_ended()) ended.push_back(&entry.second);
  }
  std::ranges::sort(ended, {}, [](const Job* job) { return job->record().ending_order(); });
  // It is recorded with the next job, and spares the next leader from starting their time again.
  for (const Job* job : ended) {
    if (kept_for(*job) > Duration{}) break;
    context_.farm.set_kept_long_enough(
        max(context_.farm.kept_long_enough(), job->record().ending_order()));
  }

  const pb::RoomInfo room = info();
  uint64_t bytes = room.image_bytes();
  const uint64_t most_tiles = limits().tiles;
  uint64_t tiles = 0;
  for (const auto& entry : jobs_) tiles += tiles_of(entry.second);
  std::vector<uint32_t> expired;
  for (const Job* job : ended) {
    if (room.jobs() - expired.size() <= room.most_jobs() / 2 &&
        bytes <= room.most_image_bytes() / 2 && tiles <= most_tiles / 2)
      break;
    if (kept_for(*job) > Duration{}) continue;
    bytes -= image_bytes(*job);
    tiles -= tiles_of(*job);
    expired.push_back(job->record().number());
  }
  return expired;
}

pb::RoomInfo Retention::info() const {
  pb::RoomInfo info;
  for (const auto& [number, job] : jobs_) {
    info.set_unfinished_jobs(info.unfinished_jobs() + (job.has_ended() ? 0 : 1));
    info.set_image_bytes(info.image_bytes() + image_bytes(job));
  }
  const JobLimits most = limits();
  info.set_jobs(static_cast<uint32_t>(jobs_.size()));
  info.set_most_unfinished_jobs(most.unfinished_jobs);
  info.set_most_jobs(most.jobs);
  info.set_most_image_bytes(most.image_bytes);
  info.set_keep_images_seconds(seconds(most.keep_images));
  return info;
}

}  // namespace ferry
