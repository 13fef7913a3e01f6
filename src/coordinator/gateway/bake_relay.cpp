#include "coordinator/gateway/bake_relay.h"

#include "coordinator/api/bake_api.h"

namespace ferry {
namespace {

void show_outcomes(GatewayContext& context, const pb::PlaceBake& place, pb::Response answer,
                   const Reply& reply) {
  pb::ApiResponse response;
  response.mutable_cached()->Swap(answer.mutable_cached());
  if (answer.outcomes().empty()) return reply.send(std::move(response));
  pb::GatewayQuery query;
  pb::NoteBaked& note = *query.mutable_note_baked();
  note.set_bake(place.bake());
  note.set_worker(place.worker());
  for (const pb::BakeOutcome& outcome : answer.outcomes()) {
    if (const auto blobs = blobs_of_part(outcome.part())) note.add_parts(pack_ids(*blobs));
  }
  response.mutable_outcomes()->Swap(answer.mutable_outcomes());
  context.ask_leader(std::move(query), reply,
                     [reply, response](const pb::GatewayAnswer&) { reply.send(response); });
}

}  // namespace

void relay_bake(GatewayContext& context, pb::BakeRequest request, const Reply& reply) {
  request.DiscardUnknownFields();
  pb::GatewayQuery query;
  query.mutable_place_bake()->set_bake(request.bake());
  query.mutable_place_bake()->set_worker(request.worker());
  const auto call = std::make_shared<pb::Request>();
  call->mutable_bake()->Swap(request.mutable_work());
  const auto send = [&context, place = query.place_bake(), call, reply](pb::GatewayAnswer found) {
    if (found.targets().empty()) throw Failure("the leader names no worker");
    const pb::UploadTarget& worker = found.targets(0);
    const auto hear = [&context, place, reply, name = worker.name()](pb::Response answer) {
      if (answer.error().empty()) return show_outcomes(context, place, std::move(answer), reply);
      reply.fail(pb::ApiResponse::REFUSED_FOR_NOW,
                 fmt::format("worker {}: {}", name, answer.error()));
    };
    call->set_reserve(worker.reserve());
    context.endpoint.call(worker.address(), std::move(*call), kChunkTimeout, hear);
  };
  context.ask_leader(query, reply, send);
}

}  // namespace ferry
