#include "base/system/source_version.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/byte_reader.h"
#include "base/hash.h"
#include "base/system/file.h"

namespace ferry {
namespace {

constexpr std::string_view kSourceVersionTag = "Ferry: the version of a source, 1\n";

[[noreturn]] void refuse_as_changed(const std::string& what) {
  throw BadInput(
      "{}: has changed since the sequence began, so its later frames would not match the earlier "
      "ones; start it again",
      what);
}

// Returns zero unless the file has that version until all of it has been read.
uint64_t digest_of_file(const std::filesystem::path& path, const FileVersions::Version& version) {
  const File file(path, ::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  Bytes piece(std::min<uint64_t>(version.size, 1 << 18));
  uint64_t digest = 0;
  for (uint64_t done = 0; done < version.size; done += piece.size()) {
    piece.resize(std::min<uint64_t>(piece.size(), version.size - done));
    if (::read(file.descriptor(), piece.data(), piece.size()) != std::ssize(piece)) return 0;
    digest = hash_bytes(piece, digest);
  }
  struct stat status {};
  if (::fstat(file.descriptor(), &status) != 0) return 0;
  return FileVersions::Version::of(status) == version ? digest | 1 : 0;
}

uint64_t access_in(const struct stat& status) {
  return hash_of(status.st_nlink, status.st_mode, status.st_uid, status.st_gid) | 1;
}

// Returns zero unless the file has that version.
uint64_t access_to_file(const std::filesystem::path& path, const FileVersions::Version& version) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return 0;
  return FileVersions::Version::of(status) == version ? access_in(status) : 0;
}

// A time in the future is that of a file server whose clock is ahead, and tells nothing.
bool was_saved_after(const struct stat& status, double unix_seconds) {
  const std::chrono::duration<double> saved = std::chrono::seconds(status.st_mtim.tv_sec) +
                                              std::chrono::nanoseconds(status.st_mtim.tv_nsec);
  return saved.count() > unix_seconds &&
         saved <= std::chrono::system_clock::now().time_since_epoch();
}

void put_text(Bytes& out, std::string_view text) {
  put<uint64_t>(out, text.size());
  append(out, bytes_of(text));
}

std::string take_text(ByteReader& in) { return std::string(text_of(in.take(in.get<uint64_t>()))); }

void put_paths(Bytes& out, const std::set<std::filesystem::path>& paths) {
  put<uint64_t>(out, paths.size());
  for (const std::filesystem::path& path : paths) put_text(out, path.native());
}

std::set<std::filesystem::path> take_paths(ByteReader& in) {
  std::set<std::filesystem::path> paths;
  for (auto left = in.get<uint64_t>(); left > 0; --left) paths.insert(take_text(in));
  return paths;
}

}  // namespace

void SourceVersion::watch(const std::function<void()>& read) {
  FileVersions reading;
  reading.record(read);
  add_reading(std::move(reading));
}

void SourceVersion::watch_file(const std::filesystem::path& path,
                               const std::function<void()>& read) {
  FileVersions reading;
  if (const auto version = FileVersions::Version::of_file(path))
    reading.files_.emplace(std::filesystem::absolute(path), *version);
  read();
  add_reading(std::move(reading));
}

void SourceVersion::add_reading(FileVersions reading) {
  if (!reading.unsteady_.empty()) refuse_as_changed(reading.unsteady_);
  SourceVersion later;
  later.missing_ = std::move(reading.missing_);
  later.families_ = std::move(reading.families_);
  later.answers_ = std::move(reading.answers_);
  std::multimap<uint64_t, decltype(files_)::iterator> new_by_size;
  for (const auto& [path, version] : reading.files_) {
    const auto entry = later.files_.emplace_hint(later.files_.end(), path, Content{version});
    if (!files_.contains(path)) new_by_size.emplace(version.size, entry);
  }
  for (uint64_t bytes = 0; const auto& [size, entry] : new_by_size) {
    bytes += size;
    if (bytes > kMostBytesToDigest) break;
    entry->second.digest = digest_of_file(entry->first, entry->second.version);
  }
  add(later);
}

void SourceVersion::add_answer(const std::string& question, const std::string& answer) {
  if (answers_.try_emplace(question, answer).first->second != answer) refuse_as_changed(question);
}

std::string SourceVersion::questions() const {
  std::string all;
  for (const auto& [question, answer] : answers_) all += question + '\0';
  return all;
}

void SourceVersion::add(const SourceVersion& later) {
  merge(later);
  require_still_true(later);
}

void SourceVersion::merge(const SourceVersion& other) {
  for (const auto& [question, answer] : other.answers_) add_answer(question, answer);
  for (const auto& [path, content] : other.files_) {
    if (missing_.contains(path)) refuse_as_changed(path);
    require_same(path, files_.try_emplace(path, content).first->second, content);
  }
  for (const std::filesystem::path& path : other.missing_) {
    if (files_.contains(path)) refuse_as_changed(path);
    missing_.insert(path);
  }
  for (const auto& [family, members] : other.families_) {
    std::vector<std::filesystem::path> differing;
    std::ranges::set_symmetric_difference(families_.try_emplace(family, members).first->second,
                                          members, std::back_inserter(differing));
    if (!differing.empty()) refuse_as_changed(differing.front());
  }
}

// `known` takes the later version, so that the same content is not read at every frame.
void SourceVersion::require_same(const std::filesystem::path& path, Content& known, Content seen) {
  if (seen.version == known.version) {
    if (known.access == 0) known.access = seen.access;
    return;
  }
  if (seen.version.size != known.version.size) refuse_as_changed(path);
  if (known.digest != 0) {
    if (seen.digest == 0) seen.digest = digest_of_file(path, seen.version);
    if (seen.digest != known.digest) refuse_as_changed(path);
  } else {
    // A backup's hard link, or a new mode or owner, explains a new time of the status.
    if (seen.access == 0) seen.access = access_to_file(path, seen.version);
    if (seen.version.written != known.version.written ||
        seen.version.inode != known.version.inode || seen.access == 0 || known.access == 0 ||
        seen.access == known.access)
      refuse_as_changed(path);
  }
  known = seen;
}

// A frame may have files of its own, such as a simulation's. Only those of the earlier frames show
// that all of them have been replaced.
void SourceVersion::require_still_true(const SourceVersion& latest) {
  for (auto& [path, known] : files_) {
    // The latest reading has just opened its own files, so NFS has no stale status of those.
    const bool was_just_read = latest.files_.contains(path);
    if (!was_just_read && !FileVersions::Version::of_file(path)) continue;
    struct stat status {};
    if (::stat(path.c_str(), &status) != 0) continue;
    require_same(path, known, {FileVersions::Version::of(status), 0, access_in(status)});
    if (was_just_read && was_saved_after(status, saved_before_)) refuse_as_changed(path);
  }
  for (const std::filesystem::path& path : missing_) {
    if (::access(path.c_str(), R_OK) == 0) refuse_as_changed(path);
  }
  for (const auto& [family, members] : FileVersions::with_present_members(families_)) {
    for (const std::filesystem::path& member : members) {
      if (!families_.at(family).contains(member)) refuse_as_changed(member);
    }
  }
}

Bytes SourceVersion::encode() const {
  Bytes out(kSourceVersionTag.begin(), kSourceVersionTag.end());
  put<uint64_t>(out, files_.size());
  for (const auto& [path, content] : files_) {
    put_text(out, path.native());
    put(out, content);
  }
  put_paths(out, missing_);
  put<uint64_t>(out, families_.size());
  for (const auto& [family, members] : families_) {
    put_text(out, family.start.native());
    put_text(out, family.ending);
    put_paths(out, members);
  }
  put<uint64_t>(out, answers_.size());
  for (const auto& [question, answer] : answers_) {
    put_text(out, question);
    put_text(out, answer);
  }
  return out;
}

SourceVersion SourceVersion::decode(ByteView bytes) {
  if (!text_of(bytes).starts_with(kSourceVersionTag))
    throw BadInput("is not a record of what frames have read");
  ByteReader in(bytes.subspan(kSourceVersionTag.size()));
  SourceVersion version;
  for (auto left = in.get<uint64_t>(); left > 0; --left) {
    Content& content = version.files_[take_text(in)];
    content = in.get<Content>();
  }
  version.missing_ = take_paths(in);
  for (auto left = in.get<uint64_t>(); left > 0; --left) {
    const FileVersions::Family family{take_text(in), take_text(in)};
    version.families_[family] = take_paths(in);
  }
  for (auto left = in.get<uint64_t>(); left > 0; --left) {
    std::string& answer = version.answers_[take_text(in)];
    answer = take_text(in);
  }
  return version;
}

}  // namespace ferry
