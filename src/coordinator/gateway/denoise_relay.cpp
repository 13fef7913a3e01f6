#include "coordinator/gateway/denoise_relay.h"

#include "protocol/denoise_blocks.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

// A machine that has lost power is silent for longer than this before the leader knows.
constexpr Duration kWorkerTimeout = DenoiseBlocks::kLongestPoll + 1500ms;

void ask_worker(GatewayContext& context, const pb::DenoiseRequest& request, pb::GatewayAnswer found,
                const Reply& reply) {
  if (found.sources().empty()) throw Failure("worker {:.80} is not up", request.worker());
  pb::Request call;
  *call.mutable_denoise()->mutable_block() = request.block();
  call.mutable_denoise()->mutable_block()->DiscardUnknownFields();
  call.mutable_denoise()->mutable_tiles()->Swap(found.mutable_tiles());
  call.mutable_denoise()->set_only_begin(request.only_begin());
  call.mutable_denoise()->set_first_tile(request.first_tile());
  const auto hear = [reply, name = request.worker()](pb::Response answer) {
    if (!answer.error().empty()) throw Failure("worker {}: {}", name, answer.error());
    pb::ApiResponse response;
    response.mutable_pixels()->Swap(answer.mutable_pixels());
    reply.send(std::move(response));
  };
  context.endpoint.call(found.sources(0), std::move(call), kWorkerTimeout, reply.catching(hear));
}

}  // namespace

void relay_denoise(GatewayContext& context, const pb::DenoiseRequest& request, const Reply& reply) {
  // A client of 0.2.0 would take the pieces for whole tiles. Once refused, it denoises by itself.
  if (!request.block().has_denoising()) throw BadInput("the block needs its `denoising`");
  pb::GatewayQuery query;
  query.mutable_locate_tiles()->set_job(request.job());
  query.mutable_locate_tiles()->set_worker(request.worker());
  context.ask_leader(query, reply, [&context, query, request, reply](const pb::GatewayAnswer& job) {
    const Shot shot = parse_recorded_shot(job.tiles().bare_shot(), "a job's shot");
    const std::vector<uint32_t> tiles =
        DenoiseBlocks(shot, request.block()).tiles_read_by(request.block().number());
    pb::GatewayQuery places = query;
    places.mutable_locate_tiles()->mutable_tiles()->Add(tiles.begin(), tiles.end());
    const auto go_on = [&context, request, reply, count = std::ssize(tiles),
                        samples = shot.samples](pb::GatewayAnswer found) {
      if (std::ranges::count(found.tiles().tiles(), samples, &pb::TileLocations::Tile::samples) <
          count)
        throw RefusedForNow("the block's tiles do not have all their samples yet");
      ask_worker(context, request, std::move(found), reply);
    };
    context.ask_leader(std::move(places), reply, go_on);
  });
}

}  // namespace ferry
