#include "coordinator/gateway/tile_reader.h"

#include "base/error.h"
#include "protocol/terms.h"

namespace ferry {
namespace {

constexpr int kMaxTilesAsked = 3 * kMaxTilesPerRequest;
constexpr size_t kMaxWaiting = 1024;

}  // namespace

void TileReader::read(const Address& keeper, pb::ReadTiles request, Endpoint::Reply reply) {
  std::deque<Read>& waiting = lines_[keeper].waiting;
  if (waiting.size() >= kMaxWaiting) throw RefusedForNow("too many reads of tiles are waiting");
  waiting.push_back({std::move(request), std::move(reply)});
  advance(keeper);
}

void TileReader::advance(const Address& keeper) {
  Line& line = lines_[keeper];
  for (; !line.waiting.empty() && line.tiles_asked < kMaxTilesAsked; line.waiting.pop_front()) {
    Read& next = line.waiting.front();
    const int tiles = next.request.tiles_size();
    line.tiles_asked += tiles;
    pb::Request request;
    *request.mutable_read_tiles() = std::move(next.request);
    auto done = [this, keeper, &line, tiles, reply = std::move(next.reply)](pb::Response response) {
      line.tiles_asked -= tiles;
      if (!response.error().empty()) {
        for (const Read& behind : std::exchange(line.waiting, {})) behind.reply(response);
      }
      advance(keeper);
      reply(std::move(response));
    };
    endpoint_.call(keeper, std::move(request), timeout_, lifetime_.guard(std::move(done)));
  }
}

}  // namespace ferry
