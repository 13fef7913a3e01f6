#pragma once

#include <filesystem>

#include "base/hash.h"

namespace ferry {

class File;

// Stands for the content of some files, and for what is made from them, without reading them. It is
// a hash of their paths, sizes and times, so equal stamps mean equal content, as they do for git.
// A default Stamp is unknown, and so is any that is derived from it.
struct Stamp {
  // It is unknown if the file cannot be examined. If the file was written so lately that a further
  // write might leave its times as they are, this waits until that can no longer happen.
  static Stamp of_file(const std::filesystem::path& path);

  // Call it after reading. If this stamp is known, it throws BadInput unless it is still that of
  // the open file, so that nothing that was read is ever taken for the content of another.
  void require_unchanged(const File& file) const;

  explicit operator bool() const { return exact != 0; }

  // For what is made from this content in a way that `parameters` describes completely.
  Stamp with(uint64_t parameters) const {
    return with(Stamp{hash_of(parameters) | 1, hash_of(parameters) | 1});
  }
  // For what is made from both.
  Stamp with(const Stamp& other) const {
    if (!*this || !other) return {};
    return {hash_of(exact, other.exact) | 1, hash_of(of_copies, other.of_copies) | 1};
  }

  uint64_t exact = 0;
  // This leaves out the time of the last status change, which no copy of a file can keep. It misses
  // an edit that keeps the size and the modification time, so it only names a file within one push.
  uint64_t of_copies = 0;
};

// A hash that is equal only for the same build of this program, on any machine.
uint64_t program_hash();

}  // namespace ferry
