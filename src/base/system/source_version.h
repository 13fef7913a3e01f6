#pragma once

#include <limits>

#include "base/bytes.h"
#include "base/system/file_versions.h"

namespace ferry {

// Holds the frames of a sequence to one version of their source. It has all that their readings
// found, and takes a further reading only if all of that is still true. So every frame so far shows
// the source as it is at the latest reading. See journal/one-version.md.
//
// Whatever adds to it throws BadInput, with the name of what has changed. A file that is gone has
// done no harm, unless the later reading looked for it.
class SourceVersion {
 public:
  // A file is known by its content, so it may be touched, linked or copied. But each reading adds
  // digests of only this much, from the smallest file up. Any other must keep its status, but
  // for a change of its links, mode or owner.
  static constexpr uint64_t kMostBytesToDigest = uint64_t{256} << 20;

  // Adds what `read` finds, as FileVersions::record has it.
  void watch(const std::function<void()>& read);
  // Adds a file that `read` reads, and nothing else that is read meanwhile.
  void watch_file(const std::filesystem::path& path, const std::function<void()>& read);
  void add_answer(const std::string& question, const std::string& answer);
  void add(const SourceVersion& later);
  // Adds what other readings found, and does not ask whether that is still true.
  void merge(const SourceVersion& other);

  // All that has had an answer, each followed by a zero byte. A reading asks again those that only
  // it can, such as a resolver's.
  std::string questions() const;

  // From now on, a file that was saved after that time counts as changed.
  void began_at(double unix_seconds) { saved_before_ = std::min(saved_before_, unix_seconds); }

  Bytes encode() const;
  // Throws BadInput if `encode` did not give these bytes.
  static SourceVersion decode(ByteView bytes);

 private:
  struct Content {
    FileVersions::Version version;
    uint64_t digest = 0;  // These two are zero if they are unknown.
    uint64_t access = 0;  // A hash of its count of links, its mode and its owner.
  };

  static void require_same(const std::filesystem::path& path, Content& known, Content seen);
  void add_reading(FileVersions reading);
  void require_still_true(const SourceVersion& latest);

  std::map<std::filesystem::path, Content> files_;
  std::set<std::filesystem::path> missing_;
  FileVersions::Families families_;
  std::map<std::string, std::string> answers_;
  double saved_before_ = std::numeric_limits<double>::infinity();
};

}  // namespace ferry
