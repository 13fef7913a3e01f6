#include "worker/storage/worker_storage.h"

namespace ferry {

void WorkerStorage::serve(pb::Request request, Endpoint::Respond respond) {
  switch (request.call_case()) {
    case pb::Request::kReadBlob: return fetcher_.serve(std::move(request), std::move(respond));
    case pb::Request::kReadRange:
    case pb::Request::kWriteBlob: return service_.serve(std::move(request), std::move(respond));
    case pb::Request::kFindPeers: return respond(fetcher_.refer(request.find_peers()));
    case pb::Request::kCopyBlob: return fetcher_.copy(request.copy_blob(), respond);
    case pb::Request::kListBlobs: return respond(lister_.serve(request.list_blobs()));
    case pb::Request::kVouch: return respond(gc_agent_.vouch(request.vouch()));
    case pb::Request::kOfferSpare: return respond(gc_agent_.offer_spare(request.offer_spare()));
    case pb::Request::kDiscard: return gc_agent_.discard(request.discard(), respond);
    default: throw BadInput("a worker does not answer such a call");
  }
}

}  // namespace ferry
