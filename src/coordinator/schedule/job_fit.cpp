#include "coordinator/schedule/job_fit.h"

#include <numeric>

#include "coordinator/common/room_apart.h"
#include "coordinator/schedule/image_bytes.h"

namespace ferry {
namespace {

std::string describe_shot(const pb::JobRecord& job, std::string_view worker, uint64_t room) {
  return fmt::format(
      "the shot's lights, images and layers need about {} on every worker, and the {} has {} for "
      "them; use "
      "fewer lights or layers, or smaller images, or give the workers more memory",
      format_size(job.frame_bytes()), worker, format_size(room));
}

}  // namespace

std::vector<WorkerNumber> known_workers(const Membership& membership) {
  std::vector<WorkerNumber> workers;
  for (const auto& entry : membership.known()) workers.push_back(entry.second);
  return workers;
}

bool can_any_load(const pb::JobRecord& job, const HeldScene* scene,
                  std::span<const WorkerNumber> workers, const Membership& membership) {
  return std::ranges::any_of(workers, [&](WorkerNumber worker) {
    return job.frame_bytes() <= membership[worker].budget().frames &&
           (scene == nullptr || !scene->is_too_large_for(worker));
  });
}

std::string describe_unloadable(const pb::JobRecord& job, std::span<const WorkerNumber> workers,
                                const Membership& membership) {
  uint64_t most = 0;
  for (const WorkerNumber worker : workers) most = max(most, membership[worker].budget().frames);
  if (job.frame_bytes() > most) return describe_shot(job, "largest", most);
  return "no worker has the memory to load the scene's index; give the workers more memory, or "
         "bake "
         "it with a larger --region-size";
}

uint64_t frame_memory(const Membership& membership) {
  uint64_t least = std::numeric_limits<uint64_t>::max();
  for (const WorkerNumber worker : membership.up())
    least = min(least, membership[worker].budget().frames);
  return least;
}

// Copies are spread evenly, as far as they can be kept apart, so the smallest worker sets the
// limit.
uint64_t most_kept_tiles(std::span<const WorkerNumber> workers, const Membership& membership) {
  if (workers.empty()) return UINT64_MAX / 4;
  uint64_t least = UINT64_MAX;
  for (const WorkerNumber worker : workers)
    least = min(least, membership[worker].budget().kept_tiles);
  std::vector<WorkerRoom> rooms;
  for (const WorkerNumber worker : workers)
    rooms.push_back({hash_text(membership[worker].record.domain()), static_cast<double>(least)});
  const size_t copies = min<size_t>(workers.size(), membership.most_copies());
  const std::vector<double> usable = usable_rooms(rooms, {copies});
  return static_cast<uint64_t>(std::accumulate(usable.begin(), usable.end(), 0.5)) / copies;
}

uint64_t most_tiles_of_any(std::vector<WorkerNumber> workers, const Membership& membership) {
  const auto kept_by = [&](WorkerNumber one) { return membership[one].budget().kept_tiles; };
  uint64_t most = 0;
  while (!workers.empty()) {
    most = max(most, most_kept_tiles(workers, membership));
    // Those of about one size leave together, so that there are few rounds.
    const uint64_t least = kept_by(std::ranges::min(workers, {}, kept_by));
    std::erase_if(workers, [&](WorkerNumber one) { return kept_by(one) <= least + least / 4; });
  }
  return most;
}

uint64_t room_when_empty(std::span<const WorkerNumber> workers, const Membership& membership) {
  const size_t copies = clamp<size_t>(workers.size(), 1, membership.most_copies());
  return membership.disks().room_for_jobs(workers, kLeastSpread,
                                          DiskLedger::Measure::kWholeVolume) /
         copies;
}

uint64_t room_taken_by(const pb::JobRecord& job, const Membership& membership) {
  const uint64_t copies = clamp<size_t>(membership.known().size(), 1, membership.most_copies());
  const ImageBytes bytes = ImageBytes::of(job);
  return max(bytes.image, divide_up(bytes.most(copies), uint64_t{2}));
}

std::string why_it_can_never_run(const pb::JobRecord& job, const HeldScene* scene,
                                 const Membership& membership) {
  const std::vector<WorkerNumber> workers = known_workers(membership);
  if (workers.empty()) return {};
  if (!can_any_load(job, scene, workers, membership))
    return describe_unloadable(job, workers, membership);

  // A small worker that is down does not make the farm smaller.
  uint64_t tiles = 0;
  uint64_t bytes = 0;
  for (const auto* some : {&workers, &membership.writable()}) {
    if (some != &workers && !membership.can_take_new_data()) continue;
    tiles = max(tiles, most_kept_tiles(*some, membership));
    bytes = max(bytes, room_when_empty(*some, membership));
  }
  if (scene != nullptr && !membership.has_a_store())
    bytes -= min(bytes, scene->record().geometry_bytes() + scene->record().texture_bytes());
  if (job.tiles() > tiles) {
    return fmt::format(
        "the frame has {} tiles, and the workers have the memory to keep {}; render it in crops, "
        "add workers, or give the smallest more memory",
        job.tiles(), tiles);
  }
  if (2 * job.film_bytes() > bytes) {
    return fmt::format(
        "each copy of the image may take {} while it is traced, and the workers' disks would hold "
        "{} "
        "if they had only its scene; render it in crops or with fewer layers, or add disks",
        format_size(2 * job.film_bytes()), format_size(bytes));
  }
  if (const uint64_t needed = 2 * room_taken_by(job, membership); needed > bytes) {
    return fmt::format(
        "with its light cache and the training of that, which is of the whole frame, each copy of "
        "the image needs room for {}, and the workers' disks would hold {} if they had only its "
        "scene; lower \"light_cache_paths\", use fewer light groups, or add disks",
        format_size(needed), format_size(bytes));
  }
  return {};
}

void check_fit(const pb::JobRecord& job, const HeldScene* scene, const Membership& membership) {
  if (const uint64_t room = frame_memory(membership); job.frame_bytes() > room)
    throw BadInput("{}", describe_shot(job, "smallest", room));
  if (const std::string why = why_it_can_never_run(job, scene, membership); !why.empty())
    throw BadInput("{}", why);
}

}  // namespace ferry
