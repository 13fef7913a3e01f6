#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "base/bytes.h"
#include "base/system/stamp.h"

namespace ferry {

// Bytes that are read by range, from part of a file or from memory. It holds no file open unless
// asked, so a scene may keep any number. Copies are cheap, and any thread may read.
class ByteSource {
 public:
  using Reader = std::function<void(uint64_t offset, std::span<uint8_t> into)>;

  // Throws BadInput if the file is missing or is not a regular file.
  static ByteSource of_file(const std::filesystem::path& path);
  static ByteSource of_memory(Bytes bytes, std::string name);
  static ByteSource of_reader(Reader reader, uint64_t size, std::string name);

  // The same bytes, for many small reads: their file stays open while the result lives.
  ByteSource held_open() const;

  // For messages.
  const std::string& name() const { return name_; }
  uint64_t size() const { return size_; }
  // Unknown unless the bytes are a file's.
  const Stamp& stamp() const { return stamp_; }
  bool contains(uint64_t offset, uint64_t size) const {
    return offset <= size_ && size <= size_ - offset;
  }

  // These throw BadInput if the range runs past the end, or the file has changed since `of_file`.
  ByteSource slice(uint64_t offset, uint64_t size, std::string name) const;
  void read_at(uint64_t offset, std::span<uint8_t> into) const;
  Bytes read(uint64_t offset, uint64_t size) const;

 private:
  ByteSource() = default;
  void require(uint64_t offset, uint64_t size) const;

  std::string name_;
  std::filesystem::path path_;
  Reader reader_;  // Empty for a file that is opened for each read.
  uint64_t start_ = 0;
  uint64_t size_ = 0;
  Stamp stamp_;
  Stamp file_stamp_;  // Of the whole file.
};

}  // namespace ferry
