#pragma once

#include "coordinator/gateway/blob_reader.h"
#include "coordinator/gateway/image_api.h"

namespace ferry {

// Carries bulk data between clients and workers: images, uploads and reads of blobs.
//
// Every coordinator runs one, whether or not it leads, on a loop and connections of its own. So no
// amount of data can delay a heartbeat, and each standby adds to the farm's bandwidth. A gateway
// decides nothing: it asks the leader where the data is or should go. Clients reach only
// coordinators, and never get anything that a worker would accept.
//
// Stop the runtime, its pools too, before destroying it.
class Gateway {
 public:
  Gateway(Runtime& runtime, Transport& transport);

  // The address at which the leader listens to nodes.
  void set_leader(const Address& leader) { context_.set_leader(leader); }
  // On the gateway's loop, for the routes that are ServedBy::kGateway. Answers exactly once,
  // perhaps before it returns, and within half a minute.
  void handle(pb::ApiRequest request, Reply::Answer answer);

 private:
  struct Question {
    Instant deadline;
    Reply::Answer answer;
  };

  void dispatch(pb::ApiRequest request, const Reply& reply);
  Reply reply_to(uint64_t number);
  void turn_away_the_overdue();

  GatewayContext context_;
  BlobReader blobs_{context_};
  ImageApi images_{context_, blobs_};
  std::map<uint64_t, Question> unanswered_;  // In the order of their deadlines too.
  uint64_t next_request_ = 0;
  Lifetime lifetime_;
};

}  // namespace ferry
