#include "cli/ops/etcd/member_folder.h"

#include <google/protobuf/unknown_field_set.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/error.h"
#include "base/system/file.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;
using google::protobuf::UnknownField;

constexpr const char* kData = "member";
constexpr const char* kPermissionToFound = "may-found";

// A protobuf message, read by field number. What is missing or malformed reads as zero or empty.
class Fields {
 public:
  explicit Fields(std::string_view message) {
    if (!fields_.ParseFromArray(message.data(), static_cast<int>(message.size()))) fields_.Clear();
  }

  uint64_t integer(int number) const {
    const UnknownField* const field = find(number, UnknownField::TYPE_VARINT);
    return field != nullptr ? field->varint() : 0;
  }

  std::string_view bytes(int number) const {
    const UnknownField* const field = find(number, UnknownField::TYPE_LENGTH_DELIMITED);
    return field != nullptr ? field->length_delimited() : std::string_view();
  }

 private:
  const UnknownField* find(int number, UnknownField::Type type) const {
    for (int i = 0; i < fields_.field_count(); ++i) {
      const UnknownField& field = fields_.field(i);
      if (field.number() == number && field.type() == type) return &field;
    }
    return nullptr;
  }

  google::protobuf::UnknownFieldSet fields_;
};

// The numbers are those of etcd's walpb.Record, raftpb.Entry and walpb.Snapshot.
void follow_record(const Fields& record, LogEnd& end) {
  constexpr uint64_t kEntry = 2;
  constexpr uint64_t kSnapshot = 5;
  const uint64_t type = record.integer(1);
  const Fields data(record.bytes(3));
  // A Raft entry replaces all entries from its index on, so the last one written is the log's end.
  if (type == kEntry && data.integer(3) != 0) end = {data.integer(2), data.integer(3)};
  if (type == kSnapshot) end = std::max(end, LogEnd{data.integer(2), data.integer(1)});
}

// Each record follows a word that holds its length, with its padding's length in the top byte.
void follow_segment(std::string_view rest, LogEnd& end) {
  for (uint64_t word = 0; rest.size() >= sizeof(word);) {
    std::memcpy(&word, rest.data(), sizeof(word));
    rest.remove_prefix(sizeof(word));
    const uint64_t length = word << 8 >> 8;
    const uint64_t padded = length + (word >> 56 & 7);
    if (length == 0 || padded > rest.size()) return;
    follow_record(Fields(rest.substr(0, length)), end);
    rest.remove_prefix(padded);
  }
}

}  // namespace

MemberFolder::MemberFolder(fs::path path) : path_(std::move(path)) {
  if (fs::create_directories(path_)) fs::permissions(path_, fs::perms::owner_all);
}

LogEnd MemberFolder::log_end() const try {
  std::vector<fs::path> segments;
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_ / kData / "wal", missing)) {
    if (entry.path().extension() == ".wal") segments.push_back(entry.path());
  }
  std::ranges::sort(segments);
  // The last segment may have no entry yet, but the one before it is full.
  if (segments.size() > 2) segments.erase(segments.begin(), segments.end() - 2);
  LogEnd end;
  for (const fs::path& segment : segments) follow_segment(text_of(read_file(segment)), end);
  return end;
} catch (const Error&) {
  return {};
}

Seal MemberFolder::seal() const { return Seal(path_ / kData); }

void MemberFolder::allow_founding() const {
  if (!log_end().is_empty()) {
    throw BadInput("{}: already belongs to an etcd cluster", path_.string());
  }
  fs::remove(path_ / kPermissionToFound);
  File permission = File::create(path_ / kPermissionToFound);
  permission.append(bytes_of(file_identity(permission.path())));
  permission.sync();
  sync_folder(path_);
}

bool MemberFolder::take_permission_to_found() const {
  const fs::path permission = path_ / kPermissionToFound;
  if (!fs::exists(permission)) return false;
  const bool is_original = text_of(read_file(permission)) == file_identity(permission);
  fs::remove(permission);
  sync_folder(path_);
  return is_original;
}

std::optional<fs::path> MemberFolder::set_aside() const {
  if (!fs::exists(path_ / kData)) return std::nullopt;
  for (int number = 1;; ++number) {
    const fs::path aside = path_ / fmt::format("set-aside-{}", number);
    if (fs::exists(aside)) continue;
    fs::rename(path_ / kData, aside);
    sync_folder(path_);
    return aside;
  }
}

}  // namespace ferry
