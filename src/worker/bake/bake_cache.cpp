#include "worker/bake/bake_cache.h"

#include "bake/bake_task.h"
#include "base/system/stamp.h"
#include "protocol/wire/bake_terms.h"

namespace ferry {
namespace {

constexpr Duration kSweepPeriod = 5s;
constexpr size_t kSweptAtOnce = 256;

}  // namespace

// Another build's receipts are ignored. The probe's small scene cannot show every change to a bake.
BakeCache::BakeCache(const WorkerContext& context, Disk& disk)
    : context_(context),
      receipts_(disk, "receipts", hash_of(context.options.kernel, program_hash()), kMaxPartBytes) {
  lifetime_.every(context.runtime, kSweepPeriod, [this] { sweep(); });
}

void BakeCache::serve(const pb::FindReceipts& request, const Endpoint::Respond& respond) {
  context_.runtime.offload(
      Runtime::Pool::kDisk,
      [this, keys = unpack_ids(request.keys(), kMaxKeysPerRequest),
       published = unpack_ids(request.published_keys(), kMaxKeysPerRequest)] {
        pb::Response response;
        uint64_t bytes = 0;
        for (uint32_t task = 0; task < keys.size() && bytes < kMaxPartBytes; ++task) {
          const std::optional<Bytes> part = receipts_.read(keys, published, task);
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
  const std::vector<BlobId> keys = receipts_.keys_after(swept_to_, kSweptAtOnce);
  swept_to_ = keys.size() < kSweptAtOnce ? BlobId{} : keys.back();

  std::vector<MissingBlob> missing;
  for (const BlobId& key : keys) {
    const std::optional<Bytes> part = receipts_.read(key);
    if (!part) continue;
    const std::vector<BlobId> blobs = blobs_of(decode_part(*part, "a receipt"));
    const auto absent =
        std::ranges::find_if(blobs, [&](const BlobId& id) { return !context_.blobs.has(id); });
    if (absent != blobs.end()) missing.emplace_back(key, *absent);
    if (blobs.empty()) receipts_.forget(key);
  }
  return missing;
}

void BakeCache::sweep() {
  if (receipts_.empty() || sweeping_) return;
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
          for (const BlobId& key : lost) receipts_.forget(key);
        },
        [this] { sweeping_ = false; });
  };
  context_.endpoint.call(context_.cluster.leader, std::move(request), kCallTimeout,
                         forget_the_lost);
}

}  // namespace ferry
