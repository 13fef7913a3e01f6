#include "worker/inbox/ray_inbox.h"

namespace ferry {
namespace {

// Bundles are small, so that a turn can be given nearly the number of rays that it wants.
constexpr size_t kBundleBytes = 7 * kKilobyte;
// A bundle's spare room is at most one part in this many of the inbox's memory.
constexpr size_t kSpareShare = 16;

// What so many bytes of rays take in bundles of their own.
size_t memory_for(size_t bytes) {
  return bytes + divide_up(bytes, kBundleBytes) * Bundle::overhead();
}

}  // namespace

ByteView RayInbox::fitting(ByteView rays, size_t room) {
  if (memory_for(rays.size()) <= room) return rays;
  for (size_t bytes = 0;;) {
    const size_t more = bytes + RayRecord::measure(rays.subspan(bytes), 1).bytes;
    if (memory_for(more) > room) return rays.first(bytes);
    bytes = more;
  }
}

void RayInbox::add(const Ticket& ticket, ByteView rays, size_t room) {
  size_t slack = room - min(room, memory_for(rays.size()));
  while (!rays.empty()) {
    const RayRecord::Extent piece = RayRecord::measure(rays, kBundleBytes);
    const size_t allowed = piece.bytes + Bundle::overhead() + slack;
    const size_t before = memory_;
    const Key key{ticket.job, ticket.age, next_serial_};
    auto place = bundles_.lower_bound(key);
    const auto has_room = [&](const Bundles::value_type& last) {
      return last.first.job == key.job && last.first.age == key.age &&
             last.second.starts().paths == 0 &&
             last.second.ray_bytes() + piece.bytes <= kBundleBytes &&
             last.second.growth_for(ticket, piece.bytes) <= allowed;
    };
    if (place != bundles_.begin() && has_room(*std::prev(place))) {
      account((--place)->second, -1);
    } else {
      place = bundles_.emplace_hint(place, key, Bundle());
      ++next_serial_;
    }
    // Spare room saves allocations.
    const size_t filled = place->second.ray_bytes() + piece.bytes;
    const size_t spare =
        min(kBundleBytes - min(kBundleBytes, filled), min(4 * filled, memory_ / kSpareShare));
    const size_t needed =
        memory_ + place->second.memory() + place->second.growth_for(ticket, piece.bytes) - before;
    place->second.add(ticket, rays.first(piece.bytes), piece.rays, min(spare, allowed - needed));
    account(place->second, 1);
    slack = allowed - (memory_ - before);
    rays = rays.subspan(piece.bytes);
  }
}

void RayInbox::add(const Ticket& ticket, const PathRange& starts) {
  account(bundles_[{ticket.job, ticket.age, next_serial_++}] = Bundle(ticket, starts), 1);
}

std::vector<Bundle> RayInbox::take(const std::function<size_t(uint32_t job)>& rays_of,
                                   std::span<const uint32_t> jobs) {
  const size_t first = jobs_with_fewer(1, jobs);
  if (first == jobs.size()) return {};
  auto place = bundles_.lower_bound({jobs[first], 0, 0});
  if (++turns_ % 4 == 0) {
    for (auto other = bundles_.begin(); other != bundles_.end(); ++other) {
      if (other->first.serial < place->first.serial && std::ranges::count(jobs, other->first.job))
        place = other;
    }
  }

  std::vector<Bundle> taken;
  const uint32_t job = place->first.job;
  const size_t rays = rays_of(job);
  for (size_t count = 0; count < rays && place != bundles_.end() && place->first.job == job;) {
    account(place->second, -1);
    count += taken.emplace_back(std::move(bundles_.extract(place++).mapped())).ray_count();
  }
  return taken;
}

size_t RayInbox::jobs_with_fewer(size_t rays, std::span<const uint32_t> jobs) const {
  size_t count = 0;
  for (size_t place = 0; place < jobs.size(); ++place) {
    if (const auto held = holdings_.find(jobs[place]); held != holdings_.end())
      count += held->second.rays;
    if (count >= rays) return place;
  }
  return jobs.size();
}

size_t RayInbox::rays_before(const Ticket& ticket, std::span<const uint32_t> lineup) const {
  const auto place = std::ranges::find(lineup, ticket.job);
  size_t rays = 0;
  for (const auto& [other, holding] : holdings_) {
    if (other == ticket.job) {
      for (uint32_t pass = 0; pass <= ticket.pass(); ++pass) rays += holding.rays_in_pass[pass];
    } else if (std::find(lineup.begin(), place, other) != place && !is_stalled(other)) {
      rays += ticket.pass() == 0 ? holding.rays_in_pass[0] : holding.rays;
    }
  }
  return rays;
}

size_t RayInbox::unstarted_paths() const {
  size_t paths = 0;
  for (const auto& [job, holding] : holdings_)
    paths += is_stalled(job) ? 0 : holding.unstarted_paths;
  return paths;
}

bool RayInbox::has_first_pass(uint32_t job) const {
  const auto held = holdings_.find(job);
  return held != holdings_.end() && held->second.rays_in_pass[0] > 0;
}

void RayInbox::drop_if(const std::function<bool(const Ticket&)>& is_useless) {
  for (auto place = bundles_.begin(); place != bundles_.end();) {
    Bundle& bundle = place->second;
    account(bundle, -1);
    bundle.drop_if(is_useless);
    if (bundle.ray_count() == 0) {
      place = bundles_.erase(place);
    } else {
      account(bundle, 1);
      ++place;
    }
  }
}

std::vector<uint32_t> RayInbox::jobs() const {
  std::vector<uint32_t> jobs;
  jobs.reserve(holdings_.size());
  for (const auto& entry : holdings_) jobs.push_back(entry.first);
  return jobs;
}

void RayInbox::account(const Bundle& bundle, int sign) {
  Holding& holding = holdings_[bundle.job()];
  holding.memory += sign * bundle.memory();
  holding.rays += sign * bundle.ray_count();
  holding.rays_in_pass[bundle.pass()] += sign * bundle.ray_count();
  holding.unstarted_paths += sign * size_t{bundle.starts().paths};
  if (holding.memory == 0) holdings_.erase(bundle.job());
  memory_ += sign * bundle.memory();
  ray_count_ += sign * bundle.ray_count();
}

}  // namespace ferry
