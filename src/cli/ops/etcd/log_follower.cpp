#include "cli/ops/etcd/log_follower.h"

#include <google/protobuf/unknown_field_set.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/system/file.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;
using google::protobuf::UnknownField;

constexpr uint64_t kReadAhead = 8192;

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

// The numbers are those of etcd's walpb.Record, Metadata, raftpb.Entry and walpb.Snapshot.
void follow_record(const Fields& record, LogEnd& end, uint64_t& cluster) {
  constexpr uint64_t kMetadata = 1;
  constexpr uint64_t kEntry = 2;
  constexpr uint64_t kSnapshot = 5;
  const uint64_t type = record.integer(1);
  const Fields data(record.bytes(3));
  if (type == kMetadata) cluster = data.integer(2);
  // A Raft entry replaces all entries from its index on, so the last one written is the log's end.
  if (type == kEntry && data.integer(3) != 0) end = {data.integer(2), data.integer(3)};
  if (type == kSnapshot) end = std::max(end, LogEnd{data.integer(2), data.integer(1)});
}

}  // namespace

LogEnd LogFollower::read_on() {
  std::vector<fs::path> segments;
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_, missing)) {
    if (entry.path().extension() == ".wal" && entry.path() >= segment_)
      segments.push_back(entry.path());
  }
  std::ranges::sort(segments);
  // The last segment may have no entry yet, but the one before it is full.
  if (segments.size() > 2) segments.erase(segments.begin(), segments.end() - 2);
  for (const fs::path& segment : segments) {
    if (segment != segment_) last_record_ = 0;
    segment_ = segment;
    read_segment();
  }
  return end_;
}

// Each record follows a word that holds its length, with its padding's length in the top byte.
void LogFollower::read_segment() {
  const File file = File::open(segment_);
  const uint64_t size = file.size();
  Bytes window;
  uint64_t window_start = 0;
  const auto read = [&](uint64_t offset, uint64_t bytes) {
    if (offset + bytes > window_start + window.size()) {
      window.resize(std::min(std::max(bytes, kReadAhead), size - offset));
      window_start = offset;
      file.read_at(offset, window);
    }
    return text_of(window).substr(offset - window_start, bytes);
  };
  for (uint64_t offset = last_record_, word = 0; offset + sizeof(word) <= size;) {
    std::memcpy(&word, read(offset, sizeof(word)).data(), sizeof(word));
    const uint64_t length = word << 8 >> 8;
    const uint64_t next = offset + sizeof(word) + length + (word >> 56 & 7);
    if (length == 0 || next > size) return;
    follow_record(Fields(read(offset + sizeof(word), length)), end_, cluster_);
    last_record_ = offset;
    offset = next;
  }
}

}  // namespace ferry
