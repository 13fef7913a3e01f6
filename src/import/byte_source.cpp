#include "import/byte_source.h"

#include <algorithm>
#include <memory>

#include "base/error.h"
#include "base/system/file.h"

namespace ferry {

ByteSource ByteSource::of_file(const std::filesystem::path& path) {
  // Opening a pipe would wait for ever.
  std::error_code ignored;
  if (std::filesystem::is_other(path, ignored)) {
    throw BadInput("{}: is not a regular file", path.string());
  }
  ByteSource source;
  source.name_ = path.string();
  source.path_ = path;
  source.stamp_ = source.file_stamp_ = Stamp::of_file(path);
  const File file = File::open(path);
  source.size_ = file.size();
  source.file_stamp_.require_unchanged(file);
  return source;
}

ByteSource ByteSource::of_memory(Bytes bytes, std::string name) {
  const auto memory = std::make_shared<const Bytes>(std::move(bytes));
  const auto copy = [memory](uint64_t offset, std::span<uint8_t> into) {
    std::copy_n(memory->data() + offset, into.size(), into.data());
  };
  return of_reader(copy, memory->size(), std::move(name));
}

ByteSource ByteSource::of_reader(Reader reader, uint64_t size, std::string name) {
  ByteSource source;
  source.name_ = std::move(name);
  source.reader_ = std::move(reader);
  source.size_ = size;
  return source;
}

ByteSource ByteSource::held_open() const {
  if (reader_) return *this;
  ByteSource source = *this;
  const auto file = std::make_shared<const File>(File::open(path_));
  source.reader_ = [file, stamp = file_stamp_](uint64_t offset, std::span<uint8_t> into) {
    file->read_at(offset, into);
    stamp.require_unchanged(*file);
  };
  return source;
}

void ByteSource::require(uint64_t offset, uint64_t size) const {
  if (!contains(offset, size)) {
    throw BadInput("{}: is cut short: it has {} bytes, and {} are needed from byte {}", name_,
                   size_, size, offset);
  }
}

ByteSource ByteSource::slice(uint64_t offset, uint64_t size, std::string name) const {
  require(offset, size);
  ByteSource part = *this;
  part.name_ = std::move(name);
  part.start_ += offset;
  part.size_ = size;
  part.stamp_ = stamp_.with(hash_of(offset, size));
  return part;
}

void ByteSource::read_at(uint64_t offset, std::span<uint8_t> into) const {
  require(offset, into.size());
  if (reader_) {
    reader_(start_ + offset, into);
  } else {
    const File file = File::open(path_);
    file.read_at(start_ + offset, into);
    file_stamp_.require_unchanged(file);
  }
}

Bytes ByteSource::read(uint64_t offset, uint64_t size) const {
  require(offset, size);
  Bytes bytes(size);
  read_at(offset, bytes);
  return bytes;
}

}  // namespace ferry
