#include "worker/replicas/rent_or_buy.h"

#include <algorithm>
#include <numeric>

namespace ferry {
namespace {

// A replica's visits count this many times against a region that would displace it.
constexpr float kHysteresis = 2;
// A replica is cold when it has less than this share of the visits that would buy it.
constexpr float kColdShare = 1.0F / 32;
constexpr float kAssignedVisits = 1e15F;
constexpr size_t kMaxCandidates = 128;
constexpr double kMostDraftsInAFrame = 64;

}  // namespace

RentOrBuy::RentOrBuy(const ReplicaCache& replica_cache, double rent_bytes)
    : replica_cache_(replica_cache),
      rent_bytes_(static_cast<float>(rent_bytes)),
      visits_(replica_cache.scene().regions().size()),
      visits_in_view_(visits_.size()),
      heat_(visits_.size()),
      assigned_(visits_.size()) {}

void RentOrBuy::set_assigned(std::span<const uint32_t> regions) {
  assigned_.assign(assigned_.size(), false);
  for (const uint32_t region : regions) assigned_[region] = true;
}

void RentOrBuy::set_idle(bool is_idle) {
  if (!is_idle_) bytes_when_busy_ = replica_cache_.size().copied;
  is_idle_ = is_idle;
}

void RentOrBuy::forget(uint32_t region) {
  visits_[region] = visits_in_view_[region] = heat_[region] = 0;
  assigned_[region] = false;
}

float RentOrBuy::visits(uint32_t region) const {
  if (assigned_[region]) return kAssignedVisits;
  return max(visits_[region], is_idle_ ? heat_[region] : 0);
}

// The visits by which regions are ranked. A view that is traced for long comes to have those of
// about two half-lives.
float RentOrBuy::prospect(uint32_t region) const {
  if (!is_idle_) return visits(region);
  const double frame = seconds(2 * kHalfLifeOfVisits);
  const auto times =
      static_cast<float>(frame / max(seconds(work_in_view_), frame / kMostDraftsInAFrame));
  return max(visits(region), times * max(visits_in_view_[region], heat_[region]));
}

float RentOrBuy::worth(uint32_t region) const {
  return prospect(region) / static_cast<float>(replica_cache_.scene().regions()[region].bytes);
}

bool RentOrBuy::has_paid(uint32_t region, float share) const {
  return visits(region) >= share * price(replica_cache_.scene().regions()[region].bytes) &&
         visits(region) >= share * price(replica_cache_.size_of(region).copied);
}

bool RentOrBuy::is_cold(uint32_t region) const {
  return visits(region) < kColdShare * price(replica_cache_.scene().regions()[region].bytes);
}

void RentOrBuy::note_work(Duration time) {
  work_in_view_ += time;
  work_since_fading_ += time;
  if (work_since_fading_ < kHalfLifeOfVisits) return;
  work_since_fading_ = {};
  fade(0.5F);
}

void RentOrBuy::change_view() {
  visits_in_view_.assign(visits_.size(), 0);
  work_in_view_ = {};
  const float all = std::accumulate(visits_.begin(), visits_.end(), 0.0F);
  const float enough = price(replica_cache_.size().copied);
  if (is_full_ && all > enough) fade(enough / all);
}

void RentOrBuy::fade(float factor) {
  for (float& visits : visits_) visits = visits < 1 ? 0 : visits * factor;
}

void RentOrBuy::review(ReplicaSize limit) {
  ReplicaSize warm = replica_cache_.size();
  for (const auto& entry : replica_cache_.replicas()) {
    if (is_cold(entry.first)) warm = warm - replica_cache_.bare_size_of(entry.first);
  }
  is_full_ = !(warm + ReplicaSize{limit.copied / 4, limit.resident / 4}).fits(limit);
  candidates_.clear();
  for (uint32_t region = 0; region < visits_.size(); ++region) {
    if (!has_paid(region, is_idle_ ? kIdlePrice : 1) || replica_cache_.is_served(region)) continue;
    if (!replica_cache_.replicas().contains(region) && replica_cache_.size_of(region).fits(limit))
      candidates_.push_back(region);
  }
  std::ranges::stable_sort(candidates_, {}, [&](uint32_t region) { return worth(region); });
  // It costs much to find out that a candidate can displace nothing.
  if (is_full_ && candidates_.size() > kMaxCandidates)
    candidates_.erase(candidates_.begin(), candidates_.end() - kMaxCandidates);
}

std::optional<RentOrBuy::Purchase> RentOrBuy::next(
    ReplicaSize limit, const std::function<bool(uint32_t region)>& can_fetch) {
  std::vector<uint32_t> victims;
  for (auto place = candidates_.end(); place != candidates_.begin();) {
    const uint32_t region = *--place;
    if (!can_fetch(region)) continue;
    place = candidates_.erase(place);
    const bool is_paid = has_paid(region, 1);
    if (!is_paid && !is_idle_) continue;
    ReplicaSize room = limit;
    if (!is_paid) room.copied = clamp(bytes_when_busy_, limit.copied / 2, limit.copied);
    if ((replica_cache_.size() + replica_cache_.size_of(region)).fits(room))
      return Purchase{region};
    if (victims.empty()) victims = eviction_order();
    if (auto purchase = displace_for(region, victims, room, is_paid ? 1 : kIdlePrice))
      return purchase;
  }
  return std::nullopt;
}

std::optional<RentOrBuy::Purchase> RentOrBuy::displace_for(uint32_t region,
                                                           std::span<const uint32_t> victims,
                                                           ReplicaSize limit, float share) const {
  Purchase purchase{region};
  const ReplicaSize size = replica_cache_.size_of(region);
  ReplicaSize total = replica_cache_.size() + size;
  float gain = prospect(region) - share * price(size.copied);
  for (const uint32_t victim : victims) {
    if (total.fits(limit) || gain < 0) break;
    total = total - replica_cache_.bare_size_of(victim);
    gain -= kHysteresis * prospect(victim);
    purchase.displaced.push_back(victim);
  }
  if (!total.fits(limit) || gain < 0) return std::nullopt;
  return purchase;
}

std::vector<uint32_t> RentOrBuy::eviction_order() const {
  std::vector<uint32_t> held;
  for (const auto& [region, replica] : replica_cache_.replicas()) {
    if (replica) held.push_back(region);
  }
  std::ranges::stable_sort(held, {}, [&](uint32_t region) { return worth(region); });
  return held;
}

std::vector<uint32_t> RentOrBuy::served_by_visits() const {
  std::vector<uint32_t> served;
  for (uint32_t region = 0; region < visits_.size(); ++region) {
    if (replica_cache_.is_served(region)) served.push_back(region);
  }
  std::ranges::stable_sort(served, {}, [&](uint32_t region) { return worth(region); });
  return served;
}

}  // namespace ferry
