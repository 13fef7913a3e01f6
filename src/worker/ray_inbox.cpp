#include "worker/ray_inbox.h"

namespace ferry {
namespace {

// Small enough that a turn can be cut to size, even of camera rays.
constexpr size_t kBundleBytes = 7 * kKilobyte;

}  // namespace

void RayInbox::add(const Ticket& ticket, ByteView rays) {
  while (!rays.empty()) {
    const RayRecord::Extent piece = RayRecord::measure(rays, kBundleBytes);
    const Key key{ticket.job, ticket.age, next_serial_};
    auto place = bundles_.lower_bound(key);
    const auto has_room = [&](const Bundles::value_type& last) {
      return last.first.job == key.job && last.first.age == key.age &&
             last.second.starts().paths == 0 &&
             last.second.ray_bytes() + piece.bytes <= kBundleBytes;
    };
    if (place != bundles_.begin() && has_room(*std::prev(place))) {
      account((--place)->second, -1);
    } else {
      place = bundles_.emplace_hint(place, key, Bundle());
      ++next_serial_;
    }
    place->second.add(ticket, rays.first(piece.bytes), piece.rays);
    account(place->second, 1);
    rays = rays.subspan(piece.bytes);
  }
}

void RayInbox::add(const Ticket& ticket, const PathRange& starts) {
  account(bundles_[{ticket.job, ticket.age, next_serial_++}] = Bundle(ticket, starts), 1);
}

std::vector<Bundle> RayInbox::take(size_t rays, const std::function<bool(uint32_t)>& is_ready) {
  auto place = first_ready(bundles_.begin(), is_ready);
  if (place == bundles_.end()) return {};
  if (++turns_ % 4 == 0) {
    for (auto other = place; other != bundles_.end(); ++other) {
      if (other->first.serial < place->first.serial && is_ready(other->first.job)) place = other;
    }
  }

  std::vector<Bundle> taken;
  const uint32_t job = place->first.job;
  for (size_t count = 0; count < rays && place != bundles_.end() && place->first.job == job;) {
    account(place->second, -1);
    count += taken.emplace_back(std::move(bundles_.extract(place++).mapped())).ray_count();
  }
  return taken;
}

bool RayInbox::has_rays(size_t rays, const std::function<bool(uint32_t)>& is_ready) {
  if (ray_count_ < rays) return false;
  size_t count = 0;
  for (auto place = first_ready(bundles_.begin(), is_ready);
       count < rays && place != bundles_.end(); place = first_ready(std::next(place), is_ready)) {
    count += place->second.ray_count();
  }
  return count >= rays;
}

std::vector<Ticket> RayInbox::shed_youngest(size_t bytes) {
  FERRY_ASSERT(!bundles_.empty() && bytes > 0);
  std::map<Ticket, size_t, std::greater<>> young;
  size_t found = 0;
  for (auto place = bundles_.rbegin(); place != bundles_.rend(); ++place) {
    // No attempt has two ages, so those that were found are whole.
    if (found >= bytes && (young.rbegin()->first.job != place->first.job ||
                           young.rbegin()->first.age != place->first.age))
      break;
    const Bundle& bundle = place->second;
    bundle.for_each_share([&](const Ticket& ticket, ByteView rays) {
      young[ticket] += bundle.memory() * (rays.size() + 1) / (bundle.ray_bytes() + 1);
    });
    found += bundle.memory();
  }

  std::vector<Ticket> shed;
  size_t freed = 0;
  for (auto attempt = young.begin(); attempt != young.end() && freed < bytes; ++attempt) {
    shed.push_back(attempt->first);
    freed += attempt->second;
  }
  drop_if([&](const Ticket& ticket) { return ticket >= shed.back(); });
  return shed;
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
  for (const auto& [key, bundle] : bundles_) {
    if (jobs.empty() || jobs.back() != key.job) jobs.push_back(key.job);
  }
  return jobs;
}

RayInbox::Bundles::iterator RayInbox::first_ready(Bundles::iterator from,
                                                  const std::function<bool(uint32_t)>& is_ready) {
  while (from != bundles_.end() && !is_ready(from->first.job))
    from = bundles_.upper_bound({from->first.job, 0xffff, next_serial_});
  return from;
}

void RayInbox::account(const Bundle& bundle, int sign) {
  memory_ += sign * bundle.memory();
  ray_count_ += sign * bundle.ray_count();
  unstarted_paths_ += sign * size_t{bundle.starts().paths};
}

}  // namespace ferry
