#pragma once

#include <sys/stat.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <set>

namespace ferry {

// Holds several readings of a source, such as the frames of a sequence, to one version of each of
// its files.
class FileVersions {
 public:
  struct Version {
    static Version of(const struct stat& status);

    uint64_t size = 0;
    uint64_t written = 0;  // In nanoseconds, modulo 2^52, so that JSON holds it.

    friend bool operator==(const Version&, const Version&) = default;
  };

  // Every file that is stamped (stamp.h) or noted while `read` runs, on any thread, is one of the
  // source's. Throws BadInput if any of them so far is no longer as it was first read. One that is
  // gone has done no harm. It also throws for one that has been saved since the first call under
  // the name of one that an earlier call read, since it may hide that on a search path.
  // Only one call may be under way in a process.
  void watch(const std::function<void()>& read);

  // It does nothing unless a reading is being watched.
  static void note(const std::filesystem::path& path, Version version);

 private:
  std::chrono::system_clock::time_point began_;
  std::map<std::filesystem::path, Version> first_read_;
  std::map<std::filesystem::path, Version> newly_read_;  // In the call that is under way.
  std::set<std::string> names_;                          // Of `first_read_`, without their folders.
};

}  // namespace ferry
