#pragma once

#include <deque>
#include <map>

#include "protocol/stored/store_link.h"
#include "worker/common/context.h"

namespace ferry {

// Puts blobs from this worker's disk in the store, as the leader orders. It has one part of each in
// memory at a time, and puts the last only if the whole blob has matched its id.
class BlobWriter {
 public:
  BlobWriter(const WorkerContext& context, StoreLink& store) : context_(context), store_(store) {}

  // Answers once half of the orders have ended, or none is under way, or after a second. They
  // replace any earlier ones.
  void serve(const pb::StoreOrders& request, const Endpoint::Respond& respond);

 private:
  struct Upload {
    StoredBlob blob;
    BlobHasher hasher;
    uint64_t part = 0;
    uint64_t volume = 0;                 // That took its parts.
    std::optional<std::string> outcome;  // An error, or an empty string.
  };
  using Shared = std::shared_ptr<Upload>;

  void start_waiting();
  void read_part(const Shared& upload);
  void put_part(const Shared& upload, const std::shared_ptr<const Bytes>& bytes);
  void finish(const Shared& upload, const std::string& error);
  void answer_if_half_done();
  void answer();

  const WorkerContext& context_;
  StoreLink& store_;
  std::map<std::pair<BlobId, uint64_t>, Shared> ordered_;  // By id and generation.
  std::deque<std::weak_ptr<Upload>> waiting_;
  size_t under_way_ = 0;
  uint64_t bytes_in_hand_ = 0;
  uint32_t lanes_ = 0;
  pb::StorePace pace_;
  Endpoint::Respond respond_;
  Alarm deadline_{context_.runtime, [this] { answer(); }};
};

}  // namespace ferry
