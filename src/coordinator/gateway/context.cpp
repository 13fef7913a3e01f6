#include "coordinator/gateway/context.h"

#include "protocol/wire/blob_transfer.h"

namespace ferry {
namespace {

Endpoint::Handlers refusing_all_calls(StoreReader* store) {
  return {
      .on_request = [](const pb::Request&,
                       const Endpoint::Respond&) { throw BadInput("a gateway takes no calls"); },
      .on_notice = [](const pb::Envelope&) {},
      .call_store = std::bind_front(&StoreReader::serve, store)};
}

}  // namespace

GatewayContext::GatewayContext(Runtime& own_runtime, Transport& transport, OpenStore open_store)
    : runtime(own_runtime),
      endpoint(own_runtime, transport, refusing_all_calls(&store_reader_)),
      store_(own_runtime, std::move(open_store)),
      store_reader_(own_runtime, store_,
                    [this](const Address& address) { report_doubt(endpoint, leader_, address); }),
      rounds_(endpoint, Rounds::Port::kGateway,
              {.is_busy = std::bind_front(&GatewayContext::is_sending_to, this),
               .on_silence = [this](const Address& worker, const pb::Response& failure) {
                 while (is_sending_to(worker))
                   end_chunk(worker, chunks_.at(worker).begin()->first, failure);
               }}) {}

void GatewayContext::set_leader(const Address& leader) {
  if (!leader_.empty() && leader_ != leader) endpoint.hang_up(leader_);
  leader_ = leader;
  rounds_.set_leader(leader);
}

void GatewayContext::send_chunk(const Address& worker, pb::Request request, Endpoint::Reply reply) {
  if (!rounds_.check(worker)) {
    return runtime.after(
        {}, std::bind_front(std::move(reply), error_response(worker + " does not answer")));
  }
  chunks_[worker][++last_chunk_] = std::move(reply);
  endpoint.call(worker, std::move(request), kChunkTimeout,
                std::bind_front(&GatewayContext::end_chunk, this, worker, last_chunk_));
}

void GatewayContext::end_chunk(const Address& worker, uint64_t number, pb::Response response) {
  const auto line = chunks_.find(worker);
  if (line == chunks_.end()) return;
  const auto chunk = line->second.extract(number);
  if (line->second.empty()) chunks_.erase(line);
  if (chunk) chunk.mapped()(std::move(response));
}

void GatewayContext::ask_leader(pb::GatewayQuery query, const Reply& reply, WithAnswer then) {
  if (leader_.empty()) return reply.try_again("this coordinator knows of no leader yet");
  // The leader asks etcd before it locates tiles. The wait ends early if another is elected.
  const Duration timeout = query.has_locate_tiles() ? Reply::kTimeout : kCallTimeout;
  pb::Request request;
  *request.mutable_gateway() = std::move(query);
  const auto hear = [this, reply, then = std::move(then)](pb::Response response) {
    if (!response.error().empty())
      return reply.try_again("the leader cannot be asked: " + response.error());
    store_.open(response.gateway().store());
    if (response.gateway().refusal().empty()) return then(std::move(*response.mutable_gateway()));
    pb::ApiResponse refusal;
    if (!refusal.ParseFromString(response.gateway().refusal()))
      throw Failure("the leader's refusal cannot be read");
    reply.send(std::move(refusal));
  };
  endpoint.call(leader_, std::move(request), timeout, reply.catching(hear));
}

}  // namespace ferry
