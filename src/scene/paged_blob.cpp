#include "scene/paged_blob.h"

#include "base/error.h"
#include "base/system/activity.h"

namespace ferry {

PagedBlob::PagedBlob(const BlobSource& blobs, const BlobId& id, uint64_t size, PageCache& cache)
    : blobs_(blobs), id_(id), size_(size), cache_(cache) {
  if (size > std::numeric_limits<uint32_t>::max())
    throw BadInput("{}: is too large to be read in pages", blobs.name_of(id));
  blobs.require_size(id, size);
  while (!take_checksums()) blobs.reject_copy(id);
}

// Returns whether what it read was the blob.
bool PagedBlob::take_checksums() {
  Bytes buffer(64 * kPageBytes);
  BlobHasher hasher;
  checksums_.resize(divide_up(size_, kPageBytes));
  for (uint64_t offset = 0; offset < size_; offset += buffer.size()) {
    const std::span<uint8_t> block(buffer.data(), min(buffer.size(), size_ - offset));
    blobs_.read_part(id_, offset, block);
    hasher.add(block);
    for (uint64_t first = 0; first < block.size(); first += kPageBytes) {
      checksums_[(offset + first) / kPageBytes] =
          hash_bytes(block.subspan(first, min(kPageBytes, block.size() - first)));
    }
  }
  return hasher.id() == id_;
}

uint32_t PagedBlob::word(uint64_t offset) const {
  const auto first = static_cast<uint32_t>(offset - offset % kPageBytes);
  const auto place = static_cast<uint32_t>(offset % kPageBytes / sizeof(uint32_t));
  if (const std::optional<uint32_t> found = cache_.word(id_, first, place)) return *found;

  const ScopedActivity doing(Activity::kPaging);
  std::array<uint32_t, kPageBytes / sizeof(uint32_t)> words{};
  const std::span page(reinterpret_cast<uint8_t*>(words.data()), min(kPageBytes, size_ - first));
  for (;; blobs_.reject_copy(id_)) {
    blobs_.read_part(id_, first, page);
    if (hash_bytes(page) == checksums_[first / kPageBytes]) break;
  }
  cache_.insert(id_, first, page);
  return words[place];
}

}  // namespace ferry
