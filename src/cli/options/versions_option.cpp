#include "cli/options/versions_option.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/hash.h"
#include "base/system/file.h"

namespace ferry {
namespace {

// The tasks may run as several users. Whoever may write the folder could replace the file anyway.
void open_as_far_as_its_folder(const File& file) {
  struct stat folder {};
  if (::stat(std::filesystem::absolute(file.path()).parent_path().c_str(), &folder) == 0)
    ::fchmod(file.descriptor(), folder.st_mode & DEFFILEMODE);
}

// It makes an empty file if there is none. Whoever had the lock before may have replaced the file.
File lock_present_file(const std::filesystem::path& path) {
  for (;;) {
    File file(path, ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666));
    if (file.descriptor() >= 0 && file.size() == 0) open_as_far_as_its_folder(file);
    struct stat locked {};
    if (file.descriptor() < 0 || ::flock(file.descriptor(), LOCK_EX) != 0 ||
        ::fstat(file.descriptor(), &locked) != 0) {
      throw Failure("{}: cannot lock: {}", path.string(), std::generic_category().message(errno));
    }
    if (FileVersions::Version::of_file(path) == FileVersions::Version::of(locked)) return file;
  }
}

SourceVersion version_in(const File& file) try {
  Bytes bytes(file.size());
  file.read_at(0, bytes);
  return bytes.empty() ? SourceVersion() : SourceVersion::decode(bytes);
} catch (const BadInput& error) {
  throw BadInput("{}: {}", file.path().string(), error.what());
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

// It is empty if there is none.
std::filesystem::path VersionsOption::file_for(const std::string& scene,
                                               const std::string& output) const {
  if (!file_.empty() || !saved_before_ || output.empty()) return file_;
  const uint64_t launch =
      hash_text(fmt::format("{} {}", *saved_before_, std::filesystem::absolute(scene).string()));
  return common_folder_of(output) / fmt::format(".ferry-versions-{:016x}", launch);
}

void VersionsOption::learn(const ShotOptions& shot, const std::string& scene,
                           const std::string& output) const {
  const std::filesystem::path path = file_for(scene, output);
  if (path.empty()) return;
  check_writable(path);
  shot.source_version().merge(version_in(lock_present_file(path)));
}

void VersionsOption::share(const ShotOptions& shot, const std::string& scene,
                           const std::string& output) const {
  const std::filesystem::path path = file_for(scene, output);
  if (path.empty()) return;
  const File lock = lock_present_file(path);
  SourceVersion all = version_in(lock);
  const Bytes before = all.encode();
  all.add(shot.all_that_was_read());
  const Bytes after = all.encode();
  if (after == before) return;
  AtomicFile next(path);
  open_as_far_as_its_folder(next.draft());
  next.draft().append(after);
  next.commit();
}

}  // namespace ferry
