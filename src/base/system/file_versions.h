#pragma once

#include <sys/stat.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

namespace ferry {

// What one reading of a source found: its files, each with the version that was read, and whatever
// else it looked up. It tells `ferry live` when to read its source again, and a SourceVersion holds
// the readings of a sequence to one another.
class FileVersions {
 public:
  // Equal versions have equal content. All but the size are modulo 2^52, so that JSON holds them.
  struct Version {
    static Version of(const struct stat& status);
    // Returns nothing if the file cannot be opened. NFS may answer `stat` from its cache for a
    // minute after an edit, but this asks its server.
    static std::optional<Version> of_file(const std::filesystem::path& path);

    uint64_t size = 0;
    uint64_t written = 0;  // In nanoseconds.
    uint64_t inode = 0;
    uint64_t changed = 0;  // The time of its status, which no program can set.

    friend bool operator==(const Version&, const Version&) = default;
  };

  // The tiles of a UDIM set: all the files whose paths have a tile's number between these parts.
  struct Family {
    std::filesystem::path start;
    std::string ending;

    friend auto operator<=>(const Family&, const Family&) = default;
  };
  using Families = std::map<Family, std::set<std::filesystem::path>>;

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

  // Whether a file has been saved, replaced or removed since it was read, or one that was
  // missing has appeared, or a family has other members.
  bool is_out_of_date() const;
  // Also heeds the files of an earlier reading, as they are now.
  void heed_files_of(const FileVersions& earlier);

  // These do nothing unless a reading is being recorded.
  static void note(const std::filesystem::path& path, Version version);
  static void note_missing(const std::filesystem::path& path);
  static void note_family(const Family& family);
  // Of any other look-up, such as where a resolver finds an asset, or which tiles a set has.
  static void note_answer(const std::string& question, const std::string& answer);

 private:
  friend class SourceVersion;

  static Families with_present_members(Families families);

  std::chrono::system_clock::time_point began_;
  std::map<std::filesystem::path, Version> files_;  // All paths are absolute.
  std::set<std::filesystem::path> missing_;
  Families families_;
  std::map<std::string, std::string> answers_;
  std::string unsteady_;  // A file or a question that was not the same each time.
};

}  // namespace ferry
