#include "cli/options/versions_option.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/hash.h"
#include "base/system/file.h"

namespace ferry {
namespace {

// It makes an empty file if there is none. Whoever had the lock before may have replaced the file.
File lock_present_file(const std::filesystem::path& path) {
  for (;;) {
    File file(path, ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666));
    struct stat locked {};
    if (file.descriptor() < 0 || ::flock(file.descriptor(), LOCK_EX) != 0 ||
        ::fstat(file.descriptor(), &locked) != 0) {
      throw Failure("{}: cannot lock: {}", path.string(), std::generic_category().message(errno));
    }
    if (FileVersions::Version::of_file(path) == FileVersions::Version::of(locked)) return file;
  }
}

void add_to_shared_file(const std::filesystem::path& path, const SourceVersion& read) {
  check_writable(path);
  const File file = lock_present_file(path);
  Bytes before(file.size());
  file.read_at(0, before);
  SourceVersion all;
  try {
    if (!before.empty()) all = SourceVersion::decode(before);
  } catch (const BadInput& error) {
    throw BadInput("{}: {}", path.string(), error.what());
  }
  all.add(read);
  if (const Bytes after = all.encode(); after != before) write_file_atomically(path, after);
}

// The innermost folder that is the same for every frame.
std::filesystem::path common_folder_of(const std::string& output) {
  std::filesystem::path one = numbered(output, 0);
  std::filesystem::path other = numbered(output, 1);
  do {
    one = one.parent_path();
    other = other.parent_path();
  } while (one != other);
  return one;
}

}  // namespace

void VersionsOption::add_to(CLI::App& command, ShotOptions& shot) {
  command
      .add_option("--versions", file_,
                  "Keep what this frame reads in this file, and exit 2 if an earlier frame read "
                  "another version. Frames that are submitted one by one are then of one version")
      ->type_name("FILE")
      ->needs("--frames")
      ->excludes("--write");
  const auto take = [this, &shot](double time) {
    saved_before_ = time;
    shot.source_version().began_at(time);
  };
  command
      .add_option_function<double>(
          "--saved-before", take,
          "Exit 2 if any file of the source was saved after this Unix time. Frames with the same "
          "time also share a hidden file of --versions, beside their images")
      ->type_name("SECONDS")
      ->needs("--frames");
}

void VersionsOption::share(const ShotOptions& shot, const std::string& scene,
                           const std::string& output) const {
  if (!file_.empty()) return add_to_shared_file(file_, shot.all_that_was_read());
  if (!saved_before_ || output.empty()) return;
  const uint64_t launch =
      hash_text(fmt::format("{} {}", *saved_before_, std::filesystem::absolute(scene).string()));
  add_to_shared_file(common_folder_of(output) / fmt::format(".ferry-versions-{:016x}", launch),
                     shot.all_that_was_read());
}

}  // namespace ferry
