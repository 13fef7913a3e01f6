#include "worker/replicas/rent_or_buy.h"

#include <algorithm>
#include <numeric>

#include "protocol/terms.h"

namespace ferry {
namespace {

// Visits count half as much once they could have paid this many times for a full shelf.
constexpr uint64_t kHalfLife = 64;
constexpr float kLoyalty = 2;
constexpr float kDutyVisits = 1e15F;
constexpr size_t kMaxCandidates = 128;

constexpr uint64_t kLeastVisitsInAPath = 4;
constexpr float kMostForesight = 8;

}  // namespace

RentOrBuy::RentOrBuy(const ReplicaCache& replica_cache)
    : replica_cache_(replica_cache),
      visits_(replica_cache.scene().regions().size()),
      duties_(visits_.size()) {}

void RentOrBuy::set_duties(std::span<const uint32_t> regions) {
  duties_.assign(duties_.size(), false);
  for (const uint32_t region : regions) duties_[region] = true;
}

void RentOrBuy::forget(uint32_t region) {
  visits_[region] = 0;
  duties_[region] = false;
}

float RentOrBuy::visits(uint32_t region) const {
  return duties_[region] ? kDutyVisits : visits_[region];
}

void RentOrBuy::note(std::span<const RegionVisits> visits) {
  for (const auto& [region, count] : visits) {
    visits_[region] += static_cast<float>(count);
    visits_since_fading_ += count;
    visits_in_frame_ += count;
  }
}

void RentOrBuy::begin_frame(uint64_t paths) {
  fade(0.25F);
  visits_in_frame_ = 0;
  visits_expected_ = paths * kLeastVisitsInAPath;
}

void RentOrBuy::change_view() {
  const float all = std::accumulate(visits_.begin(), visits_.end(), 0.0F);
  const float enough = static_cast<float>(replica_cache_.size().copied) / kRentBytes;
  if (all > enough) fade(enough / all);
}

float RentOrBuy::price(uint64_t bytes) const {
  return static_cast<float>(bytes) / kRentBytes / foresight_;
}

void RentOrBuy::fade(float factor) {
  for (float& visits : visits_) visits = visits < 1 ? 0 : visits * factor;
  visits_since_fading_ = 0;
}

float RentOrBuy::worth(uint32_t region) const {
  return visits(region) / static_cast<float>(replica_cache_.scene().regions()[region].bytes);
}

void RentOrBuy::review(ReplicaCache::Size limit) {
  const uint64_t room = min(limit.copied, limit.resident);
  if (visits_since_fading_ > kHalfLife * room / kRentBytes) fade(0.5F);
  // It is only for filling the shelf: what it suggests is too uncertain to displace anything.
  const bool has_space = replica_cache_.size().copied < room - room / 8;
  const auto times_over = static_cast<float>(visits_expected_ / (visits_in_frame_ + 1));
  foresight_ = has_space ? clamp(times_over - 1, 1.0F, kMostForesight) : 1;
  candidates_.clear();
  for (uint32_t region = 0; region < visits_.size(); ++region) {
    if (worth(region) < price(1) || replica_cache_.is_served(region)) continue;
    if (replica_cache_.replicas().contains(region)) continue;
    const ReplicaCache::Size size = replica_cache_.size_of(region);
    if (size.fits(limit) && visits(region) >= price(size.copied)) candidates_.push_back(region);
  }
  std::ranges::stable_sort(candidates_, {}, [&](uint32_t region) { return worth(region); });
  candidates_.erase(
      candidates_.begin(),
      candidates_.end() - std::min<ptrdiff_t>(kMaxCandidates, std::ssize(candidates_)));
}

std::optional<RentOrBuy::Purchase> RentOrBuy::next(ReplicaCache::Size limit) {
  std::vector<uint32_t> held;
  if (!candidates_.empty()) {
    for (const auto& [region, replica] : replica_cache_.replicas()) {
      if (replica) held.push_back(region);
    }
    std::ranges::stable_sort(held, {}, [&](uint32_t region) { return worth(region); });
  }
  while (!candidates_.empty()) {
    Purchase purchase{candidates_.back()};
    candidates_.pop_back();
    const ReplicaCache::Size size = replica_cache_.size_of(purchase.region);
    ReplicaCache::Size total = replica_cache_.size() + size;
    float gain = visits(purchase.region) - price(size.copied);
    for (const uint32_t region : held) {
      if (total.fits(limit) || gain < 0) break;
      total = total - replica_cache_.bare_size_of(region);
      gain -= kLoyalty * visits(region);
      purchase.displaced.push_back(region);
    }
    if (total.fits(limit) && gain >= 0) return purchase;
  }
  return std::nullopt;
}

std::optional<uint32_t> RentOrBuy::cheapest() const {
  std::optional<uint32_t> least;
  for (const auto& [region, replica] : replica_cache_.replicas()) {
    if (replica && (!least || worth(region) < worth(*least))) least = region;
  }
  return least;
}

}  // namespace ferry
