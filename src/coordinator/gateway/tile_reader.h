#pragma once

#include <deque>
#include <map>

#include "protocol/wire/endpoint.h"

namespace ferry {

// Applies backpressure to reads of tiles: each keeper has only a few requests in flight. The rest
// wait here, where no timeout runs. If they waited at the keeper, a crowd's reads would all time
// out and be retried, and a keeper that was only busy would seem dead.
class TileReader {
 public:
  explicit TileReader(Endpoint& endpoint) : endpoint_(endpoint) {}

  // `reply` is called once, asynchronously. When a read fails, so do those queued for the same
  // keeper with the same or a shorter timeout, so that they can try another keeper at once. Throws
  // RefusedForNow if too many reads are queued.
  void read(const Address& keeper, pb::ReadTiles request, Duration timeout, Endpoint::Reply reply);

 private:
  struct Read {
    pb::ReadTiles request;
    Duration timeout;
    Endpoint::Reply reply;
  };
  struct Line {
    std::deque<Read> waiting;
    int tiles_asked = 0;
  };

  static void fail_waiting(Line& line, Duration timeout, const pb::Response& failure);
  void advance(const Address& keeper);

  Endpoint& endpoint_;
  std::map<Address, Line> lines_;
  Lifetime lifetime_;
};

}  // namespace ferry
