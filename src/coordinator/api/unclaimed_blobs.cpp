#include "coordinator/api/unclaimed_blobs.h"

namespace ferry {
namespace {

// This much is always allowed, since the index of any scene comes before the scene.
constexpr uint64_t kAllowance = 16 * kMegabyte;
constexpr size_t kMaxBlobsAnArtist = 1 << 21;
constexpr uint64_t kLargestBlob = 1024 * kGigabyte;  // A cap, so that sums cannot overflow.
constexpr size_t kBlobsPerTick = 512;
// A worker keeps an unfinished upload for this long at most.
constexpr Duration kUploadTime = 20min;
constexpr Duration kTimeToReport = 10s;

double spare_bytes(const Membership& membership) {
  std::map<uint64_t, double> by_volume;
  for (const WorkerNumber worker : membership.writable())
    by_volume[membership[worker].volume] = max(0.0, membership.spare_disk(worker));
  double spare = 0;
  for (const auto& entry : by_volume) spare += entry.second;
  return spare;
}

}  // namespace

UnclaimedBlobs::UnclaimedBlobs(LeaderContext& context, const Membership& membership,
                               const BlobDirectory& directory)
    : context_(context), membership_(membership), directory_(directory) {
  lifetime_.every(context.runtime, kLeaderTick, [this] { lapse_some(); });
}

bool UnclaimedBlobs::is_claimed(const BlobId& id) const {
  return context_.holds.is_held(id) && context_.holds.is_needed(id);
}

void UnclaimedBlobs::admit_upload(const std::string& artist, const pb::BlobRef& blob,
                                  size_t copies) {
  const BlobId id = blob_id(blob);
  if (artist.empty() || is_claimed(id)) return;
  const uint64_t bytes = min(blob.bytes(), kLargestBlob) * copies;
  const auto [first, end] = charges_.equal_range(id);
  const bool is_charged = std::any_of(first, end, [&](const auto& entry) {
    return entry.second.artist == artist && entry.second.bytes >= bytes;
  });
  check(artist, is_charged ? 0 : bytes);
  if (!is_charged) charge(id, {artist, bytes, context_.runtime.now() + kUploadTime});
}

void UnclaimedBlobs::note_baked(const std::string& artist, const BlobId& id, uint64_t bytes) {
  if (artist.empty() || is_claimed(id) || charges_.contains(id)) return;
  charge(id, {artist, min(bytes, kLargestBlob), context_.runtime.now() + kTimeToReport});
}

void UnclaimedBlobs::check(const std::string& artist, uint64_t more) const {
  const auto found = accounts_.find(artist);
  const Account own = found == accounts_.end() ? Account{} : found->second;
  const bool fits = own.bytes + more <= kAllowance ||
                    static_cast<double>(own.bytes + more) <
                        2 * (spare_bytes(membership_) - static_cast<double>(more));
  if (fits && own.blobs < kMaxBlobsAnArtist) return;
  throw NoRoom(fmt::format("{} would have {} on the workers' disks that no scene or job needs, and "
                           "the rest is kept for other artists",
                           artist, format_size(own.bytes + more)),
               60s);
}

void UnclaimedBlobs::charge(const BlobId& id, const Charge& charge) {
  charges_.emplace(id, charge);
  Account& account = accounts_[charge.artist];
  account.bytes += charge.bytes;
  ++account.blobs;
}

void UnclaimedBlobs::lapse_some() {
  auto next = charges_.upper_bound(reviewed_to_);
  for (size_t seen = 0; seen < kBlobsPerTick && next != charges_.end(); ++seen) {
    const auto& [id, charge] = *next;
    reviewed_to_ = id;
    if (!is_claimed(id) &&
        (context_.runtime.now() < charge.expected_until || !directory_.holders(id).empty())) {
      ++next;
      continue;
    }
    Account& account = accounts_[charge.artist];
    account.bytes -= charge.bytes;
    if (--account.blobs == 0) accounts_.erase(charge.artist);
    next = charges_.erase(next);
  }
  if (next == charges_.end()) reviewed_to_ = {};
}

}  // namespace ferry
