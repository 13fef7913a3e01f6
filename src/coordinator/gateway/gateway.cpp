#include "coordinator/gateway/gateway.h"

#include "coordinator/gateway/upload_relay.h"

namespace ferry {

void Gateway::handle(pb::ApiRequest request, Coordinator::Answer answer) {
  const auto pending = std::make_shared<Coordinator::Answer>(std::move(answer));
  const Reply reply([pending](pb::ApiResponse response) {
    const Coordinator::Answer first = std::exchange(*pending, nullptr);
    if (first) first(std::move(response));
  });
  context_.runtime.after(Coordinator::kAnswerTimeout,
                         [reply] { reply.try_again("the workers did not answer in time"); });
  reply.catching([&] { dispatch(std::move(request), reply); })();
}

void Gateway::dispatch(pb::ApiRequest request, const Reply& reply) {
  switch (request.request_case()) {
    case pb::ApiRequest::kUpload:
      return relay_upload(context_, std::move(*request.mutable_upload()), reply);
    case pb::ApiRequest::kDownload: return blobs_.send(request.download(), reply);
    case pb::ApiRequest::kTiles: return images_.send_states(request.tiles(), reply);
    case pb::ApiRequest::kProofs: return images_.send_proofs(request.proofs(), reply);
    case pb::ApiRequest::kBand: return images_.send_band(request.band(), reply);
    default: throw BadInput("a gateway does not answer such a request");
  }
}

}  // namespace ferry
