#include "coordinator/board/admission.h"

#include <algorithm>

#include "coordinator/common/leader_memory.h"

namespace ferry {
namespace {

enum class Owner : uint8_t { kOther, kSameArtist, kSameFrame };

// A limited resource, and the leases on it.
class Resource {
 public:
  struct Shortage {
    uint64_t held;  // By the artist if `is_own`, or else by everyone.
    bool is_own;
    Duration lasts;
  };

  explicit Resource(uint64_t limit) : limit_(limit) {}

  void lease(uint64_t amount, Owner owner, Duration lasts) {
    leases_.push_back({amount, owner, lasts});
    all_ += amount;
    own_ += owner != Owner::kOther ? amount : 0;
    followed_ += owner == Owner::kSameFrame ? amount : 0;
  }

  std::optional<Shortage> shortage(uint64_t need) && {
    if (allows(need)) return std::nullopt;
    const bool is_own = all_ + need <= limit_ && own_ > 0;
    Shortage shortage{is_own ? own_ : all_, is_own, {}};
    std::ranges::stable_sort(leases_, {}, &Lease::lasts);
    for (const Lease& lease : leases_) {
      all_ -= lease.amount;
      own_ -= lease.owner != Owner::kOther ? lease.amount : 0;
      followed_ -= lease.owner == Owner::kSameFrame ? lease.amount : 0;
      shortage.lasts = lease.lasts;
      if (allows(need)) break;
    }
    return shortage;
  }

 private:
  struct Lease {
    uint64_t amount;
    Owner owner;
    Duration lasts;
  };

  bool allows(uint64_t need) const { return may_take(need, own_, all_, limit_, followed_); }

  const uint64_t limit_;
  uint64_t all_ = 0;
  uint64_t own_ = 0;
  uint64_t followed_ = 0;
  std::vector<Lease> leases_;
};

}  // namespace

bool may_take(uint64_t more, uint64_t own, uint64_t all, uint64_t limit, uint64_t followed) {
  const uint64_t others = own - followed;
  return all + more <= limit && own < limit - all &&
         (others == 0 || others + more <= limit - limit / 2);
}

void check_room(std::span<const Tenant> tenants, std::string_view artist, uint64_t image_bytes,
                uint64_t tiles, const JobLimits& limits, std::optional<uint64_t> inherited_tiles,
                uint64_t worker_tiles) {
  Resource queue(limits.unfinished_jobs);
  Resource queued_tiles(limits.unfinished_tiles());
  Resource leader(limits.leader_bytes);
  Resource board(limits.jobs);
  Resource disks(limits.image_bytes);
  Resource memory(limits.tiles);
  Resource workers(worker_tiles);
  for (const Tenant& tenant : tenants) {
    Owner owner = Owner::kOther;
    if (tenant.artist == artist)
      owner = tenant.is_followed ? Owner::kSameFrame : Owner::kSameArtist;
    if (tenant.ends_in && !tenant.awaits_the_store) {
      queue.lease(tenant.jobs, owner, *tenant.ends_in);
      queued_tiles.lease(tenant.tiles, owner, *tenant.ends_in);
    }
    if (tenant.ends_in)
      leader.lease(tenant.tiles * LeaderMemory::kBytesAnOpenTile, owner, *tenant.ends_in);
    const Duration stay = tenant.ends_in.value_or(Duration{}) + tenant.kept_for;
    board.lease(tenant.jobs, owner, stay);
    disks.lease(tenant.image_bytes - tenant.passing_bytes, owner, stay);
    if (tenant.passing_bytes > 0) disks.lease(tenant.passing_bytes, owner, *tenant.ends_in);
    memory.lease(tenant.tiles, owner, stay);
    if (tenant.is_on_workers)
      workers.lease(tenant.tiles, owner,
                    tenant.is_for_the_store ? tenant.ends_in.value_or(kRepairDelay) : stay);
    leader.lease(tenant.tiles * LeaderMemory::kBytesAKeptTile, owner, stay);
  }

  std::string why;
  Duration wait = 1s;
  const auto note = [&](const Resource::Shortage& shortage, const std::string& held,
                        const std::string& limit) {
    if (!why.empty() && shortage.lasts <= wait) return;
    wait = std::max(wait, shortage.lasts);
    why = shortage.is_own
              ? fmt::format("{} has {}, and the rest of the farm's {} is kept for other artists",
                            artist, held, limit)
              : fmt::format("the farm has {}, and room for {}", held, limit);
  };
  if (const auto lack = std::move(queue).shortage(1); lack && !inherited_tiles)
    note(*lack, fmt::format("{} unfinished jobs", lack->held),
         std::to_string(limits.unfinished_jobs));
  if (const auto lack = std::move(queued_tiles).shortage(tiles);
      lack && (!inherited_tiles || tiles > *inherited_tiles))
    note(*lack, fmt::format("{} tiles of unfinished jobs", lack->held),
         std::to_string(limits.unfinished_tiles()));
  if (const auto lack = std::move(board).shortage(1))
    note(*lack, fmt::format("{} jobs that must be kept", lack->held), std::to_string(limits.jobs));
  if (const auto lack = std::move(disks).shortage(image_bytes)) {
    note(*lack, format_size(lack->held) + " of images and shots that must be kept",
         format_size(limits.image_bytes));
  }
  if (const auto lack = std::move(memory).shortage(tiles))
    note(*lack, fmt::format("{} tiles of images that must be kept", lack->held),
         std::to_string(limits.tiles));
  if (const auto lack = std::move(workers).shortage(tiles))
    note(*lack, fmt::format("{} tiles of images that the workers must keep", lack->held),
         std::to_string(worker_tiles));
  if (const auto lack = std::move(leader).shortage(
          tiles * (LeaderMemory::kBytesAKeptTile + LeaderMemory::kBytesAnOpenTile))) {
    note(*lack, format_size(lack->held) + " of jobs in the leader's memory",
         format_size(limits.leader_bytes) + " beside its scenes");
  }
  if (!why.empty()) throw NoRoom(why, std::chrono::ceil<std::chrono::seconds>(wait));
}

}  // namespace ferry
