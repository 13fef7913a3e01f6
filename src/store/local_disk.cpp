#include "store/local_disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <memory>
#include <thread>

#include "base/error.h"
#include "base/hash.h"
#include "base/units.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPieceBytes = kMegabyte;
constexpr int kLockTries = 60;
constexpr std::chrono::milliseconds kLockPause{50};
constexpr size_t kBlockBytes = 4 * kKilobyte;
constexpr size_t kLeastDirectBytes = 128 * kKilobyte;
// A smaller write waits in the page cache for the commit, which saves it a trip to the disk.
constexpr size_t kLeastFlushedBytes = 256 * kKilobyte;

[[noreturn]] void fail(const fs::path& path, const char* action,
                       std::error_code error = {errno, std::generic_category()}) {
  throw Failure("{}: cannot {}: {}", path.string(), action, error.message());
}

// Only a missing file is BadInput. A caller may delete a file that gives BadInput, so running out
// of descriptors must not give it.
File open_file(const fs::path& path, int flags) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, 0666);
  if (descriptor >= 0) return {path, descriptor};
  if (errno == ENOENT && (flags & O_CREAT) == 0) throw BadInput("{}: is missing", path.string());
  fail(path, "open");
}

void sync_names(const fs::path& folder) { open_file(folder, O_RDONLY).sync(); }

void make_durable_folder(const fs::path& folder) {
  std::error_code error;
  if (!fs::exists(folder.parent_path(), error)) make_durable_folder(folder.parent_path());
  fs::create_directory(folder, error);
  if (error) fail(folder, "create", error);
  sync_names(folder.parent_path());
}

File claim(const fs::path& root) {
  std::error_code error;
  const bool is_new = !fs::exists(root, error);
  make_durable_folder(root);
  // Not every file system has permissions, so a failure here is no reason to stop.
  if (is_new) fs::permissions(root, fs::perms::owner_all, error);
  std::optional<File> lock = try_lock_folder(root);
  // A worker that was killed keeps its lock until the kernel has ended its reads.
  for (int tries = 0; !lock && tries < kLockTries; ++tries) {
    std::this_thread::sleep_for(kLockPause);
    lock = try_lock_folder(root);
  }
  if (!lock) throw Failure("{}: another worker is using this folder", root.string());
  return std::move(*lock);
}

// Whether the open folder lives on, but no longer at its path. What was written there would not be
// in it, and may be another worker's.
bool has_moved(const File& folder) {
  struct stat held {};
  struct stat there {};
  return fstat(folder.descriptor(), &held) == 0 && held.st_nlink > 0 &&
         (stat(folder.path().c_str(), &there) != 0 || there.st_dev != held.st_dev ||
          there.st_ino != held.st_ino);
}

// Machines made from one image share a machine id and device numbers, but never a boot id.
uint64_t volume_of(const File& file) {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  struct stat status {};
  if (fstat(file.descriptor(), &status) != 0) fail(file.path(), "examine");
  return hash_of(hash_text(boot), status.st_dev);
}

// Reads all but the last blocks of a big range with direct I/O, and returns how many bytes that
// was. Whole blocks are read to an aligned place within the range, and then moved down. On any
// failure it returns zero, and the caller reads everything.
size_t read_bulk_directly(const fs::path& path, uint64_t offset, std::span<uint8_t> into,
                          CallTimer::Call& call) {
  if (into.size() < kLeastDirectBytes) return 0;
  void* place = into.data();
  size_t room = into.size();
  std::align(kBlockBytes, kBlockBytes, place, room);
  const size_t size = room / kBlockBytes * kBlockBytes;
  const size_t unwanted = offset % kBlockBytes;
  const File file(path, open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  for (size_t done = 0; done < size; done += kPieceBytes) {
    const size_t piece = std::min(kPieceBytes, size - done);
    if (pread(file.descriptor(), static_cast<uint8_t*>(place) + done, piece,
              static_cast<off_t>(offset - unwanted + done)) != static_cast<ssize_t>(piece)) {
      return 0;
    }
    call.note_progress();
  }
  std::memmove(into.data(), static_cast<uint8_t*>(place) + unwanted, size - unwanted);
  return size - unwanted;
}

// Dirty pages cannot be dropped. This promises nothing about a power loss.
void flush_and_drop(const File& file) {
  constexpr unsigned kAndWait =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  if (sync_file_range(file.descriptor(), 0, 0, kAndWait) != 0 && errno != ENOSYS) {
    fail(file.path(), "write");
  }
  file.drop_cache();
}

}  // namespace

