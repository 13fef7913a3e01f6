#include "worker/sweeper.h"

#include "protocol/blob_transfer.h"

namespace ferry {
namespace {

constexpr Duration kUploadPatience = 10min;

}  // namespace

Sweeper::Sweeper(WorkerContext& context, const Librarian& librarian)
    : context_(context), librarian_(librarian) {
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

pb::Response Sweeper::take_stock() {
  const std::optional<std::set<BlobId>> wanted = librarian_.wanted();
  if (context_.standing.number == kNoWorker || !wanted)
    return error_response("the worker does not know yet what it is to hold");
  pb::Response response;
  pb::Stock& answer = *response.mutable_stock();
  answer.set_offer(context_.runtime.random());
  const BlobStore::Stock stock = context_.blobs.offer_spare(*wanted, answer.offer());
  answer.set_kept(pack_ids(stock.kept));
  answer.set_spare(pack_ids(stock.spare));
  return response;
}

void Sweeper::discard(const pb::Stock& condemned, const Endpoint::Respond& respond) {
  context_.runtime.offload(
      Runtime::Pool::kDisk,
      [&blobs = context_.blobs, ids = unpack_ids(condemned.spare()), offer = condemned.offer()] {
        for (const BlobId& id : ids) blobs.discard(id, offer);
        return true;
      },
      [respond](const Result<bool>& result) { respond(error_response(result.error)); });
}

}  // namespace ferry
