#pragma once

#include "coordinator/common/reply.h"
#include "protocol/stored/store_reader.h"
#include "protocol/terms.h"
#include "protocol/wire/endpoint.h"

namespace ferry {

// What all the parts of a gateway share.
class GatewayContext {
 public:
  using WithAnswer = std::function<void(pb::GatewayAnswer)>;

  GatewayContext(Runtime& runtime, Transport& transport, OpenStore open_store);

  // Calls that are waiting for the former leader fail at once.
  void set_leader(const Address& leader);
  // If the leader refuses or does not answer, the client is told so and `then` is never called.
  // An Error that `then` throws also becomes the client's answer.
  void ask_leader(pb::GatewayQuery query, const Reply& reply, WithAnswer then);

  Runtime& runtime;
  Endpoint endpoint;

 private:
  Address leader_;
  StoreLink store_;
  StoreReader store_reader_;
};

}  // namespace ferry
