#include "worker/storage/record_log.h"

#include <algorithm>
#include <sstream>

#include "base/hash.h"
#include "store/byte_stream.h"

namespace ferry {
namespace {

constexpr const char* kFolder = "records";
constexpr const char* kLogDraft = "records/draft";
constexpr uint64_t kLogBlockBytes = 4 * kKilobyte;
constexpr uint64_t kPageBytes = kMegabyte;
constexpr uint64_t kLeastBytes = kMegabyte;
constexpr uint64_t kShareOfRoom = 16;  // One part in so many.

uint64_t in_blocks(uint64_t bytes) { return (bytes / kLogBlockBytes + 1) * kLogBlockBytes; }

Bytes encode(const pb::RecordCopies& copies) {
  const std::string text = copies.SerializeAsString();
  Bytes bytes;
  put(bytes, hash_text(text));
  append(bytes, bytes_of(text));
  return bytes;
}

// Blocks. Throws Failure if the disk cannot say what the file has.
pb::RecordCopies read_file(const Disk& disk, const std::string& name, uint64_t size) {
  pb::RecordCopies copies;
  try {
    if (size > 4 * kPageBytes) return {};
    Bytes bytes(size);
    disk.read_at(name, 0, bytes);
    ByteReader reader(bytes);
    const auto checksum = reader.get<uint64_t>();
    const std::string text(text_of(reader.rest()));
    if (checksum != hash_text(text) || !copies.ParseFromString(text)) return {};
  } catch (const BadInput&) {
    return {};
  }
  return copies;
}

}  // namespace

std::string RecordLog::File::name() const {
  return fmt::format("{}/{:016x}-{:016x}-{:016x}", kFolder, number, farm, newest_serial);
}

RecordLog::RecordLog(Runtime& runtime, Disk& disk, uint64_t max_bytes)
    : runtime_(runtime), disk_(disk), max_bytes_(max_bytes) {
  for (const Disk::Entry& entry : disk.list(kFolder)) {
    File file{.bytes = entry.bytes};
    char dash = 0;
    std::istringstream(entry.name) >> std::hex >> file.number >> dash >> file.farm >> dash >>
        file.newest_serial;
    if (file.name().ends_with("/" + entry.name)) add(file);
  }
}

void RecordLog::add(File file) {
  bytes_ += in_blocks(file.bytes);
  files_.push_back(file);
}

void RecordLog::describe(pb::Heartbeat& heartbeat) const {
  if (files_.empty()) return;
  heartbeat.set_farm_of_copies(files_.back().farm);
  heartbeat.set_newest_serial(files_.back().newest_serial);
}

void RecordLog::keep(const pb::RecordCopies& copies, Endpoint::Respond respond) {
  const bool fits = waiting_.farm() == copies.farm() && waiting_.ByteSizeLong() < kPageBytes;
  if (!waiters_.empty() && !fits) return respond(error_response("too many copies are waiting"));
  waiting_.MergeFrom(copies);
  waiters_.push_back(std::move(respond));
  write_next();
}

void RecordLog::write_next() {
  if (is_writing_ || waiters_.empty()) return;
  is_writing_ = true;
  const pb::RecordCopies copies = std::exchange(waiting_, {});
  const auto bytes = std::make_shared<const Bytes>(encode(copies));
  const File last = files_.empty() ? File() : files_.back();
  File file{last.number + 1, copies.farm(), last.farm == copies.farm() ? last.newest_serial : 0,
            bytes->size()};
  for (const pb::RecordCopy& copy : copies.copies())
    file.newest_serial = max(file.newest_serial, copy.serial());
  const auto free_bytes = std::make_shared<uint64_t>(kShareOfRoom * max_bytes_);
  runtime_.try_in(
      Runtime::Pool::kDisk,
      [&disk = disk_, bytes, free_bytes, name = file.name()] {
        *free_bytes = disk.space().free_bytes;
        disk.remove(kLogDraft);
        disk.write_at(kLogDraft, 0, *bytes);
        disk.verify(kLogDraft, 0, *bytes);
        disk.commit(kLogDraft, name);
      },
      [this, file, free_bytes, waiters = std::exchange(waiters_, {})](const std::string& error) {
        is_writing_ = false;
        if (error.empty()) add(file);
        for (const Endpoint::Respond& respond : waiters) respond(error_response(error));
        drop_oldest(*free_bytes);
        write_next();
      });
}

void RecordLog::drop_oldest(uint64_t free_bytes) {
  const uint64_t most = min(max_bytes_, max(kLeastBytes, (bytes_ + free_bytes) / kShareOfRoom));
  for (; bytes_ > most && files_.size() > 1; files_.pop_front()) {
    bytes_ -= in_blocks(files_.front().bytes);
    runtime_.run_in(
        Runtime::Pool::kDisk, [&disk = disk_, name = files_.front().name()] { disk.remove(name); },
        [] {});
  }
}

void RecordLog::read(uint64_t from, const Endpoint::Respond& respond) const {
  pb::Response response;
  if (!files_.empty()) response.mutable_copies()->set_farm(files_.back().farm);
  std::vector<File> page;
  auto next = std::ranges::lower_bound(files_, from, {}, &File::number);
  for (uint64_t bytes = 0; next != files_.end() && bytes < kPageBytes; ++next) {
    if (next->farm != files_.back().farm) continue;
    page.push_back(*next);
    bytes += in_blocks(next->bytes);
  }
  if (next != files_.end()) response.mutable_copies()->set_next(next->number);
  runtime_.offload(
      Runtime::Pool::kDisk,
      [&disk = disk_, page, response]() mutable {
        for (const File& file : page)
          response.mutable_copies()->MergeFrom(read_file(disk, file.name(), file.bytes));
        return response;
      },
      [respond](Result<pb::Response> result) { respond(response_of(std::move(result))); });
}

}  // namespace ferry
