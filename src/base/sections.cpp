#include "base/sections.h"

#include "base/section_stream.h"

namespace ferry {

void SectionWriter::add_bytes(ByteView section) {
  const uint64_t length = section.size();
  bytes_.resize(records_start(bytes_.size()));
  std::memcpy(bytes_.data() + bytes_.size() - sizeof(length), &length, sizeof(length));
  bytes_.insert(bytes_.end(), section.begin(), section.end());
}

void SectionWriter::add_optional(ByteView section) {
  if (section.empty()) {
    ++withheld_;
    return;
  }
  for (; withheld_ > 0; --withheld_) add_bytes({});
  add_bytes(section);
}

SectionReader::SectionReader(ByteView blob, std::string name)
    : blob_(blob), position_(kTagBytes), name_(std::move(name)) {
  FERRY_ASSERT(reinterpret_cast<uintptr_t>(blob.data()) % kSectionAlignment == 0);
}

void SectionReader::require_tag(std::string_view tag) const {
  require(
      has_tag(tag),
      "it is of another kind, or from another version of Ferry; bake the scene and push it again");
}

void SectionReader::require_known(bool condition) const {
  if (!condition)
    throw BadInput("{}: is damaged, or uses what only a later version of Ferry knows", name_);
}

ByteView SectionReader::next_bytes() {
  const size_t start = records_start(position_);
  require(start <= blob_.size(), "it is cut short");
  uint64_t length = 0;
  std::memcpy(&length, blob_.data() + start - sizeof(length), sizeof(length));
  require(length <= blob_.size() - start, "it is cut short");
  position_ = start + length;
  return blob_.subspan(start, length);
}

}  // namespace ferry
