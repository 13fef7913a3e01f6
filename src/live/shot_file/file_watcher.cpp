#include "live/shot_file/file_watcher.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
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

// It gets the group and the mode of the file that it is to replace.
void write_draft(const fs::path& path, const std::string& text, const fs::path& target) {
  File file = File::create(path);
  file.append(bytes_of(text));
  if (struct stat old{}; ::stat(target.c_str(), &old) == 0) {
    // Only root may keep another's ownership, but any member may keep the group.
    for (const uid_t owner : {old.st_uid, static_cast<uid_t>(-1)}) {
      if (::fchown(file.descriptor(), owner, old.st_gid) == 0) break;
    }
    ::fchmod(file.descriptor(), old.st_mode & ACCESSPERMS);
  }
  file.sync();
}

// An empty file has nothing to lose.
bool has_other_text(const fs::path& path, const std::string& text) {
  const Bytes now = fs::exists(path) ? read_file(path) : Bytes();
  return !now.empty() && text_of(now) != text;
}

// The kernel gives no lease on such a file. It tells only the file's owner, or root.
bool is_open_for_writing(const fs::path& path) {
  const File file = File::open(path);
  ::fcntl(file.descriptor(), F_SETSIG, SIGURG);  // The usual signal of a broken lease is fatal.
  return ::fcntl(file.descriptor(), F_SETLEASE, F_RDLCK) != 0 && errno == EAGAIN;
}

bool rename_with(unsigned flags, const fs::path& from, const fs::path& to) {
  return ::renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), flags) == 0;
}

// If the other program has saved yet again meanwhile, its newer file has to go back in turn.
void put_back(const fs::path& draft, const fs::path& target, File placed) {
  for (;;) {
    File displaced = File::open(draft);
    struct stat expected {};
    struct stat found {};
    if (!rename_with(RENAME_EXCHANGE, draft, target)) return fs::rename(draft, target);
    if (::fstat(placed.descriptor(), &expected) != 0 || ::stat(draft.c_str(), &found) != 0 ||
        found.st_ino == expected.st_ino)
      return;
    placed = std::move(displaced);
  }
}

// Renames the draft to `target`, unless another program has saved that, or is doing so. No look
// beforehand can be sure of that, so the two are exchanged, and the look is at what came out.
bool replace_unless_saved(const fs::path& draft, const fs::path& target, const std::string& seen) {
  if (has_other_text(target, seen)) return false;
  File ours = File::open(draft);
  if (rename_with(RENAME_NOREPLACE, draft, target)) return true;
  if (!rename_with(RENAME_EXCHANGE, draft, target)) {
    fs::rename(draft, target);  // NFS has no other kind of rename.
    return true;
  }
  bool is_as_seen = false;
  try {
    is_as_seen = !is_open_for_writing(draft) && !has_other_text(draft, seen);
  } catch (const Error&) {
    fs::rename(draft, target);
    throw;
  }
  if (!is_as_seen) put_back(draft, target, std::move(ours));
  return is_as_seen;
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
  check_writable(target);
  const Draft draft(target);
  write_draft(draft.path(), text, target);
  // Other sessions wait from here until the rename, if the file system has such locks.
  File folder = File::open(fs::absolute(target).parent_path());
  wait_for_other_saves(folder);
  const bool is_saved = replace_unless_saved(draft.path(), target, text_);
  folder.sync();
  if (!is_saved)
    throw BadInput("another program has just saved the file; save again, to add your changes");
  text_ = std::move(text);
}

}  // namespace ferry
