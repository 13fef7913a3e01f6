#pragma once

#include <deque>
#include <map>

#include "protocol/wire/endpoint.h"

namespace ferry {

// Asks keepers for tiles, each for only a few requests' worth at a time. The rest wait here, where
// no timeout runs. In a keeper's own queue a crowd's reads would all be answered too late, and
// asked again, and a keeper that was only busy would seem dead.
class TileReader {
 public:
  explicit TileReader(Endpoint& endpoint) : endpoint_(endpoint) {}

  // `reply` is called once, and later. A read that fails takes with it those that wait for the same
  // keeper with no longer a timeout, so that they can go to another at once. Throws RefusedForNow
  // if too many wait.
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
