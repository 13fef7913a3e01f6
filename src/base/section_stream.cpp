#include "base/section_stream.h"

#include <algorithm>
#include <array>

namespace ferry {

SectionStream::SectionStream(ReadAt read_at, uint64_t size, std::string_view tag)
    : read_at_(std::move(read_at)), size_(size) {
  std::string found(tag.size(), ' ');
  take(found.data(), found.size());
  if (found != tag) throw BadInput("it is of another kind, or from another version of Ferry");
}

BlobId SectionStream::finish() {
  while (block_end_ < size_) read_block();
  position_ = size_;
  return hasher_.id();
}

uint64_t SectionStream::begin_section(size_t record_bytes) {
  uint64_t length = 0;
  std::array<uint8_t, kSectionAlignment> padding;
  take(padding.data(), records_start(position_) - sizeof(length) - position_);
  take(&length, sizeof(length));
  if (length > size_ - position_ || length % record_bytes != 0)
    throw BadInput("a section has a wrong length");
  return length / record_bytes;
}

void SectionStream::take(void* into, size_t bytes) {
  if (bytes > size_ - position_) throw BadInput("it is cut short");
  for (size_t done = 0; done < bytes;) {
    if (position_ == block_end_) read_block();
    const ByteView left = ByteView(block_).last(block_end_ - position_);
    const size_t count = std::min(bytes - done, left.size());
    std::memcpy(static_cast<uint8_t*>(into) + done, left.data(), count);
    done += count;
    position_ += count;
  }
}

void SectionStream::read_block() {
  block_.resize(std::min(kBlockBytes, size_ - block_end_));
  read_at_(block_end_, block_);
  hasher_.add(block_);
  block_end_ += block_.size();
}

}  // namespace ferry
