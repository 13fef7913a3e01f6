#pragma once

#include "coordinator/common/reply.h"
#include "coordinator/common/rounds.h"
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
  // For a call that may rightly take long. It fails early if the worker answers no ping.
  void send_chunk(const Address& worker, pb::Request request, Endpoint::Reply reply);
  // These three are as in Rounds.
  bool is_silent(const Address& worker) const { return rounds_.is_silent(worker); }
  bool is_cut_off_from(const Address& worker) const { return rounds_.is_cut_off_from(worker); }
  std::string trouble() const { return rounds_.trouble(); }

  Runtime& runtime;
  Endpoint endpoint;

 private:
  bool is_sending_to(const Address& worker) const { return chunks_.contains(worker); }
  void end_chunk(const Address& worker, uint64_t number, pb::Response response);

  Address leader_;
  StoreLink store_;
  StoreReader store_reader_;
  std::map<Address, std::map<uint64_t, Endpoint::Reply>> chunks_;  // That are under way.
  uint64_t last_chunk_ = 0;
  Rounds rounds_;
};

}  // namespace ferry
