#pragma once

#include "worker/librarian.h"

namespace ferry {

// A worker's side of collecting blobs (coordinator/collector.h). It deletes only what its own plan
// does not want, the leader has then named, and it has not vouched for in between.
class Sweeper {
 public:
  Sweeper(WorkerContext& context, const Librarian& librarian);

  pb::Response take_stock();
  void discard(const pb::Stock& condemned, const Endpoint::Respond& respond);

 private:
  WorkerContext& context_;
  const Librarian& librarian_;
  Lifetime lifetime_;
};

}  // namespace ferry
