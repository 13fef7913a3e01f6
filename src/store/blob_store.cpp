#include "store/blob_store.h"

#include <algorithm>

#include "base/error.h"
#include "base/math/math.h"
#include "base/units.h"

namespace ferry {
namespace {

constexpr uint32_t kScrubsBetweenRetries = 8;
// After so many blobs in a row that cannot be read, the whole disk is suspect.
constexpr uint32_t kFailuresOfADeadDisk = 4;

std::string file_name(const BlobId& id) { return "blobs/" + id.hex(); }
std::string partial_name(const BlobId& id) { return "incoming/" + id.hex(); }

bool has_byte(const Disk& disk, const std::string& file, uint64_t offset) {
  uint8_t byte = 0;
  try {
    disk.read_at(file, offset, {&byte, 1});
    return true;
  } catch (const BadInput&) {
    return false;
  }
}

}  // namespace

std::string damaged_on_arrival(const BlobId& id) {
  return fmt::format("blob {} arrived damaged or incomplete", id.hex());
}

BlobStore::BlobStore(Disk& disk) : disk_(disk) {
  for (const Disk::Entry& entry : disk.list("incoming")) {
    if (const std::optional<BlobId> id = BlobId::parse(entry.name)) disk.remove(partial_name(*id));
  }
  for (const Disk::Entry& entry : disk.list("blobs")) {
    if (const std::optional<BlobId> id = BlobId::parse(entry.name)) {
      listed_[*id] = entry.bytes;
      bytes_ += entry.bytes;
      unread_.insert(*id);
    }
  }
  charges_.restore(listed_);
}

bool BlobStore::has(const BlobId& id) const {
  const std::lock_guard lock(mutex_);
  return listed_.contains(id);
}

bool BlobStore::is_checked(const BlobId& id) const {
  const std::lock_guard lock(mutex_);
  return listed_.contains(id) && !unread_.contains(id) && !owes_a_round_;
}

bool BlobStore::vouch_for(const BlobId& id) {
  const std::lock_guard lock(mutex_);
  offered_.erase(id);
  return listed_.contains(id);
}

std::optional<std::pair<BlobId, uint64_t>> BlobStore::first_after(const BlobId& id) const {
  const std::lock_guard lock(mutex_);
  const auto next = listed_.upper_bound(id);
  if (next == listed_.end()) return std::nullopt;
  return *next;
}

std::optional<uint64_t> BlobStore::find_size(const BlobId& id) const {
  const std::lock_guard lock(mutex_);
  const auto found = listed_.find(id);
  return found == listed_.end() ? std::nullopt : std::optional(found->second);
}

uint64_t BlobStore::size_of(const BlobId& id) const {
  if (const std::optional<uint64_t> size = find_size(id)) return *size;
  throw Failure("{} is not here", name_of(id));
}

Bytes BlobStore::read(const BlobId& id) const {
  Bytes blob(size_of(id));
  read_part(id, 0, blob);
  if (BlobId::of(blob) != id) reject_copy(id);
  const std::lock_guard lock(mutex_);
  unread_.erase(id);
  return blob;
}

void BlobStore::read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const {
  size_of(id);
  try {
    disk_.read_at(file_name(id), offset, into);
  } catch (const Error& error) {
    doubt(id);
    throw Failure("{}", error.what());
  }
}

void BlobStore::require_size(const BlobId& id, uint64_t size) const {
  if (size_of(id) == size) return;
  if (!is_as_made({id, size_of(id) + 1})) reject_copy(id);
  throw BadInput("{}: is not of the size that the index says", name_of(id));
}

void BlobStore::reject_copy(const BlobId& id) const {
  doubt(id);
  throw Failure("{} fails its checksum", name_of(id));
}

Bytes BlobStore::read_range(const BlobId& id, uint64_t offset, uint64_t bytes) const {
  const uint64_t size = size_of(id);
  if (offset > size || bytes > size - offset) throw BadInput("{} has no such range", name_of(id));
  Bytes range(bytes);
  read_part(id, offset, range);
  return range;
}

void BlobStore::read_parts(std::span<Part> parts) const {
  std::vector<Disk::Piece> pieces;
  for (const Part& part : parts) pieces.push_back({file_name(part.id), part.offset, part.into});
  disk_.try_reading(pieces);
  for (size_t i = 0; i < parts.size(); ++i) {
    Part& part = parts[i];
    try {
      if (!pieces[i].was_read || !has(part.id)) read_part(part.id, part.offset, part.into);
    } catch (const Error& error) {
      part.error = error.what();
    }
  }
}

bool BlobStore::is_as_made(const Part& part) const {
  std::unique_lock lock(mutex_);
  const auto& sizes = listed_.contains(part.id) ? listed_ : doubted_;
  if (!sizes.contains(part.id)) return false;
  const uint64_t size = sizes.at(part.id);
  lock.unlock();
  try {
    if (part.offset + part.into.size() > size)
      return hash_file(file_name(part.id), size, {}) == part.id;
    return part.error.empty() && hash_file(file_name(part.id), size, part) == part.id;
  } catch (const Failure&) {
    return false;
  }
}

BlobId BlobStore::put(ByteView blob) {
  const BlobId id = BlobId::of(blob);
  write_chunk(id, blob.size(), 0, blob);
  return id;
}

void BlobStore::write_chunk(const BlobId& id, uint64_t size, uint64_t offset, ByteView chunk,
                            uint64_t reserve, const Payer& payer) {
  if (offset > size || chunk.size() > size - offset)
    throw BadInput("{} has no such chunk", name_of(id));
  const std::lock_guard one_writer(writer_of(id));
  if (vouch_for(id)) return;
  if (reserve > 0) disk_.require_room(chunk.size() + reserve);
  charges_.charge(payer, id, size, size - offset, reserve);
  if (chunk.size() < size) {
    const std::lock_guard lock(mutex_);
    arriving_.insert(id);
  }
  const std::string partial = partial_name(id);
  try {
    // A write at a wild offset would fail, and so make the disk look broken.
    if (offset > 0 && !has_byte(disk_, partial, offset - 1))
      throw BadInput("{} arrived incomplete", name_of(id));
    if (chunk.size() == size) disk_.remove(partial);
    if (reserve == 0) disk_.require_room(chunk.size() + kDiskFloor);
    disk_.write_at(partial, offset, chunk);
    if (offset + chunk.size() < size) return;
    disk_.verify(partial, offset, chunk);
    const bool whole = offset == 0
                           ? BlobId::of(chunk) == id
                           : hash_file(partial, size, {}) == id && !has_byte(disk_, partial, size);
    if (!whole) throw BadInput("{}", damaged_on_arrival(id));
    disk_.commit(partial, file_name(id));
  } catch (const Failure&) {
    ++write_failures_;
    disk_.remove(partial);
    charges_.release(id);
    throw;
  } catch (const BadInput&) {
    disk_.remove(partial);
    charges_.release(id);
    throw;
  }
  charges_.settle(payer, id, size);
  const std::lock_guard lock(mutex_);
  if (const auto replaced = doubted_.extract(id)) bytes_ -= replaced.mapped();
  untried_.erase(id);
  listed_[id] = size;
  bytes_ += size;
  note_change(id);
}

void BlobStore::doubt(const BlobId& id) const {
  const std::lock_guard lock(mutex_);
  if (!listed_.contains(id)) return;
  unlist(id);
  distrust_all();
}

void BlobStore::unlist(const BlobId& id) const {
  doubted_.insert(listed_.extract(id));
  ++losses_;
  untried_.insert(id);
  note_change(id);
}

void BlobStore::note_change(const BlobId& id) const {
  unreported_.insert(id);
  ++changes_;
}

BlobStore::Changes BlobStore::take_changes(size_t most) {
  const std::lock_guard lock(mutex_);
  Changes changes;
  for (; most > 0 && !unreported_.empty(); --most) {
    const BlobId id = unreported_.extract(unreported_.begin()).value();
    if (listed_.contains(id)) {
      changes.sound.push_back(id);
    } else if (doubted_.contains(id)) {
      changes.in_doubt.push_back(id);
    } else {
      changes.gone.push_back(id);
    }
  }
  changes.are_all = unreported_.empty();
  changes.count = changes_;
  return changes;
}

void BlobStore::report_again(std::span<const BlobId> ids) {
  const std::lock_guard lock(mutex_);
  unreported_.insert(ids.begin(), ids.end());
}

void BlobStore::report_all_again() {
  const std::lock_guard lock(mutex_);
  unreported_.clear();
  for (const auto& entry : listed_) unreported_.insert(unreported_.end(), entry.first);
  for (const auto& entry : doubted_) unreported_.insert(entry.first);
}

// Damage comes in clusters, so all blobs are checked again. If each were found only when rays
// needed it, a job would pause once for each. A round that is under way is finished first, or each
// damaged blob would have all those before it read again.
void BlobStore::distrust_all() const {
  owes_a_round_ = !unread_.empty();
  if (owes_a_round_) return;
  for (const auto& entry : listed_) unread_.insert(entry.first);
}

bool BlobStore::scrub() {
  std::unique_lock lock(mutex_);
  if (owes_a_round_) distrust_all();
  if (doubted_.empty() && unread_.empty()) return false;
  const BlobId id = next_to_scrub();
  lock.unlock();
  const std::lock_guard one_writer(writer_of(id));
  lock.lock();
  unread_.erase(id);
  const bool is_retry = untried_.erase(id) == 0 && doubted_.contains(id);
  if (!listed_.contains(id) && !doubted_.contains(id)) return true;
  const uint64_t size = listed_.contains(id) ? listed_[id] : doubted_[id];
  lock.unlock();

  // A disk that fails to read at all throws. The blob may still be the last copy, so it is not
  // deleted.
  bool intact = false;
  try {
    intact = hash_file(file_name(id), size, {}) == id;
  } catch (const Failure&) {
    doubt(id);
    lock.lock();
    note_unreadable(id, is_retry);
    throw;
  }
  if (!intact) {
    disk_.remove(file_name(id));
    charges_.release(id);
  }
  lock.lock();
  failures_in_a_row_ = 0;
  // The disk has mended, so the others that it failed to read are tried at once.
  if (is_retry) {
    for (const auto& entry : doubted_) untried_.insert(entry.first);
  }
  untried_.erase(id);
  const bool was_listed = listed_.contains(id);
  if (!intact || !was_listed) note_change(id);
  doubted_.erase(id);
  listed_.erase(id);
  if (intact) listed_[id] = size;
  if (!intact) bytes_ -= size;
  if (!intact && was_listed) {
    ++losses_;
    distrust_all();
  }
  return true;
}

// A dead disk may take seconds to fail each read, so its blobs do not wait for their turns to stop
// counting as copies. Each is listed again if it can be read.
void BlobStore::note_unreadable(const BlobId& id, bool is_retry) {
  untried_.erase(id);
  if (is_retry || ++failures_in_a_row_ < kFailuresOfADeadDisk) return;
  for (const BlobId& unread : std::exchange(unread_, {})) {
    if (listed_.contains(unread)) unlist(unread);
  }
}

BlobId BlobStore::next_to_scrub() {
  const std::set<BlobId>& waiting = untried_.empty() ? unread_ : untried_;
  const bool has_unreadable = doubted_.size() > untried_.size();
  if (!waiting.empty() && (!has_unreadable || ++scrubbed_since_retry_ < kScrubsBetweenRetries))
    return *waiting.begin();
  scrubbed_since_retry_ = 0;
  const auto next = doubted_.upper_bound(retried_);
  return retried_ = (next == doubted_.end() ? doubted_.begin() : next)->first;
}

bool BlobStore::has_untried_blobs() const {
  const std::lock_guard lock(mutex_);
  return !untried_.empty() || !unread_.empty() || owes_a_round_;
}

void BlobStore::scrub_all_again() {
  const std::lock_guard lock(mutex_);
  distrust_all();
}

void BlobStore::scrub_again(const BlobId& id) {
  const std::lock_guard lock(mutex_);
  if (listed_.contains(id)) unread_.insert(id);
}

std::vector<BlobId> BlobStore::offer_spare(const std::vector<BlobId>& wanted, uint64_t offer,
                                           const BlobId& after, size_t most) {
  const std::lock_guard lock(mutex_);
  std::vector<BlobId> spare;
  for (auto i = listed_.upper_bound(after); i != listed_.end() && spare.size() < most; ++i) {
    if (!std::binary_search(wanted.begin(), wanted.end(), i->first)) spare.push_back(i->first);
  }
  offer_ = offer;
  offered_ = {spare.begin(), spare.end()};
  return spare;
}

void BlobStore::withdraw_offer() {
  const std::lock_guard lock(mutex_);
  offered_.clear();
}

bool BlobStore::discard(const BlobId& id, uint64_t offer) {
  const std::lock_guard one_writer(writer_of(id));
  std::unique_lock lock(mutex_);
  if (offer != offer_ || offered_.erase(id) == 0 || !listed_.contains(id)) return false;
  const uint64_t size = listed_.extract(id).mapped();
  bytes_ -= size;
  unread_.erase(id);
  note_change(id);
  lock.unlock();
  disk_.remove(file_name(id));
  charges_.release(id);
  try {
    if (!has_byte(disk_, file_name(id), 0)) return true;
  } catch (const Failure&) {
    // The disk is failing, so it may well have kept the file.
  }
  lock.lock();
  doubted_[id] = size;
  untried_.insert(id);
  bytes_ += size;
  note_change(id);
  return false;
}

void BlobStore::drop_stalled_uploads() {
  for (const Disk::Entry& entry : disk_.list("incoming")) {
    const std::optional<BlobId> id = BlobId::parse(entry.name);
    if (!id) continue;
    const std::lock_guard one_writer(writer_of(*id));
    if (const std::lock_guard lock(mutex_); arriving_.contains(*id)) continue;
    disk_.remove(partial_name(*id));
    charges_.release(*id);
  }
  charges_.remove_old_marks();
  const std::lock_guard lock(mutex_);
  arriving_.clear();
}

// Hashes the file, but uses the bytes of `in_place` for the range that they cover, since a second
// read might give different ones. A file that is cut short has no hash.
std::optional<BlobId> BlobStore::hash_file(const std::string& file, uint64_t size,
                                           const Part& in_place) const {
  BlobHasher hasher;
  Bytes piece;
  try {
    for (uint64_t offset = 0; offset < size; offset += piece.size()) {
      piece.resize(min(kMegabyte, size - offset));
      disk_.read_at(file, offset, piece);
      const uint64_t end = min(offset + piece.size(), in_place.offset + in_place.into.size());
      for (uint64_t place = max(offset, in_place.offset); place < end; ++place)
        piece[place - offset] = in_place.into[place - in_place.offset];
      hasher.add(piece);
    }
  } catch (const BadInput&) {
    return std::nullopt;
  }
  return hasher.id();
}

}  // namespace ferry
