#include "worker/bake/summary_shard.h"

#include "protocol/wire/bake_terms.h"

namespace ferry {

SummaryShard::SummaryShard(const WorkerContext& context, Disk& disk)
    : context_(context), disk_(disk), cache_(disk, "summaries", 0, kMaxCacheValueBytes) {}

void SummaryShard::serve(pb::CacheAccess access, uint64_t reserve,
                         const Endpoint::Respond& respond) {
  const auto is_too_large = [](const std::string& v) { return v.size() > kMaxCacheValueBytes; };
  if (std::ssize(unpack_ids(access.stored_keys(), kMaxKeysPerRequest)) != access.values_size() ||
      std::ranges::any_of(access.values(), is_too_large)) {
    throw BadInput("the entries for the cache make no sense");
  }
  // Answers leave one at a time, so only the requests are counted.
  const uint64_t bytes = access.ByteSizeLong();
  if (bytes_in_hand_ > share_of(context_.budget))
    return respond(error_response("too many writes are waiting"));
  bytes_in_hand_ += bytes;
  context_.runtime.offload(
      Runtime::Pool::kDisk,
      [this, reserve, access = std::move(access)] { return run(access, reserve); },
      [this, bytes, respond](Result<pb::Response> result) {
        bytes_in_hand_ -= bytes;
        respond(response_of(std::move(result)));
      });
}

pb::Response SummaryShard::run(const pb::CacheAccess& access, uint64_t reserve) {
  const std::lock_guard lock(mutex_);
  if (!access.values().empty() && disk_.space().free_bytes >= reserve + access.ByteSizeLong()) {
    for (int place = 0; const BlobId& key : unpack_ids(access.stored_keys()))
      cache_.write(key, bytes_of(access.values(place++)));
  }
  pb::Response response;
  uint64_t bytes = 0;
  const std::vector<BlobId> keys = unpack_ids(access.wanted_keys(), kMaxKeysPerRequest);
  const std::vector<BlobId> published = unpack_ids(access.published_keys(), kMaxKeysPerRequest);
  for (size_t place = 0; place < keys.size() && bytes < kMaxCacheValueBytes; ++place) {
    const Bytes value = cache_.read(keys, published, place).value_or(Bytes{});
    response.add_cached(value.data(), value.size());
    bytes += value.size();
  }
  return response;
}

}  // namespace ferry
