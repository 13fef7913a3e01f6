#include "live/shot_file/file_watcher.h"

#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <thread>

#include "base/error.h"
#include "base/system/file.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

// Two saves within one tick of a file system's clock may leave the same stamp. So for this long
// after a change, the text itself is compared.
constexpr std::chrono::seconds kCoarsestTick{2};
constexpr std::chrono::seconds kLongestSave{2};
constexpr std::chrono::milliseconds kLockPeriod{5};

// A lock that is held for longer than a save takes is not that of a save, and may never be freed.
void wait_for_other_saves(const File& folder) {
  const auto end = std::chrono::steady_clock::now() + kLongestSave;
  while (::flock(folder.descriptor(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK &&
         std::chrono::steady_clock::now() < end)
    std::this_thread::sleep_for(kLockPeriod);
}

}  // namespace

std::optional<std::string> FileWatcher::poll() {
  struct stat status {};
  if (::stat(path_.c_str(), &status) != 0 || status.st_size == 0) return std::nullopt;
  seen_at_ = Clock::now();
  const std::array<int64_t, 4> stamp = {static_cast<int64_t>(status.st_ino), status.st_size,
                                        status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
  if (stamp != stamp_) {
    stamp_ = stamp;
    stamped_at_ = Clock::now();
  } else if (Clock::now() - stamped_at_ > kCoarsestTick) {
    return std::nullopt;
  }
  const Bytes bytes = read_file(path_);
  if (bytes.empty() || text_of(bytes) == text_) return std::nullopt;
  text_ = text_of(bytes);
  return text_;
}

bool FileWatcher::has_gone() const { return seen_at_ && Clock::now() - *seen_at_ > kLongestSave; }

void FileWatcher::save(std::string text) {
  const fs::path target = fs::weakly_canonical(path_);
  AtomicFile file(target);
  file.draft().append(bytes_of(text));
  if (struct stat old{}; ::stat(target.c_str(), &old) == 0) {
    // Only root may keep another's ownership, but any member may keep the group.
    const int draft = file.draft().descriptor();
    for (const uid_t owner : {old.st_uid, static_cast<uid_t>(-1)}) {
      if (::fchown(draft, owner, old.st_gid) == 0) break;
    }
    ::fchmod(draft, old.st_mode & ACCESSPERMS);
  }
  // The sync is slow, so the last look comes after it. Other sessions wait from then until the
  // rename, if the file system has such locks.
  file.draft().sync();
  const File folder = File::open(fs::absolute(target).parent_path());
  wait_for_other_saves(folder);
  if (const Bytes now = fs::exists(target) ? read_file(target) : Bytes();
      !now.empty() && text_of(now) != text_)
    throw BadInput("another program has just saved the file; save again, to add your changes");
  file.commit();
  text_ = std::move(text);
}

}  // namespace ferry
