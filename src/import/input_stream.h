#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string_view>

#include "base/system/file.h"
#include "base/system/stamp.h"

struct gzFile_s;

namespace ferry {

// A file, gzipped or not, read from front to back through a window of fixed size. Throws BadInput,
// naming the file, if it is missing or its compression is damaged, or it has changed since it was
// opened, or since the stamp that was given.
class InputStream {
 public:
  static constexpr size_t kMaxPeek = 1 << 16;

  explicit InputStream(const std::filesystem::path& path, Stamp stamp = {});

  // What comes next: at least `count` bytes, unless the file ends sooner. The view lasts until the
  // next call of `peek`.
  std::string_view peek(size_t count) {
    if (end_ - begin_ < count) refill();
    return {window_.get() + begin_, end_ - begin_};
  }
  // `count` must be no more than the last `peek` gave.
  void skip(size_t count) { begin_ += count; }

  uint64_t offset() const { return window_offset_ + begin_; }
  const std::string& name() const { return name_; }

 private:
  void refill();

  std::string name_;
  Stamp stamp_;
  std::optional<File> opened_;  // What `file_` reads.
  std::unique_ptr<gzFile_s, int (*)(gzFile_s*)> file_;
  std::unique_ptr<char[]> window_;
  uint64_t window_offset_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
  bool exhausted_ = false;
};

// Text from a file, shortened and made safe to put in a message.
std::string printable(std::string_view text);

}  // namespace ferry
