#include "coordinator/gateway/gateway.h"

#include "coordinator/api/access.h"
#include "coordinator/gateway/bake_relay.h"
#include "coordinator/gateway/denoise_relay.h"
#include "coordinator/gateway/upload_relay.h"

namespace ferry {

Gateway::Gateway(Runtime& runtime, Transport& transport, OpenStore open_store)
    : context_(runtime, transport, std::move(open_store)) {}

void Gateway::handle(pb::ApiRequest request, Reply::Answer answer) {
  const Reply reply = pending_.add(std::move(answer));
  reply.catching([&] { dispatch(std::move(request), reply); })();
}

void Gateway::dispatch(pb::ApiRequest request, const Reply& reply) {
  switch (request.request_case()) {
    case pb::ApiRequest::kUpload:
      return relay_upload(context_, std::move(*request.mutable_upload()), artist_in(request),
                          reply);
    case pb::ApiRequest::kBake:
      return relay_bake(context_, std::move(*request.mutable_bake()), artist_in(request), reply);
    case pb::ApiRequest::kDownload: return blobs_.send(request.download(), reply);
    case pb::ApiRequest::kTiles: return images_.send_states(request.tiles(), reply);
    case pb::ApiRequest::kPixels: return images_.send_pixels(request.pixels(), reply);
    case pb::ApiRequest::kDenoise: return relay_denoise(context_, request.denoise(), reply);
    case pb::ApiRequest::kProofs: return images_.send_proofs(request.proofs(), reply);
    case pb::ApiRequest::kBand: return images_.send_band(request.band(), reply);
    default: throw BadInput("a gateway does not answer such a request");
  }
}

}  // namespace ferry
