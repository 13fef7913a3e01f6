#include "worker/storage/blob_gc_agent.h"

#include "protocol/wire/blob_transfer.h"

namespace ferry {
namespace {

constexpr Duration kUploadPatience = 10min;

}  // namespace

BlobGcAgent::BlobGcAgent(WorkerContext& context, const BlobSync& blob_sync)
    : context_(context), blob_sync_(blob_sync) {
  lifetime_.every(context.runtime, kUploadPatience, [this] {
    context_.runtime.offload(
        Runtime::Pool::kDisk,
        [&blobs = context_.blobs] {
          blobs.drop_stalled_uploads();
          return true;
        },
        [](const Result<bool>&) {});
  });
}

pb::Response BlobGcAgent::take_stock() {
  const std::optional<std::set<BlobId>> wanted = blob_sync_.wanted();
  if (context_.cluster.number == kNoWorker || !wanted)
    return error_response("the worker does not know yet what it is to hold");
  pb::Response response;
  pb::Stock& answer = *response.mutable_stock();
  answer.set_offer(context_.runtime.random());
  const BlobStore::Stock stock = context_.blobs.offer_spare(*wanted, answer.offer());
  answer.set_kept(pack_ids(stock.kept));
  answer.set_spare(pack_ids(stock.spare));
  return response;
}

void BlobGcAgent::discard(const pb::Stock& condemned, const Endpoint::Respond& respond) {
  context_.runtime.offload(
      Runtime::Pool::kDisk,
      [&blobs = context_.blobs, ids = unpack_ids(condemned.spare()), offer = condemned.offer()] {
        for (const BlobId& id : ids) blobs.discard(id, offer);
        return true;
      },
      [respond](const Result<bool>& result) { respond(error_response(result.error)); });
}

}  // namespace ferry
