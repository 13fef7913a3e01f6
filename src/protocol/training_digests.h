#pragma once

#include "protocol/terms.h"
#include "store/tile_state.h"

// A farm's light cache is the table that `ferry render` makes, and then a digest of each training
// tile that was folded into it. The tiles themselves are large, and soon deleted. With their
// digests `ferry verify` can check any of them, by tracing it again.
namespace ferry {

// It does not depend on the job that the state belongs to.
inline uint64_t digest_of_training_tile(ByteView state) {
  constexpr size_t kChecksumBytes = sizeof(uint64_t);
  return hash_bytes(state.first(state.size() - kChecksumBytes).subspan(sizeof(JobId)));
}

inline Bytes with_training_digests(Bytes table, std::span<const uint64_t> digests) {
  table.reserve(table.size() + digests.size_bytes());
  append(table, bytes_of(digests));
  return table;
}

// Throws BadInput if the blob is too short for so many tiles.
inline uint64_t training_digest_in(ByteView blob, uint32_t tile, uint32_t tiles) {
  const size_t from_the_end = sizeof(uint64_t) * (tiles - tile);
  if (blob.size() < from_the_end) throw BadInput("the light cache is cut short");
  return ByteReader(blob.last(from_the_end)).get<uint64_t>();
}

}  // namespace ferry
