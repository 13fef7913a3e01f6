#include "base/system/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "base/error.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

std::string last_error() { return std::generic_category().message(errno); }

constexpr const char* kOwnDescriptors = "/proc/self/fd";

[[noreturn]] void fail(const fs::path& path, const char* action) {
  throw Failure("{}: cannot {}: {}", path.string(), action, last_error());
}

// A rename would put a plain file in the place of a pipe, a device, or a link such as /dev/stdout.
const fs::path& replaceable(const fs::path& path) {
  std::error_code ignored;
  if (fs::is_other(path, ignored) || fs::read_symlink(path, ignored).native().starts_with("/proc/"))
    throw BadInput("{}: is a pipe or a device, not a file", path.string());
  return path;
}

}  // namespace

File::File(fs::path path, int descriptor) : path_(std::move(path)), descriptor_(descriptor) {}

File File::open(const fs::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) throw BadInput("{}: cannot open: {}", path.string(), last_error());
  return {path, descriptor};
}

File File::create(const fs::path& path) { return create(path, path); }

File File::create(const fs::path& path, const fs::path& shown_as) {
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0666);
  if (descriptor < 0) fail(shown_as, "create");
  return {shown_as, descriptor};
}

File::File(File&& other) noexcept { *this = std::move(other); }

File& File::operator=(File&& other) noexcept {
  std::swap(path_, other.path_);
  std::swap(descriptor_, other.descriptor_);
  std::swap(appended_, other.appended_);
  return *this;
}

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

uint64_t File::size() const {
  struct stat status {};
  if (::fstat(descriptor_, &status) != 0) fail(path_, "measure");
  if (S_ISDIR(status.st_mode)) throw BadInput("{}: is a folder, not a file", path_.string());
  return status.st_size;
}

void File::read_at(uint64_t offset, std::span<uint8_t> into) const {
  while (!into.empty()) {
    const ssize_t count =
        ::pread(descriptor_, into.data(), into.size(), static_cast<off_t>(offset));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) fail(path_, "read");
    if (count == 0) throw BadInput("{}: is cut short at byte {}", path_.string(), size());
    offset += count;
    into = into.subspan(count);
  }
}

void File::write_at(uint64_t offset, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t count =
        ::pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) fail(path_, "write");
    offset += count;
    bytes = bytes.subspan(count);
  }
}

void File::append(ByteView bytes) {
  write_at(appended_, bytes);
  appended_ += bytes.size();
}

void File::sync() {
  if (::fsync(descriptor_) != 0) fail(path_, "sync");
}

void File::start_writeback(uint64_t offset, uint64_t bytes) const {
  ::sync_file_range(descriptor_, static_cast<off_t>(offset), static_cast<off_t>(bytes),
                    SYNC_FILE_RANGE_WRITE);
}

void File::drop_cache() const { ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED); }

void File::punch_hole(uint64_t offset, uint64_t bytes) {
  ::fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
              static_cast<off_t>(bytes));
}

std::optional<File> try_lock_folder(const fs::path& folder) {
  const fs::path path = folder / "lock";
  File lock(path, ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666));
  if (lock.descriptor() < 0) fail(path, "create");
  if (::flock(lock.descriptor(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) fail(folder, "lock");
  return std::nullopt;
}

AtomicFile::AtomicFile(const fs::path& path, Drafting drafting)
    : draft_name_(replaceable(path)), draft_(create_draft(path, drafting)) {}

File AtomicFile::create_draft(const fs::path& path, Drafting drafting) {
  if (drafting == Drafting::kNameless && fs::exists(kOwnDescriptors)) {
    const fs::path folder = fs::absolute(path).parent_path();
    const int descriptor = ::open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0666);
    is_nameless_ = descriptor >= 0;
    if (is_nameless_) return {path, descriptor};
  }
  return File::create(draft_name_.path(), path);
}

void AtomicFile::commit() {
  const fs::path& path = draft_.path();
  // link() cannot replace a file, so a nameless draft is first linked under a hidden name, and then
  // renamed.
  const std::string nameless = fmt::format("{}/{}", kOwnDescriptors, draft_.descriptor());
  if (is_nameless_ && ::linkat(AT_FDCWD, nameless.c_str(), AT_FDCWD, draft_name_.path().c_str(),
                               AT_SYMLINK_FOLLOW) != 0) {
    fail(path, "create");
  }
  draft_.sync();
  if (::rename(draft_name_.path().c_str(), path.c_str()) != 0) fail(path, "replace");
  sync_folder(fs::absolute(path).parent_path());
}

Bytes read_file(const fs::path& path) {
  const File file = File::open(path);
  Bytes bytes(file.size());
  file.read_at(0, bytes);
  return bytes;
}

void write_file_atomically(const fs::path& path, ByteView bytes) {
  AtomicFile file(path);
  file.draft().append(bytes);
  file.commit();
}

void write_new_file(const fs::path& path, ByteView bytes) {
  const File placeholder(path, ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (placeholder.descriptor() < 0) fail(path, "create");
  try {
    write_file_atomically(path, bytes);
  } catch (const Error&) {
    ::unlink(path.c_str());
    throw;
  }
}

void write_file_keeping_access(const fs::path& path, ByteView bytes) {
  AtomicFile file(path);
  if (struct stat old{}; ::stat(path.c_str(), &old) == 0) {
    const int draft = file.draft().descriptor();
    if (::fchown(draft, old.st_uid, old.st_gid) != 0 && (old.st_mode & S_IROTH) == 0)
      fail(path, "keep its owner and group");
    if (::fchmod(draft, old.st_mode & ACCESSPERMS) != 0) fail(path, "keep its mode");
  }
  file.draft().append(bytes);
  file.commit();
}

void check_writable(const fs::path& path) {
  if (!path.has_filename() || fs::is_directory(path)) {
    throw BadInput("{}: is a folder, not a file", path.string());
  }
  AtomicFile(path).draft().append(bytes_of("a full disk refuses this"));
}

void sync_folder(const fs::path& folder) { File::open(folder).sync(); }

}  // namespace ferry
