#include "coordinator/gateway/tile_reader.h"

#include "base/error.h"
#include "protocol/terms.h"

namespace ferry {
namespace {

constexpr int kMaxTilesAsked = 3 * kMaxTilesPerRequest;
constexpr size_t kMaxWaiting = 1024;

}  // namespace

void TileReader::read(const Address& keeper, pb::ReadTiles request, Duration timeout,
                      Endpoint::Reply reply) {
  std::deque<Read>& waiting = lines_[keeper].waiting;
  if (waiting.size() >= kMaxWaiting) throw RefusedForNow("too many reads of tiles are waiting");
  waiting.push_back({std::move(request), timeout, std::move(reply)});
  advance(keeper);
}

void TileReader::fail_waiting(Line& line, Duration timeout, const pb::Response& failure) {
  std::vector<Read> failed;
  for (Read& read : std::exchange(line.waiting, {})) {
    if (read.timeout > timeout) {
      line.waiting.push_back(std::move(read));
    } else {
      failed.push_back(std::move(read));
    }
  }
  for (const Read& read : failed) read.reply(failure);
}

void TileReader::advance(const Address& keeper) {
  Line& line = lines_[keeper];
  for (; !line.waiting.empty() && line.tiles_asked < kMaxTilesAsked; line.waiting.pop_front()) {
    Read& next = line.waiting.front();
    const int tiles = next.request.tiles_size();
    line.tiles_asked += tiles;
    pb::Request request;
    *request.mutable_read_tiles() = std::move(next.request);
    auto done = [this, keeper, &line, tiles, timeout = next.timeout,
                 reply = std::move(next.reply)](pb::Response response) {
      if (!response.error().empty()) fail_waiting(line, timeout, response);
      line.tiles_asked -= tiles;
      advance(keeper);
      reply(std::move(response));
    };
    endpoint_.call(keeper, std::move(request), next.timeout, lifetime_.guard(std::move(done)));
  }
  if (line.tiles_asked == 0 && is_in_the_store(keeper)) lines_.erase(keeper);
}

}  // namespace ferry
