#include "worker/storage/mark_keeper.h"

#include "base/hash.h"
#include "store/byte_stream.h"

namespace ferry {
namespace {

constexpr const char* kDraft = "library/draft";
constexpr const char* kFile = "library/mark";

Bytes encode(const pb::LibraryMark& mark) {
  Bytes bytes;
  put(bytes, uint64_t{mark.farm()});
  put(bytes, uint64_t{mark.scenes_version()});
  put(bytes, hash_bytes(bytes));
  put(bytes, uint64_t{mark.next_job()});
  put(bytes, uint64_t{mark.serial()});
  put(bytes, hash_bytes(bytes));
  return bytes;
}

}  // namespace

MarkKeeper::MarkKeeper(Runtime& runtime, Disk& disk) : runtime_(runtime), disk_(disk) {
  Bytes bytes = encode({});
  try {
    disk.read_at(kFile, 0, bytes);
  } catch (const Error&) {
    return;
  }
  ByteReader reader(bytes);
  mark_.set_farm(reader.get<uint64_t>());
  mark_.set_scenes_version(reader.get<uint64_t>());
  reader.take(sizeof(uint64_t));
  mark_.set_next_job(static_cast<uint32_t>(reader.get<uint64_t>()));
  mark_.set_serial(reader.get<uint64_t>());
  if (encode(mark_) != bytes) mark_.Clear();
}

void MarkKeeper::keep(const pb::LibraryMark& mark) {
  if (encode(mark) != encode(mark_)) is_written_ = false;
  mark_ = mark;
  write();
}

void MarkKeeper::write() {
  if (is_writing_ || is_written_) return;
  is_writing_ = is_written_ = true;
  runtime_.try_in(
      Runtime::Pool::kDisk,
      [&disk = disk_, bytes = encode(mark_)] {
        disk.write_at(kDraft, 0, bytes);
        disk.commit(kDraft, kFile);
      },
      [this](const std::string& error) {
        is_writing_ = false;
        if (error.empty()) return write();
        is_written_ = false;
      });
}

}  // namespace ferry
