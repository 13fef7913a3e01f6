#pragma once

#include <filesystem>
#include <optional>

#include "base/bytes.h"
#include "base/system/temporary_file.h"

namespace ferry {

// An open file. Every operation does all that was asked, or throws an Error that names the file.
// A file that is missing or too short is BadInput; a full or failing disk is a Failure.
class File {
 public:
  static File open(const std::filesystem::path& path);
  // Empty, for writing and reading back.
  static File create(const std::filesystem::path& path);

  // Takes over a descriptor.
  File(std::filesystem::path path, int descriptor);
  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;
  ~File();

  const std::filesystem::path& path() const { return path_; }
  int descriptor() const { return descriptor_; }
  uint64_t size() const;

  // These two may be called from several threads at once.
  void read_at(uint64_t offset, std::span<uint8_t> into) const;
  void write_at(uint64_t offset, ByteView bytes);

  void append(ByteView bytes);
  void sync();
  // Has the kernel start writing that part to the disk, so that a later `sync` waits for less.
  void start_writeback(uint64_t offset, uint64_t bytes) const;
  // Gives back the page cache that holds the file, so that it does not count as resident.
  void drop_cache() const;
  // Gives that part's space back to the disk, if the file system can. It may then read as zeros.
  void punch_hole(uint64_t offset, uint64_t bytes);

 private:
  friend class AtomicFile;

  static File create(const std::filesystem::path& path, const std::filesystem::path& shown_as);

  std::filesystem::path path_;
  int descriptor_ = -1;
  uint64_t appended_ = 0;
};

// Keeps every other holder out of a folder, until the result is closed or its process dies. Nothing
// if there is a holder already.
std::optional<File> try_lock_folder(const std::filesystem::path& folder);

// A file that appears under its name whole, or not at all.
class AtomicFile {
 public:
  // A nameless draft leaves nothing behind even if the process is killed, which matters for one
  // that is open for long. On a file system that has no such files, it is a hidden one.
  enum class Drafting { kHidden, kNameless };

  explicit AtomicFile(const std::filesystem::path& path, Drafting drafting = Drafting::kHidden);

  // The hidden file beside the final one, which is removed unless committed. Its `path`, and so
  // its errors, give the final name.
  File& draft() { return draft_; }
  // When this returns, the file and its name have reached the disk.
  void commit();

 private:
  File create_draft(const std::filesystem::path& path, Drafting drafting);

  Draft draft_name_;
  bool is_nameless_ = false;
  File draft_;
};

Bytes read_file(const std::filesystem::path& path);
void write_file_atomically(const std::filesystem::path& path, ByteView bytes);
// The same, but it fails if the name is taken.
void write_new_file(const std::filesystem::path& path, ByteView bytes);
// The same, for a file that another user must go on reading: one that is replaced keeps its owner,
// group and mode. It fails if they cannot be kept, unless the mode lets anybody read.
void write_file_keeping_access(const std::filesystem::path& path, ByteView bytes);
// Throws now what would stop a file from being written there later, as far as can be known.
void check_writable(const std::filesystem::path& path);
// Makes the names in a folder durable.
void sync_folder(const std::filesystem::path& folder);

}  // namespace ferry
