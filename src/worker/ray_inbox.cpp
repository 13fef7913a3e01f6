#include "worker/ray_inbox.h"

namespace ferry {
namespace {

// Small enough that a turn can be cut to size, and that growing one wastes little.
constexpr size_t kBundleBytes = 8 * kKilobyte;

}  // namespace

void RayInbox::add(const Ticket& ticket, ByteView rays) {
  while (!rays.empty()) {
    auto place = bundles_.lower_bound({ticket, next_serial_});
    const auto has_room = [&](const Bundle& bundle) {
      return bundle.ticket == ticket && bundle.starts.paths == 0 &&
             bundle.rays.size() < kBundleBytes / 2;
    };
    if (place != bundles_.begin() && has_room(std::prev(place)->second)) {
      memory_ -= (--place)->second.memory();
    } else {
      place = bundles_.emplace_hint(place, Key{ticket, next_serial_++}, Bundle{ticket});
    }
    Bytes& bytes = place->second.rays;
    const size_t size = TravellingRay::whole_records(rays, kBundleBytes - bytes.size());
    append(bytes, rays.first(size));
    rays = rays.subspan(size);
    memory_ += place->second.memory();
  }
}

void RayInbox::add(const Ticket& ticket, const PathRange& starts) {
  memory_ += (bundles_[{ticket, next_serial_++}] = {ticket, {}, starts}).memory();
  unstarted_paths_ += starts.paths;
}

std::vector<Bundle> RayInbox::take(size_t rays, const std::function<bool(uint32_t)>& is_ready) {
  const bool sweeps = turns_ % 4 == 3;
  auto place =
      sweeps ? first_ready(bundles_.upper_bound({swept_, next_serial_}), is_ready) : bundles_.end();
  if (place == bundles_.end()) place = first_ready(bundles_.begin(), is_ready);
  if (place == bundles_.end()) return {};

  std::vector<Bundle> taken;
  const uint32_t job = place->second.ticket.job;
  for (size_t count = 0;
       count < rays && place != bundles_.end() && place->second.ticket.job == job;) {
    count += taken.emplace_back(remove(place)).ray_count();
  }
  if (sweeps) swept_ = taken.back().ticket;
  ++turns_;
  return taken;
}

bool RayInbox::has_rays(size_t rays, const std::function<bool(uint32_t)>& is_ready) {
  size_t count = 0;
  for (auto place = first_ready(bundles_.begin(), is_ready);
       count < rays && place != bundles_.end(); place = first_ready(std::next(place), is_ready)) {
    count += place->second.ray_count();
  }
  return count >= rays;
}

Ticket RayInbox::shed_youngest() {
  FERRY_ASSERT(!bundles_.empty());
  const Ticket youngest = bundles_.rbegin()->second.ticket;
  for (auto place = bundles_.lower_bound({youngest, 0}); place != bundles_.end();) remove(place);
  return youngest;
}

void RayInbox::drop_if(const std::function<bool(const Ticket&)>& is_useless) {
  for (auto place = bundles_.begin(); place != bundles_.end();) {
    if (is_useless(place->second.ticket)) {
      remove(place);
    } else {
      ++place;
    }
  }
}

std::vector<uint32_t> RayInbox::jobs() const {
  std::vector<uint32_t> jobs;
  for (const auto& entry : bundles_) {
    const uint32_t job = entry.second.ticket.job;
    if (jobs.empty() || jobs.back() != job) jobs.push_back(job);
  }
  return jobs;
}

RayInbox::Bundles::iterator RayInbox::first_ready(Bundles::iterator from,
                                                  const std::function<bool(uint32_t)>& is_ready) {
  while (from != bundles_.end() && !is_ready(from->second.ticket.job)) {
    from = bundles_.upper_bound(
        {{from->second.ticket.job, 0xffff, 0xffff, 0xffff, ~0U}, next_serial_});
  }
  return from;
}

// Moves `place` on to the next.
Bundle RayInbox::remove(Bundles::iterator& place) {
  memory_ -= place->second.memory();
  unstarted_paths_ -= place->second.starts.paths;
  return std::move(bundles_.extract(place++).mapped());
}

}  // namespace ferry
