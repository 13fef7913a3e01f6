#include "coordinator/board/retention.h"

namespace ferry {
namespace {

// A transient, cancelled or failed job is kept just long enough for its client to see how it ended.
constexpr Duration kKeptBriefly = 5min;
// There are two copies of a tile, and two states of each while it is traced.
constexpr uint64_t kDiskBytesPerImageByte = 4;
constexpr uint64_t kLargestDisk = uint64_t{1} << 50;  // A cap, so that sums cannot overflow.
// With less room than this, for longer than images are kept, the farm counts as full.
constexpr uint64_t kLeastUsefulRoom = 4 * kMegabyte;
constexpr Duration kLeastTimeFull = 10s;
// The longest wait that a refusal suggests for a running job, since it may be cancelled at any
// time.
constexpr double kMostSecondsGuessed = 60;

bool never_started(const Job& job) { return job.has_ended() && job.record().started_at() == 0; }
uint64_t image_bytes(const Job& job) { return never_started(job) ? 0 : job.record().film_bytes(); }
uint64_t tiles_of(const Job& job) { return never_started(job) ? 0 : job.record().tiles(); }

}  // namespace

Duration Retention::kept_for(const Job& job) const {
  const pb::JobRecord& record = job.record();
  if (record.ending_order() <= context_.farm.kept_long_enough()) return {};
  if (record.transient() && job.next_try() != 0) return {};
  Duration promised = context_.options.limits.keep_images;
  if (record.transient() || record.ending() != pb::JobRecord::DONE)
    promised = std::min(promised, kKeptBriefly);
  return std::max(Duration{}, job.ended_since() + promised - context_.runtime.now());
}

uint64_t Retention::bytes_of(const Job& job) const {
  return image_bytes(job) + shots_.bytes_charged_to(job.record());
}

// Returns how many more bytes of images and shots the disks could take, or nothing while too many
// workers are down to tell.
std::optional<uint64_t> Retention::spare_room() const {
  std::vector<WorkerNumber> workers = membership_.up();
  std::erase_if(workers, [&](WorkerNumber worker) { return !membership_.is_staying(worker); });
  if (workers.size() < clamp<size_t>(membership_.known().size(), 1, 2)) return std::nullopt;
  std::map<uint64_t, uint64_t> sharers;
  std::set<std::string_view> domains;
  for (const WorkerNumber worker : workers) {
    ++sharers[membership_[worker].volume];
    // With room in one domain only, the farm puts both copies there.
    if (membership_[worker].free_bytes > kDiskReserveOfJobs)
      domains.insert(membership_[worker].record.domain());
  }
  std::map<std::string_view, uint64_t> spare;  // By domain, or by worker if there is one domain.
  uint64_t all = 0;
  uint64_t most = 0;
  for (const WorkerNumber worker : workers) {
    const Membership::Member& member = membership_[worker];
    const uint64_t share =
        (clamp(member.free_bytes, kDiskReserveOfJobs, kLargestDisk) - kDiskReserveOfJobs) /
        sharers[member.volume];
    all += share;
    most = max(most,
               spare[domains.size() > 1 ? member.record.domain() : member.record.name()] += share);
  }
  if (spare.size() > 1) all = min(all, 2 * (all - most));
  return all / kDiskBytesPerImageByte;
}

JobLimits Retention::limits() const {
  JobLimits limits = context_.options.limits;
  if (std::optional<uint64_t> room = spare_room()) {
    *room += shots_.bytes();
    for (const auto& entry : jobs_)
      *room += entry.second.has_ended() ? image_bytes(entry.second) : 0;
    limits.image_bytes = min(limits.image_bytes, *room);
  }
  if (!membership_.can_take_new_data()) return limits;
  // Second copies are spread evenly, so the smallest worker sets the limit.
  const std::vector<WorkerNumber>& keepers = membership_.writable();
  for (const WorkerNumber worker : keepers)
    limits.tiles = min(limits.tiles, membership_[worker].budget().kept_tiles * keepers.size() /
                                         membership_.copies());
  return limits;
}

void Retention::check_room_for(const pb::JobRecord& record,
                               const std::map<uint32_t, pb::JobRecord>& arriving) const {
  const JobLimits& stated = context_.options.limits;
  const uint64_t bytes = record.film_bytes() + shots_.bytes_wanted_by(record);
  if (bytes > stated.image_bytes) {
    throw BadInput("the image and its shot would take about {}, and the farm keeps {} at most",
                   format_size(bytes), format_size(stated.image_bytes));
  }
  const auto guess = [](double seconds) {
    return Duration(static_cast<int64_t>(1e6 * min(seconds, kMostSecondsGuessed)));
  };
  std::vector<Tenant> tenants;
  for (const auto& [number, job] : jobs_) {
    Tenant tenant{job.record().artist(), bytes_of(job), std::nullopt, stated.keep_images,
                  tiles_of(job)};
    if (job.has_ended()) {
      tenant.kept_for = kept_for(job);
      if (tenant.kept_for == Duration{}) continue;
    } else if (number != record.supersedes() && !job.is_ending()) {
      tenant.ends_in = guess(job.estimate() ? job.estimate()->end : kMostSecondsGuessed);
    }
    tenants.push_back(tenant);
  }
  for (const auto& [number, other] : arriving) {
    tenants.push_back({other.artist(), other.film_bytes() + shots_.bytes_charged_to(other),
                       guess(kMostSecondsGuessed), stated.keep_images, other.tiles()});
  }
  const auto old = jobs_.find(record.supersedes());
  check_room(tenants, record.artist(), bytes, record.tiles(), limits(),
             old != jobs_.end() && !old->second.is_ending());
}

// Blobs that the leader cannot account for are kept for a day, in case etcd has lost a scene. But
// they may be the shots of jobs that an earlier leader expired, so they go early if disks are full.
void Retention::give_up_strays_if_full() {
  const Instant now = context_.runtime.now();
  if (spare_room().value_or(kLeastUsefulRoom) >= kLeastUsefulRoom) last_room_ = now;
  if (now - last_room_ <= std::max(context_.options.limits.keep_images, kLeastTimeFull)) return;
  last_room_ = now;
  context_.runtime.warn("the disks are full, so blobs of no scene or job are collected early");
  context_.holds.give_up_strays();
}

std::vector<uint32_t> Retention::review() {
  give_up_strays_if_full();
  std::vector<const Job*> ended;
  for (const auto& entry : jobs_) {
    if (entry.second.has_ended()) ended.push_back(&entry.second);
  }
  std::ranges::sort(ended, {}, [](const Job* job) { return job->record().ending_order(); });
  // This mark is recorded with the next job, so that a new leader need not restart these jobs'
  // timers.
  for (const Job* job : ended) {
    if (kept_for(*job) > Duration{}) break;
    context_.farm.raise_kept_long_enough(job->record().ending_order());
  }

  const pb::RoomInfo room = info();
  uint64_t bytes = room.image_bytes() + room.shot_bytes();
  const uint64_t most_tiles = limits().tiles;
  uint64_t tiles = 0;
  for (const auto& entry : jobs_) tiles += tiles_of(entry.second);
  std::vector<uint32_t> expired;
  for (const Job* job : ended) {
    const bool has_room = room.jobs() - expired.size() <= room.most_jobs() / 2 &&
                          bytes <= room.most_image_bytes() / 2 && tiles <= most_tiles / 2;
    if ((has_room && !job->record().transient()) || kept_for(*job) > Duration{}) continue;
    bytes -= bytes_of(*job);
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
  info.set_shot_bytes(shots_.bytes());
  info.set_jobs(static_cast<uint32_t>(jobs_.size()));
  info.set_most_unfinished_jobs(most.unfinished_jobs);
  info.set_most_jobs(most.jobs);
  info.set_most_image_bytes(most.image_bytes);
  info.set_keep_images_seconds(seconds(most.keep_images));
  return info;
}

}  // namespace ferry
