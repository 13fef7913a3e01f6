#include "store/tile_state.h"

#include "base/hash.h"
#include "store/byte_stream.h"

namespace ferry {
namespace {

constexpr size_t kChecksumBytes = sizeof(uint64_t);
constexpr uint8_t kFormatFollows = 0xff;

}  // namespace

Bytes encode_tile_state(const TileStateName& name, const TileSums& sums) {
  Bytes state;
  state.reserve(sums.sums().size() * 6);
  put(state, name);
  put(state, kFormatFollows);
  put(state, FilmLayout::kFormat);
  put_tile(state, sums);
  put(state, hash_bytes(state));
  return state;
}

std::optional<TileStateName> check_tile_state(ByteView state) {
  if (state.size() < sizeof(TileStateName) + kChecksumBytes) return std::nullopt;
  const ByteView body = state.first(state.size() - kChecksumBytes);
  if (ByteReader(state.last(kChecksumBytes)).get<uint64_t>() != hash_bytes(body))
    return std::nullopt;
  return name_of_tile_state(state);
}

TileStateName name_of_tile_state(ByteView state) { return ByteReader(state).get<TileStateName>(); }

Bytes rename_tile_state(ByteView state, uint64_t job) {
  static_assert(offsetof(TileStateName, job) == 0);
  Bytes renamed;
  renamed.reserve(state.size());
  put(renamed, job);
  append(renamed, state.first(state.size() - kChecksumBytes).subspan(sizeof(job)));
  put(renamed, hash_bytes(renamed));
  return renamed;
}

void add_tile_state(ByteView state, TileSums& sums) {
  ByteReader reader(state);
  reader.take(sizeof(TileStateName));
  if (reader.get<uint8_t>() != kFormatFollows || reader.get<uint8_t>() != FilmLayout::kFormat)
    throw BadInput("a tile's state is from another version of Ferry");
  add_tile(reader, sums);
  if (reader.rest().size() != kChecksumBytes) throw BadInput("a tile's state has the wrong size");
}

}  // namespace ferry
