#pragma once

#include <sys/stat.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <limits>
#include <map>
#include <set>
#include <vector>

namespace ferry {

// The files that a source was read from, each with the version that was read. It holds the frames
// of a sequence to one version of each, and tells `ferry live` when to read its source again.
class FileVersions {
 public:
  struct Version {
    static Version of(const struct stat& status);

    uint64_t size = 0;
    uint64_t written = 0;  // In nanoseconds, modulo 2^52, so that JSON holds it.

    friend bool operator==(const Version&, const Version&) = default;
  };

  // The tiles of a UDIM set: all the files whose paths have a tile's number between these parts.
  struct Family {
    std::filesystem::path start;
    std::string ending;

    friend auto operator<=>(const Family&, const Family&) = default;
  };

  // While this lives, what its thread reads is no part of any source.
  class Aside {
   public:
    Aside();
    ~Aside();
    Aside(const Aside&) = delete;
    Aside& operator=(const Aside&) = delete;
  };

  // Every file that is stamped (stamp.h) or noted while `read` runs, on any thread, is one of the
  // source's, even if `read` throws. Only one call may be under way in a process.
  void record(const std::function<void()>& read);
  // Records, and then throws BadInput if any file so far is no longer as it was first read. One
  // that is gone has done no harm. It also throws for one that has been saved since the first call
  // under the name of one that an earlier call read, since it may hide that on a search path,
  // and for an asset's name that has resolved to two places.
  void watch(const std::function<void()>& read);

  // From now on `watch` also throws for a file that was saved after that time. So a sequence that
  // began then keeps to one version, though several processes read its frames.
  void began_at(double unix_seconds) { saved_before_ = std::min(saved_before_, unix_seconds); }

  // Whether a file has been saved, replaced or removed since it was read, or one that was
  // missing has appeared, or a family has other members.
  bool is_out_of_date() const;
  // Also heeds the files of an earlier reading, as they are now.
  void heed_files_of(const FileVersions& earlier);

  // These do nothing unless a reading is being recorded.
  static void note(const std::filesystem::path& path, Version version);
  static void note_missing(const std::filesystem::path& path);
  static void note_family(const Family& family);
  static void note_resolution(const std::string& name, const std::string& place);

 private:
  using Families = std::map<Family, std::vector<std::filesystem::path>>;

  static Families with_present_members(Families families);

  std::chrono::system_clock::time_point began_;
  double saved_before_ = std::numeric_limits<double>::infinity();
  std::map<std::filesystem::path, Version> first_read_;
  std::map<std::filesystem::path, Version> newly_read_;  // Since `watch` last checked.
  std::set<std::string> names_;                          // Of `first_read_`, without their folders.
  std::set<std::filesystem::path> missing_;
  Families families_;
  std::map<std::string, std::string> places_;  // Where each asset's name first resolved to.
  std::string republished_;                    // A name that has since resolved elsewhere.
};

}  // namespace ferry
