#include "coordinator/gateway/gateway.h"

#include "coordinator/gateway/bake_relay.h"
#include "coordinator/gateway/upload_relay.h"

namespace ferry {

Gateway::Gateway(Runtime& runtime, Transport& transport) : context_(runtime, transport) {
  lifetime_.every(runtime, 1s, [this] { turn_away_the_overdue(); });
}

void Gateway::handle(pb::ApiRequest request, Reply::Answer answer) {
  const uint64_t number = next_request_++;
  unanswered_[number] = {context_.runtime.now() + Reply::kTimeout, std::move(answer)};
  const Reply reply = reply_to(number);
  reply.catching([&] { dispatch(std::move(request), reply); })();
}

Reply Gateway::reply_to(uint64_t number) {
  return Reply([this, number](pb::ApiResponse response) {
    if (const auto entry = unanswered_.extract(number)) entry.mapped().answer(std::move(response));
  });
}

void Gateway::turn_away_the_overdue() {
  while (!unanswered_.empty() && unanswered_.begin()->second.deadline <= context_.runtime.now())
    reply_to(unanswered_.begin()->first).try_again("the workers did not answer in time");
}

void Gateway::dispatch(pb::ApiRequest request, const Reply& reply) {
  switch (request.request_case()) {
    case pb::ApiRequest::kUpload:
      return relay_upload(context_, std::move(*request.mutable_upload()), reply);
    case pb::ApiRequest::kBake:
      return relay_bake(context_, std::move(*request.mutable_bake()), reply);
    case pb::ApiRequest::kDownload: return blobs_.send(request.download(), reply);
    case pb::ApiRequest::kTiles: return images_.send_states(request.tiles(), reply);
    case pb::ApiRequest::kPixels: return images_.send_pixels(request.pixels(), reply);
    case pb::ApiRequest::kProofs: return images_.send_proofs(request.proofs(), reply);
    case pb::ApiRequest::kBand: return images_.send_band(request.band(), reply);
    default: throw BadInput("a gateway does not answer such a request");
  }
}

}  // namespace ferry
