#include "worker/bake/bake_cache.h"

#include "bake/bake_task.h"
#include "protocol/wire/bake_terms.h"
#include "store/byte_stream.h"

namespace ferry {
namespace {

const std::string kFolder = "receipts";

constexpr size_t kMaxReceipts = 1 << 15;
constexpr uint64_t kMaxBytes = 256 * kMegabyte;
constexpr Duration kSweepPeriod = 5s;
constexpr size_t kSweptAtOnce = 256;

std::string file_of(const BlobId& key) { return kFolder + "/" + key.hex(); }

}  // namespace

BakeCache::BakeCache(const WorkerContext& context, Disk& disk) : context_(context), disk_(disk) {
  for (const Disk::Entry& entry : disk.list(kFolder)) {
    if (const std::optional<BlobId> key = BlobId::parse(entry.name))
      bytes_ += sizes_[*key] = entry.bytes;
  }
  lifetime_.every(context.runtime, kSweepPeriod, [this] { sweep(); });
}

// The kernel probe's hash changes with the baker's output, so another baker's receipts fail this.
BlobId BakeCache::checksum_of(const BlobId& key, ByteView part) const {
  const BlobId id = BlobId::of(part);
  return {hash_of(id.high, key.high, context_.options.kernel), hash_of(id.low, key.low)};
}

void BakeCache::write(const BlobId& key, ByteView part) {
  Bytes receipt;
  put(receipt, checksum_of(key, part));
  append(receipt, part);
  forget(key);
  std::unique_lock lock(mutex_);
  if (sizes_.try_emplace(key, receipt.size()).second) bytes_ += receipt.size();
  while (sizes_.size() > kMaxReceipts || bytes_ > kMaxBytes) {
    // Keys are hashes, so evicting the next key is random eviction.
    const auto next = sizes_.upper_bound(key);
    const BlobId other = (next == sizes_.end() ? sizes_.begin() : next)->first;
    lock.unlock();
    forget(other);
    lock.lock();
  }
  lock.unlock();
  disk_.write_at(file_of(key), 0, receipt);
}

std::optional<Bytes> BakeCache::read(const BlobId& key) {
  std::unique_lock lock(mutex_);
  if (!sizes_.contains(key)) return std::nullopt;
  Bytes receipt(min<uint64_t>(sizes_.at(key), kMaxPartBytes + sizeof(BlobId)));
  lock.unlock();
  try {
    disk_.read_at(file_of(key), 0, receipt);
    ByteReader reader(receipt);
    const auto checksum = reader.get<BlobId>();
    if (checksum == checksum_of(key, reader.rest()))
      return Bytes(reader.rest().begin(), reader.rest().end());
  } catch (const Error& unreadable) {
    // An unreadable receipt is just a cache miss.
  }
  forget(key);
  return std::nullopt;
}

void BakeCache::forget(const BlobId& key) {
  disk_.remove(file_of(key));
  const std::lock_guard lock(mutex_);
  if (const auto size = sizes_.extract(key)) bytes_ -= size.mapped();
}

void BakeCache::serve(const pb::FindReceipts& request, const Endpoint::Respond& respond) {
  context_.runtime.offload(
      Runtime::Pool::kDisk,
      [this, keys = unpack_ids(request.keys(), kMaxKeysPerRequest)] {
        pb::Response response;
        uint64_t bytes = 0;
        for (uint32_t task = 0; task < keys.size() && bytes < kMaxPartBytes; ++task) {
          const std::optional<Bytes> part = read(keys[task]);
          if (!part) continue;
          pb::BakeOutcome& outcome = *response.add_outcomes();
          outcome.set_task(task);
          outcome.set_part(part->data(), part->size());
          bytes += part->size();
        }
        return response;
      },
      [respond](Result<pb::Response> result) { respond(response_of(std::move(result))); });
}

std::vector<BakeCache::MissingBlob> BakeCache::find_missing_blobs() {
  std::vector<BlobId> keys;
  std::unique_lock lock(mutex_);
  for (auto i = sizes_.upper_bound(swept_to_); i != sizes_.end() && keys.size() < kSweptAtOnce; ++i)
    keys.push_back(i->first);
  swept_to_ = keys.size() < kSweptAtOnce ? BlobId{} : keys.back();
  lock.unlock();

  std::vector<MissingBlob> missing;
  for (const BlobId& key : keys) {
    const std::optional<Bytes> part = read(key);
    if (!part) continue;
    const std::vector<BlobId> blobs = blobs_of(decode_part(*part, "a receipt"));
    const auto absent =
        std::ranges::find_if(blobs, [&](const BlobId& id) { return !context_.blobs.has(id); });
    if (absent != blobs.end()) missing.emplace_back(key, *absent);
    if (blobs.empty()) forget(key);
  }
  return missing;
}

void BakeCache::sweep() {
  if (const std::lock_guard lock(mutex_); sizes_.empty() || sweeping_) return;
  sweeping_ = true;
  context_.runtime.offload(
      Runtime::Pool::kDisk, [this] { return find_missing_blobs(); },
      [this](Result<std::vector<MissingBlob>> result) {
        sweeping_ = result.value && !result.value->empty();
        if (sweeping_) settle(std::move(*result.value));
      });
}

// Asks the leader about each missing blob, since it may only have moved to another worker.
void BakeCache::settle(std::vector<MissingBlob> missing) {
  pb::Request request;
  for (const auto& [key, blob] : missing) request.mutable_locate_blobs()->add_ids(blob.hex());
  const auto forget_the_lost = [this, missing = std::move(missing)](const pb::Response& response) {
    std::vector<BlobId> lost;
    for (int i = 0; i < min(response.sources_size(), static_cast<int>(missing.size())); ++i) {
      if (response.sources(i).addresses().empty()) lost.push_back(missing[i].first);
    }
    context_.runtime.run_in(
        Runtime::Pool::kDisk,
        [this, lost] {
          for (const BlobId& key : lost) forget(key);
        },
        [this] { sweeping_ = false; });
  };
  context_.endpoint.call(context_.cluster.leader, std::move(request), kCallTimeout,
                         forget_the_lost);
}

}  // namespace ferry
