#pragma once

#include <cstring>
#include <string>

#include "base/bytes.h"
#include "base/error.h"

// The framing of every structured blob: a tag of eight letters, which names the kind and version,
// then arrays of plain records, each aligned so that it can be used where it lies. Records must
// have no padding, or equal contents would give unequal blobs.
namespace ferry {

inline constexpr size_t kTagBytes = 8;
inline constexpr size_t kSectionAlignment = 16;

// A struct of sections is a template on one of these two.
template <typename T>
using OwnedArray = std::vector<T>;
template <typename T>
using ViewedArray = std::span<const T>;

// A view of records of a type that gains members at its end from one version to the next. Members
// that a stored record lacks have their defaults.
template <PlainData T>
class GrowingRecords {
 public:
  GrowingRecords() = default;
  GrowingRecords(const void* first, uint32_t count, uint32_t record_bytes)
      : first_(static_cast<const uint8_t*>(first)), count_(count), record_bytes_(record_bytes) {}

  size_t size() const { return count_; }
  bool empty() const { return count_ == 0; }
  T operator[](size_t index) const {
    T record;
    void* const into = &record;
    // A copy of a constant size is inlined.
    if (record_bytes_ == sizeof(T)) [[likely]] {
      std::memcpy(into, first_ + index * sizeof(T), sizeof(T));
    } else {
      std::memcpy(into, first_ + index * record_bytes_, record_bytes_);
    }
    return record;
  }

 private:
  const uint8_t* first_ = nullptr;
  uint32_t count_ = 0;
  uint32_t record_bytes_ = 0;
};

class SectionWriter {
 public:
  explicit SectionWriter(std::string_view tag) : bytes_(tag.begin(), tag.end()) {
    FERRY_ASSERT(tag.size() == kTagBytes);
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
  // It takes no room if it and all after it are empty. So a format can gain such a section at its
  // end, and blobs that do not use it keep their bytes. Only more of its kind may follow it.
  void add_optional(ByteView section);

  Bytes finish() && { return std::move(bytes_); }

 private:
  Bytes bytes_;
  size_t withheld_ = 0;  // Empty optional sections.
};

// Reads the sections in the order they were added. Throws BadInput, naming the blob, on any that
// does not fit.
class SectionReader {
 public:
  // For a blob that may have one of several tags.
  SectionReader(ByteView blob, std::string name);
  SectionReader(ByteView blob, std::string_view tag, std::string name)
      : SectionReader(blob, std::move(name)) {
    require_tag(tag);
  }

  bool has_tag(std::string_view tag) const { return text_of(blob_).starts_with(tag); }
  void require_tag(std::string_view tag) const;
  size_t position() const { return position_; }
  bool at_end() const { return position_ == blob_.size(); }
  // After the last optional section. A blob that has more would be rendered without them.
  void require_end() const { require_known(at_end()); }

  ByteView next_bytes();
  template <PlainData T>
  std::span<const T> next() {
    return records_in<T>(next_bytes());
  }
  template <PlainData T>
  void read_optional(std::span<const T>& records) {
    records = records_in<T>(next_optional_bytes());
  }
  // It has `count` records, or none.
  template <PlainData T>
  void read_optional(GrowingRecords<T>& records, size_t count) {
    const ByteView section = next_optional_bytes();
    records = {};
    if (section.empty()) return;
    require(count > 0 && count <= UINT32_MAX && section.size() % (count * alignof(T)) == 0,
            "a section holds part of a record");
    require_known(section.size() / count <= sizeof(T));
    records = {section.data(), static_cast<uint32_t>(count),
               static_cast<uint32_t>(section.size() / count)};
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
  void require_known(bool condition) const;
  ByteView next_optional_bytes() { return at_end() ? ByteView() : next_bytes(); }
  template <PlainData T>
  std::span<const T> records_in(ByteView section) const {
    static_assert(alignof(T) <= kSectionAlignment);
    require(section.size() % sizeof(T) == 0, "a section holds part of a record");
    return {reinterpret_cast<const T*>(section.data()), section.size() / sizeof(T)};
  }

  ByteView blob_;
  size_t position_;
  std::string name_;
};

}  // namespace ferry
