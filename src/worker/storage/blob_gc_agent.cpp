#include "worker/storage/blob_gc_agent.h"

#include "protocol/wire/blob_transfer.h"

namespace ferry {
namespace {

constexpr Duration kUploadPatience = 10min;

}  // namespace

BlobGcAgent::BlobGcAgent(const WorkerContext& context, const BlobSync& blob_sync)
    : context_(context), blob_sync_(blob_sync) {
  lifetime_.every(context.runtime, kUploadPatience, [this] {
    context_.runtime.try_in(
        Runtime::Pool::kDisk, [&blobs = context_.blobs] { blobs.drop_stalled_uploads(); },
        [](const std::string&) {});
  });
}

pb::Response BlobGcAgent::offer_spare(const pb::OfferSpare& request) {
  const std::optional<std::vector<BlobId>> wanted = blob_sync_.wanted();
  if (context_.cluster.number == kNoWorker || !wanted)
    return error_response("the worker does not know yet what it is to hold");
  const std::vector<BlobId> after = unpack_ids(request.after());
  pb::Response response;
  pb::Offer& offer = *response.mutable_offer();
  offer.set_number(context_.runtime.random());
  offer.set_spare(pack_ids(context_.blobs.offer_spare(
      *wanted, offer.number(), after.empty() ? BlobId{} : after[0], kMaxIdsPerCall)));
  return response;
}

pb::Response BlobGcAgent::vouch(const pb::Vouch& request) {
  pb::Response response;
  std::vector<BlobId> ids;
  for (const BlobId& id : unpack_ids(request.ids())) {
    const std::optional<uint64_t> size = context_.blobs.find_size(id);
    if (!context_.blobs.vouch_for(id) || !size) continue;
    if (request.only_checked() && !context_.blobs.is_checked(id)) continue;
    ids.push_back(id);
    response.add_sizes(*size);
  }
  response.set_data(pack_ids(ids));
  return response;
}

void BlobGcAgent::discard(const pb::Offer& condemned, const Endpoint::Respond& respond) {
  context_.runtime.offload(
      Runtime::Pool::kDisk,
      [&blobs = context_.blobs, ids = unpack_ids(condemned.spare()), offer = condemned.number()] {
        std::vector<BlobId> deleted = ids;
        std::erase_if(deleted, [&](const BlobId& id) { return !blobs.discard(id, offer); });
        pb::Response response;
        response.set_data(pack_ids(deleted));
        return response;
      },
      [respond](Result<pb::Response> result) { respond(response_of(std::move(result))); });
}

}  // namespace ferry
