#include "base/system/stamp.h"

#include <fcntl.h>
#include <link.h>
#include <sys/stat.h>

#include <thread>

#include "base/error.h"
#include "base/system/file.h"
#include "base/system/file_versions.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;

std::chrono::nanoseconds since_epoch(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// File systems keep times to a tick of the kernel's clock, or else to a second or two.
void wait_out_tick(const timespec& changed) {
  const std::chrono::nanoseconds tick = changed.tv_nsec == 0 ? 2s : 10ms;
  const auto age = std::chrono::system_clock::now().time_since_epoch() - since_epoch(changed);
  if (age > -tick && age < tick) std::this_thread::sleep_for(tick - age);
}

uint64_t hash_of_copy(const struct stat& status) {
  return hash_of(status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

uint64_t exact_stamp(uint64_t of_copies, const struct stat& status) {
  return hash_of(of_copies, hash_of_copy(status), status.st_ino, status.st_ctim.tv_sec,
                 status.st_ctim.tv_nsec) |
         1;
}

}  // namespace

Stamp Stamp::of_file(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path absolute = std::filesystem::absolute(path, error).lexically_normal();
  // NFS may answer `stat` from its cache for a minute after an edit, but asks its server at `open`.
  const int descriptor = error ? -1 : ::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (descriptor < 0) {
    FileVersions::note_missing(path);
    return {};
  }
  const File file(path, descriptor);
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) return {};
  wait_out_tick(status.st_ctim);
  FileVersions::note(path, FileVersions::Version::of(status));
  const uint64_t of_copies = hash_of(hash_text(absolute.native()), hash_of_copy(status)) | 1;
  return {exact_stamp(of_copies, status), of_copies};
}

void Stamp::require_unchanged(const File& file) const {
  struct stat status {};
  if (*this &&
      (::fstat(file.descriptor(), &status) != 0 || exact_stamp(of_copies, status) != exact))
    throw BadInput("{}: changed while it was being read", file.path().string());
}

// The program's notes include the linker's build id, which is a hash of all its code.
uint64_t program_hash() {
  const auto hash_notes = [](dl_phdr_info* program, size_t, void* result) {
    uint64_t& hash = *static_cast<uint64_t*>(result);
    for (const auto& header : std::span(program->dlpi_phdr, program->dlpi_phnum)) {
      if (header.p_type != PT_NOTE) continue;
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      const auto* notes = reinterpret_cast<const uint8_t*>(program->dlpi_addr + header.p_vaddr);
      hash = hash_bytes({notes, header.p_memsz}, hash);
    }
    return 1;  // The program comes first, and its libraries are left out.
  };
  uint64_t hash = 0;
  dl_iterate_phdr(hash_notes, &hash);
  return hash;
}

}  // namespace ferry