LocalDisk::LocalDisk(const fs::path& root)
    : root_(fs::absolute(root)), lock_(claim(root_)), volume_(volume_of(lock_)) {
  // The last owner may have been killed between a rename and its sync, and what is listed now will
  // be taken as safe.
  for (const fs::directory_entry& entry : fs::directory_iterator(root_)) {
    if (entry.is_directory() && entry.path().filename() != "lost+found") sync_names(entry.path());
  }
}

std::vector<Disk::Entry> LocalDisk::list(const std::string& folder) const {
  CallTimer::Call call(timer_);
  std::vector<Entry> entries;
  std::error_code error;
  for (fs::directory_iterator file(root_ / folder, error), end; file != end;
       file.increment(error)) {
    std::error_code not_a_file;
    const uint64_t bytes = file->file_size(not_a_file);
    if (!not_a_file) entries.push_back({file->path().filename(), bytes});
    call.note_progress();
  }
  if (error && error != std::errc::no_such_file_or_directory) fail(root_ / folder, "list", error);
  std::ranges::sort(entries, {}, &Entry::name);
  return entries;
}

void LocalDisk::read_at(const std::string& name, uint64_t offset, std::span<uint8_t> into) const {
  CallTimer::Call call(timer_);
  const File file = open_file(root_ / name, O_RDONLY);
  posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_RANDOM);
  for (size_t done = read_bulk_directly(file.path(), offset, into, call); done < into.size();
       done += kPieceBytes) {
    file.read_at(offset + done, into.subspan(done, std::min(kPieceBytes, into.size() - done)));
    file.drop_cache();
    call.note_progress();
  }
  moved_bytes_ += into.size();
}

void LocalDisk::try_reading(std::span<Piece> pieces) const {
  direct_.read(root_, pieces);
  for (const Piece& piece : pieces) moved_bytes_ += piece.was_read ? piece.into.size() : 0;
}

void LocalDisk::write_at(const std::string& name, uint64_t offset, ByteView bytes) {
  CallTimer::Call call(timer_);
  File file = open_file(prepare(name), O_WRONLY | O_CREAT);
  for (size_t done = 0; done < bytes.size(); done += kPieceBytes) {
    const ByteView piece = bytes.subspan(done, std::min(kPieceBytes, bytes.size() - done));
    file.write_at(offset + done, piece);
    if (piece.size() >= kLeastFlushedBytes) flush_and_drop(file);
    moved_bytes_ += piece.size();
    call.note_progress();
  }
}

void LocalDisk::flush(const std::string& name) {
  const CallTimer::Call call(timer_);
  flush_and_drop(open_file(root_ / name, O_WRONLY));
}

void LocalDisk::commit(const std::string& from, const std::string& to) {
  CallTimer::Call call(timer_);
  const fs::path source = root_ / from;
  const fs::path target = prepare(to);
  File file = open_file(source, O_WRONLY);
  file.sync();
  file.drop_cache();
  call.note_progress();
  if (rename(source.c_str(), target.c_str()) != 0) fail(target, "replace");
  sync_names(target.parent_path());
  call.note_progress();
  if (source.parent_path() != target.parent_path()) sync_names(source.parent_path());
}

void LocalDisk::remove(const std::string& name) {
  const CallTimer::Call call(timer_);
  if (!has_moved(lock_)) unlink((root_ / name).c_str());
}

Disk::Space LocalDisk::space() const {
  const CallTimer::Call call(timer_);
  std::error_code error;
  const fs::space_info space = fs::space(root_, error);
  if (error) fail(root_, "measure", error);
  return {space.available, volume_, space.capacity};
}

fs::path LocalDisk::prepare(const std::string& name) {
  if (has_moved(lock_)) throw Failure("{}: has been moved or unmounted", root_.string());
  fs::path path = root_ / name;
  const fs::path folder = path.parent_path();
  const std::lock_guard lock(mutex_);
  std::error_code error;
  if (!durable_folders_.contains(folder) || !fs::exists(folder, error)) {
    make_durable_folder(folder);
    durable_folders_.insert(folder);
  }
  return path;
}

}  // namespace ferry
