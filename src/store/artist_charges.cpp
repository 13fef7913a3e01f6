#include "store/artist_charges.h"

#include <algorithm>
#include <charconv>

#include "base/units.h"

namespace ferry {
namespace {

const std::string kFolder = "charges";

// This much is always allowed, since the index of any scene comes before the scene.
constexpr uint64_t kAllowance = 16 * kMegabyte;
constexpr uint64_t kMaxFilesAnArtist = 1 << 21;
constexpr size_t kAccountsReported = 32;
constexpr uint64_t kSmallestFile = 4 * kKilobyte;
constexpr uint64_t kLargestFile = 1024 * kGigabyte;  // A cap, so that sums cannot overflow.

uint64_t charged_size(uint64_t bytes) { return std::clamp(bytes, kSmallestFile, kLargestFile); }

}  // namespace

std::string ArtistCharges::mark_of(const Key& key) {
  return fmt::format("{}/{}-{:x}", kFolder, key.first.hex(), key.second);
}

void ArtistCharges::restore(const std::map<BlobId, uint64_t>& blobs) {
  for (const Disk::Entry& mark : disk_.list(kFolder)) {
    const size_t dash = mark.name.find('-');
    const std::optional<BlobId> id = BlobId::parse(mark.name.substr(0, dash));
    if (!id) continue;
    if (!blobs.contains(*id)) {
      disk_.remove(kFolder + "/" + mark.name);
      continue;
    }
    uint64_t artist = 0;
    std::from_chars(mark.name.data() + (dash + 1), mark.name.data() + mark.name.size(), artist, 16);
    raise_charge({*id, artist}, blobs.at(*id)).is_marked = true;
  }
}

// An upload may be begun again with another size, and its file keeps the larger.
ArtistCharges::Charge& ArtistCharges::raise_charge(const Key& key, uint64_t bytes) {
  const auto [entry, is_new] = charges_.try_emplace(key);
  Charge& charge = entry->second;
  const uint64_t more = std::max(charge.bytes, charged_size(bytes)) - charge.bytes;
  charge.bytes += more;
  accounts_[key.second].bytes += more;
  if (is_new) ++accounts_[key.second].files;
  return charge;
}

void ArtistCharges::charge(const Payer& payer, const BlobId& file, uint64_t bytes,
                           uint64_t unwritten, uint64_t reserve) {
  if (payer.artist.empty()) return;
  const double spare = static_cast<double>(disk_.space().free_bytes) -
                       static_cast<double>(reserve) - static_cast<double>(unwritten);
  const Key key(file, hash_text(payer.artist));
  const std::lock_guard lock(mutex_);
  const uint64_t charged = charges_.contains(key) ? charges_.at(key).bytes : 0;
  const Account& account = accounts_[key.second];
  const uint64_t own = std::min(payer.bytes_beside, kLargestFile) + account.bytes - charged +
                       std::max(charged, charged_size(bytes));
  const bool fits = own <= kAllowance || static_cast<double>(own) < payer.times_spare * spare;
  if (!fits || account.files >= kMaxFilesAnArtist) {
    throw OverShare(
        "{} would have {} on its disk that no scene has claimed, and the rest is kept for other "
        "artists",
        payer.artist, format_size(own));
  }
  raise_charge(key, bytes);
}

void ArtistCharges::settle(const Payer& payer, const BlobId& blob, uint64_t bytes) {
  release(blob);
  if (payer.artist.empty()) return;
  remove_old_marks();
  const Key key(blob, hash_text(payer.artist));
  std::unique_lock lock(mutex_);
  raise_charge(key, bytes).is_marked = true;
  lock.unlock();
  try {
    disk_.write_at(mark_of(key), 0, {});
  } catch (const Error&) {
    // The blob is stored all the same, and is charged for as long as this process lives.
  }
}

void ArtistCharges::release(const BlobId& file) {
  const std::lock_guard lock(mutex_);
  for (auto next = charges_.lower_bound({file, 0});
       next != charges_.end() && next->first.first == file; next = charges_.erase(next)) {
    const auto& [key, charge] = *next;
    accounts_[key.second].bytes -= charge.bytes;
    --accounts_[key.second].files;
    if (charge.is_marked) old_marks_.push_back(key);
  }
}

std::vector<std::pair<uint64_t, uint64_t>> ArtistCharges::largest_accounts() {
  std::vector<std::pair<uint64_t, uint64_t>> largest;
  const std::lock_guard lock(mutex_);
  for (const auto& [artist, account] : accounts_) {
    if (account.bytes > 0) largest.emplace_back(account.bytes, artist);
  }
  std::ranges::sort(largest, std::greater());
  largest.resize(std::min(largest.size(), kAccountsReported));
  return largest;
}

void ArtistCharges::remove_old_marks() {
  std::unique_lock lock(mutex_);
  const std::vector<Key> marks = std::exchange(old_marks_, {});
  lock.unlock();
  for (const Key& key : marks) disk_.remove(mark_of(key));
}

}  // namespace ferry
