#pragma once

#include <cstring>
#include <string>

#include "base/bytes.h"
#include "base/error.h"

// The framing of every structured blob: a tag of eight letters, which names the kind and version,
// then arrays of plain records, each aligned so that it can be used where it lies. Records must
// have no padding, or equal contents would give unequal blobs.
namespace ferry {

inline constexpr size_t kSectionAlignment = 16;

class SectionWriter {
 public:
  explicit SectionWriter(std::string_view tag) : bytes_(tag.begin(), tag.end()) {
    FERRY_ASSERT(tag.size() == 8);
  }

  void add_bytes(ByteView section);
  template <PlainData T>
  void add(const std::vector<T>& records) {
    add_bytes(bytes_of(records));
  }
  template <PlainData T>
  void add_one(const T& record) {
    add_bytes(bytes_of(std::span<const T>(&record, 1)));
  }

  Bytes finish() && { return std::move(bytes_); }

 private:
  Bytes bytes_;
};

// Reads the sections in the order they were added. Throws BadInput, naming the blob, on any that
// does not fit.
class SectionReader {
 public:
  SectionReader(ByteView blob, std::string_view tag, std::string name);

  bool at_end() const { return position_ == blob_.size(); }
  ByteView next_bytes();
  template <PlainData T>
  std::span<const T> next() {
    static_assert(alignof(T) <= kSectionAlignment);
    const ByteView section = next_bytes();
    require(section.size() % sizeof(T) == 0, "a section holds part of a record");
    return {reinterpret_cast<const T*>(section.data()), section.size() / sizeof(T)};
  }
  template <PlainData T>
  std::vector<T> next_copy() {
    const std::span<const T> records = next<T>();
    return {records.begin(), records.end()};
  }
  template <PlainData T>
  const T& next_one() {
    const std::span<const T> records = next<T>();
    require(records.size() == 1, "a header has the wrong size");
    return records[0];
  }

  // For the caller's own checks of what the sections hold.
  void require(bool condition, const char* otherwise) const {
    if (!condition) throw BadInput("{}: is damaged: {}", name_, otherwise);
  }

 private:
  ByteView blob_;
  size_t position_;
  std::string name_;
};

}  // namespace ferry
