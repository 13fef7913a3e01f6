#include "store/block_cache.h"

#include <algorithm>

#include "base/error.h"
#include "base/units.h"
#include "store/byte_stream.h"

namespace ferry {
namespace {

constexpr uint64_t kFileBytes = 2 * kMegabyte;
constexpr size_t kLeastFiles = 2;
constexpr size_t kMostUnwritten = 64;

std::string cached_file_name(uint64_t number) { return "blocks/" + std::to_string(number); }

}  // namespace

BlockCache::BlockCache(Disk& disk, size_t most_blocks, uint64_t reserve)
    : disk_(disk), most_blocks_(most_blocks), reserve_(reserve) {
  // By its own names alone, since the folder may have a user's files.
  for (const Disk::Entry& entry : disk.list("blocks"))
    disk.remove(cached_file_name(std::strtoull(entry.name.c_str(), nullptr, 10)));
}

bool BlockCache::has(const Name& block) const {
  const std::lock_guard lock(mutex_);
  return places_.contains(block) || std::ranges::count(unwritten_, block, &Unwritten::name) > 0;
}

void BlockCache::forget(const Name& block) {
  const std::lock_guard lock(mutex_);
  places_.erase(block);
  std::erase_if(unwritten_, [&](const Unwritten& kept) { return kept.name == block; });
}

uint64_t BlockCache::spare_bytes() const {
  const std::lock_guard lock(mutex_);
  return bytes_ - std::min(bytes_, (kLeastFiles + 1) * kFileBytes);
}

void BlockCache::put(const Name& block, ByteView bytes) try {
  write(block, bytes);
} catch (const Error&) {
  const std::lock_guard lock(mutex_);
  if (unwritten_.size() == kMostUnwritten) unwritten_.pop_front();
  unwritten_.push_back({block, {bytes.begin(), bytes.end()}});
}

void BlockCache::write(const Name& block, ByteView bytes) {
  std::unique_lock one_writer(writer_);
  const bool starts_a_file = files_.empty() || files_.back().bytes >= kFileBytes;
  if (starts_a_file) {
    disk_.require_room(kFileBytes + kDiskFloor);
    files_.emplace_back();
  }
  File& file = files_.back();
  const Place place{first_file_ + files_.size() - 1, file.bytes};
  disk_.write_at(cached_file_name(place.file), place.offset, bytes);
  file.blocks.push_back(block);
  file.bytes += static_cast<uint32_t>(bytes.size());
  {
    const std::lock_guard lock(mutex_);
    places_[block] = place;
    bytes_ += bytes.size();
  }
  one_writer.unlock();
  if (starts_a_file) make_way();
}

void BlockCache::read(const Name& block, uint64_t offset, std::span<uint8_t> into) const {
  std::unique_lock lock(mutex_);
  if (const auto kept = std::ranges::find(unwritten_, block, &Unwritten::name);
      kept != unwritten_.end()) {
    ByteReader reader(kept->bytes);
    reader.take(offset - block.offset);
    std::ranges::copy(reader.take(into.size()), into.begin());
    return;
  }
  if (!places_.contains(block)) throw Failure("that part of blob {} is not here", block.blob.hex());
  const Place place = places_.at(block);
  lock.unlock();
  disk_.read_at(cached_file_name(place.file), place.offset + (offset - block.offset), into);
}

void BlockCache::make_way() {
  const std::lock_guard one_writer(writer_);
  while (files_.size() > kLeastFiles) {
    const uint64_t free_bytes = disk_.space().free_bytes;
    std::unique_lock lock(mutex_);
    if (places_.size() <= most_blocks_ && free_bytes >= reserve_ + bytes_ / 2) return;
    for (const Name& block : files_.front().blocks) {
      const auto place = places_.find(block);
      if (place != places_.end() && place->second.file == first_file_) places_.erase(place);
    }
    bytes_ -= files_.front().bytes;
    lock.unlock();
    files_.pop_front();
    disk_.remove(cached_file_name(first_file_++));
  }
}

}  // namespace ferry
